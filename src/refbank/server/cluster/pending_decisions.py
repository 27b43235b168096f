"""The records of the decisions that a backup still has to copy.

Each is written in the transaction of its decision, so no crash can hide a decision from the status
or from a backup follower.
"""

from __future__ import annotations

import msgspec

from refbank.protocol.backups import Decision
from refbank.server.cluster import keys


class PendingRecord(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    decision: Decision
    backup_ids: frozenset[str] = frozenset()  # that have it, while a registered follower lacks it
    count: int = 1  # above 1 if `decision` is only the newest of those that the record stands for


def format_pending_key(subject: str, decision_id: str = "") -> str:
    """Without `decision_id`, return the prefix of the subject's records."""
    return f"{keys.PENDING_DECISIONS}{subject}/{decision_id}"


def encode_pending_decision(decision: Decision) -> dict[str, bytes]:
    """Return the put that belongs in the transaction of `decision`."""
    key = format_pending_key(decision.subject, decision.decision_id)
    return {key: msgspec.json.encode(PendingRecord(decision=decision))}
