"""The messages between a cluster and its backups. Times are Unix seconds."""

from __future__ import annotations

import msgspec


class Decision(msgspec.Struct, frozen=True, kw_only=True):
    """Who has taken a decision that a restore must not undo, when, and why."""

    kind: str  # retraction, withdrawal, rejection, deletion or revocation; later releases add more
    subject: str  # the part type's name, or the credential's ID
    decision_id: str  # unique for the subject; every repetition has the same
    description: str  # of what it affects, for people
    author: str
    reason: str | None = None
    created_at: float
