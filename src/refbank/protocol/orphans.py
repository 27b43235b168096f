"""Acknowledged data that some nodes keep, but that a disaster has removed from the ledger."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable

import msgspec

from refbank.protocol.ledger import Contribution, Receipt, Retraction, Withdrawal

_LISTED_STATION_COUNT = 20


class Orphan(msgspec.Struct, frozen=True, kw_only=True):
    """A contribution, its retraction, or both. A field is None unless the ledger lacks it."""

    part_type: str  # its ID, if the cluster has lost the part type
    contribution_id: str
    receipt: Receipt | None
    retraction: Retraction | None
    node_ids: tuple[str, ...]  # the nodes that keep it
    withdrawals: tuple[Withdrawal, ...] = ()  # likewise lost


class OrphanRequest(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True
):
    """IDs that name no orphan are ignored, so that a request can be repeated."""

    contribution_ids: list[str]
    part_type_id: str | None = None  # of a lost part type that had reused the name


def describe_stations(uploads: Iterable[Contribution]) -> str:
    """Return how many of `uploads` each station has."""
    counts = sorted(Counter(item.receipt.station_id for item in uploads).items())
    listed = [f"{count} of station {key}" for key, count in counts[:_LISTED_STATION_COUNT]]
    if other_count := len(counts) - len(listed):
        listed.append(f"those of {other_count} more stations")
    return ", ".join(listed)
