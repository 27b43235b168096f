"""Retractions of contributions that a restore or a recovery has lost, and that may be resent.

They are catalog records, so every node has them and a later recovery keeps them. Whatever appends
such a contribution to the tail appends its retraction in the same transaction.
"""

from __future__ import annotations

from collections.abc import Mapping

import msgspec

from refbank.protocol.ledger import Retraction, is_contribution_id
from refbank.server.cluster import keys
from refbank.storage.metadata import Record


def may_be_resent(records: Mapping[str, Record], contribution_id: str) -> bool:
    """Return whether the ledger can have lost the ID. `records` covers FIRST_VERSION."""
    return keys.FIRST_VERSION in records and is_contribution_id(contribution_id)


def find_unmatched_retraction(
    records: Mapping[str, Record], part_type: str, contribution_id: str
) -> Retraction | None:
    record = records.get(keys.format_unmatched_key(part_type, contribution_id))
    return msgspec.json.decode(record.value, type=Retraction) if record else None


def decode_unmatched_retractions(records: Mapping[str, Record], part_type: str) -> list[Retraction]:
    """Return all that were ever recorded, also those whose contributions have been resent."""
    prefix = keys.format_unmatched_key(part_type, "")
    ordered = sorted((r.revision, r.value) for key, r in records.items() if key.startswith(prefix))
    return [msgspec.json.decode(value, type=Retraction) for _, value in ordered]
