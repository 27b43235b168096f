"""The messages that withdraw single rows of contributions."""

from __future__ import annotations

from typing import Annotated

import msgspec
from msgspec import Meta

from refbank.protocol.messages import Text
from refbank.protocol.origins import Approval, Index

# A request is one transaction, and the metadata store limits its operations and its size.
MAX_WITHDRAWN_CONTRIBUTION_COUNT = 64
MAX_WITHDRAWN_ROW_COUNT = 100_000
MAX_SMALL_WITHDRAWAL_ROW_COUNT = 4096  # Such a request has reserved room, and is never split.


class RowSelection(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    contribution_id: str
    row_indices: tuple[Index, ...] = ()


class WithdrawalRequest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Each contribution loses its `row_indices`, and the rows that came with `approval`."""

    reason: Text
    contributions: Annotated[
        tuple[RowSelection, ...], Meta(min_length=1, max_length=MAX_WITHDRAWN_CONTRIBUTION_COUNT)
    ]
    approval: Approval | None = None


class WithdrawalResult(msgspec.Struct, frozen=True, kw_only=True):
    contribution_ids: list[str]  # acknowledged; the next version lacks their selected rows
    held_ids: list[str]  # await a review, and lose the rows if they are approved


class ApprovalSelection(msgspec.Struct, frozen=True, kw_only=True):
    """The acknowledged rows of one approval batch."""

    station_id: str
    approval: Approval | None  # None if the upload did not name it; only one row is then selected
    contributions: tuple[RowSelection, ...]

    @property
    def row_count(self) -> int:
        return sum(len(item.row_indices) for item in self.contributions)
