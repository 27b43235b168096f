"""The calls that withdraw single rows of contributions."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator, Sequence
from typing import Any

import msgspec
import numpy as np

from refbank.client.calls.base import create_message
from refbank.client.calls.ledger import LedgerCalls
from refbank.errors import InvalidInputError
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS as TIMEOUT
from refbank.protocol.connection import format_path
from refbank.protocol.decision_replies import (
    WithdrawalReply,
    WithdrawnContributionIds,
    combine_backup_states,
)
from refbank.protocol.ledger import PendingRemovals, Removal
from refbank.protocol.limits import MAX_JSON_BYTES
from refbank.protocol.origins import Approval
from refbank.protocol.removals import AddedRemovals, RemovalList, split_removals, unite_removals
from refbank.protocol.withdrawals import (
    MAX_WITHDRAWN_CONTRIBUTION_COUNT,
    ApprovalSelection,
    RowSelection,
    WithdrawalRequest,
)

_REQUEST_REMOVAL_COUNT = 1000


def _convert_indices(value: Any) -> object:
    return value.tolist() if isinstance(value, np.ndarray | np.generic) else list(value)


@contextlib.contextmanager
def _explain_recorded_selections(recorded_count: int) -> Iterator[None]:
    try:
        yield
    except InvalidInputError as error:
        if recorded_count:  # Its type alone would claim that nothing was stored.
            error.args = (f"{error}; contributions[:{recorded_count}] are already withdrawn",)
        raise


class WithdrawalCalls(LedgerCalls):
    async def find_approval(
        self, part_type: str, vector_id: int, *, timeout_seconds: float = TIMEOUT
    ) -> ApprovalSelection:
        """Return the acknowledged or held rows that were approved together with `vector_id`."""
        path = format_path(part_type, "vectors", int(vector_id), "approval")
        return await self._request("GET", path, ApprovalSelection, timeout_seconds)

    async def get_pending_removals(
        self, part_type: str, *, timeout_seconds: float = TIMEOUT
    ) -> PendingRemovals:
        """Return the retractions and withdrawals that await a version, from a quorum."""
        path = format_path(part_type, "pending-removals")
        return await self._request("GET", path, PendingRemovals, timeout_seconds)

    async def list_removals(
        self, part_type: str, after_version: int = 0, *, timeout_seconds: float = TIMEOUT
    ) -> list[Removal]:
        """Return every retraction, withdrawal and rejection, published or not, from a quorum.

        Those that a version up to `after_version` records may be omitted.
        """
        path, removals = format_path(part_type, "removals"), list[Removal]()
        cursor: int | None = after_version
        while cursor is not None:
            page: RemovalList = await self._request_ledger(
                part_type,
                "GET",
                path,
                RemovalList,
                timeout_seconds,
                query={"after_version": cursor},
            )
            removals += page.removals
            cursor = page.next_after_version
        return unite_removals(removals)

    async def add_removals(
        self, part_type: str, removals: Sequence[Removal], *, timeout_seconds: float = TIMEOUT
    ) -> list[str]:
        """Record `removals` with their authors and times, whether or not their targets exist.

        A repetition has no effect. Return the contributions that a later version changes because of
        them; `wait_until_retracted` accepts each.
        """
        path, contribution_ids = format_path(part_type, "removals"), list[str]()
        max_bytes = MAX_JSON_BYTES - 2 * _REQUEST_REMOVAL_COUNT  # The rest is for the separators.
        for batch in split_removals(removals, _REQUEST_REMOVAL_COUNT, max_bytes):
            added = await self._request_ledger(
                part_type, "POST", path, AddedRemovals, timeout_seconds, message=batch
            )
            contribution_ids += added.contribution_ids
        return list(dict.fromkeys(contribution_ids))

    async def withdraw_rows(
        self,
        part_type: str,
        contributions: Sequence[RowSelection],
        *,
        reason: str,
        approval: Approval | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> WithdrawalReply:
        """Exclude rows from all later versions: those named, and those of `approval`.

        One version applies the withdrawals of up to 64 contributions. A repetition has no effect.
        `contributions` has up to 100,000 rows, in `refbank.protocol.withdrawals.RowSelection`s.
        Each 64 of them are one request, and an error undoes no earlier request.
        """
        path, size = format_path(part_type, "withdrawals"), MAX_WITHDRAWN_CONTRIBUTION_COUNT
        replies: list[WithdrawalReply] = []
        selections = msgspec.to_builtins(list(contributions), enc_hook=_convert_indices)
        for start in range(0, len(selections), size):
            with _explain_recorded_selections(start):
                message = create_message(
                    WithdrawalRequest,
                    reason=reason,
                    contributions=selections[start : start + size],
                    approval=msgspec.to_builtins(approval),
                )
                result = await self._request_ledger(
                    part_type, "POST", path, WithdrawalReply, timeout_seconds, message=message
                )
            replies.append(result)
        return WithdrawalReply(
            contribution_ids=[key for reply in replies for key in reply.contribution_ids],
            held_ids=[key for reply in replies for key in reply.held_ids],
            is_backed_up=combine_backup_states(reply.is_backed_up for reply in replies),
        )

    async def withdraw_approval(
        self, part_type: str, vector_id: int, *, reason: str, timeout_seconds: float = TIMEOUT
    ) -> WithdrawnContributionIds:
        """Withdraw the approval batch of a bank row, and return the affected contributions.

        `wait_until_retracted` accepts each. If the upload did not name its batches, only this row
        is withdrawn, and a Station withdraws the rest in its next sync.
        """
        contribution_ids = WithdrawnContributionIds()
        named_ids: set[str] = set()
        # The second round finds uploads from during the first. The cluster handles later ones.
        for _ in range(2):
            found = await self.find_approval(part_type, vector_id, timeout_seconds=timeout_seconds)
            result = await self.withdraw_rows(
                part_type,
                [item for item in found.contributions if item.contribution_id not in named_ids],
                reason=reason,
                approval=found.approval,
                timeout_seconds=timeout_seconds,
            )
            named_ids.update(item.contribution_id for item in found.contributions)
            contribution_ids += result.contribution_ids
            if result.is_backed_up is not None:  # It also speaks for the earlier round.
                contribution_ids.is_backed_up = result.is_backed_up
        return contribution_ids
