"""The move of a part type to another storage group."""

from __future__ import annotations

from typing import Literal

import msgspec

from refbank.protocol.messages import Text

MoveState = Literal["copying", "switched", "complete"]


class MoveRequest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    group: Text


class Move(msgspec.Struct, frozen=True, kw_only=True):
    """A part type's last move. Without one, or after a cancellation, `source` equals `target`.

    - copying: `source` is the part type's group, and `target` copies its data.
    - switched: `target` is its group, and copies what `source` has accepted meanwhile.
    - complete: a majority of `target` has everything, so `source` deletes its files.
    """

    source: str
    target: str
    state: MoveState = "complete"
    move_id: str = ""
    # The nodes of `target` that have finished the copy of this state, each with its disk's label.
    copies: dict[str, str] = {}
    byte_count: int | None = None  # of its files at the start, which `target` keeps free

    def list_groups(self) -> tuple[str, ...]:
        """Return the groups that must keep the part type's files."""
        return (self.target,) if self.state == "complete" else (self.source, self.target)
