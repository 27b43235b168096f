"""The calls that list, approve and reject held uploads."""

from __future__ import annotations

from refbank.client.calls.base import create_message
from refbank.client.calls.ledger import (
    UPLOAD_TIMEOUT_SECONDS,
    LedgerCalls,
    format_contribution_path,
)
from refbank.client.connection import DEFAULT_TIMEOUT_SECONDS as TIMEOUT
from refbank.client.connection import format_path
from refbank.protocol.ledger import Receipt
from refbank.protocol.reviews import HeldContribution, RejectionRequest


class ReviewCalls(LedgerCalls):
    async def list_held_contributions(
        self, part_type: str, *, timeout_seconds: float = TIMEOUT
    ) -> list[HeldContribution]:
        """Return the uploads that await a review, oldest first, from a quorum."""
        path = format_path(part_type, "held-contributions")
        return await self._request_ledger(
            part_type, "GET", path, list[HeldContribution], timeout_seconds
        )

    async def approve_contribution(
        self,
        part_type: str,
        contribution_id: str,
        *,
        timeout_seconds: float = UPLOAD_TIMEOUT_SECONDS,
    ) -> Receipt:
        """Acknowledge a held upload. Raises ConflictError if it has been rejected."""
        path = format_contribution_path(part_type, contribution_id) + "/approval"
        return await self._request_ledger(part_type, "PUT", path, Receipt, timeout_seconds)

    async def reject_contribution(
        self,
        part_type: str,
        contribution_id: str,
        *,
        reason: str | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> HeldContribution:
        """Delete a held upload for good. Raises ConflictError if it has been acknowledged."""
        path = format_contribution_path(part_type, contribution_id) + "/rejection"
        message = create_message(RejectionRequest, reason=reason)
        return await self._request_ledger(
            part_type, "PUT", path, HeldContribution, timeout_seconds, message=message
        )
