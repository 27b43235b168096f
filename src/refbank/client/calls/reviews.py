"""The calls that review held uploads, and that retract many contributions."""

from __future__ import annotations

import contextlib
import functools
import secrets
from collections.abc import Sequence
from typing import Any

import numpy as np

from refbank.client.calls.base import create_message, encode_reason
from refbank.client.calls.ledger import (
    CONCURRENT_RETRACTION_COUNT,
    UPLOAD_TIMEOUT_SECONDS,
    LedgerCalls,
    convert_retraction_result,
    format_contribution_path,
)
from refbank.concurrency import gather_or_cancel
from refbank.errors import AuthenticationError, InvalidInputError, NotFoundError
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS as TIMEOUT
from refbank.protocol.connection import format_path
from refbank.protocol.decision_replies import (
    RejectionReply,
    RetractionReply,
    UnmatchedRetractionReply,
)
from refbank.protocol.ledger import ContributionRecord, Receipt
from refbank.protocol.limits import PAGE_SIZE
from refbank.protocol.messages import BulkRetractionRequest
from refbank.protocol.retracted_selections import SelectionRetraction
from refbank.protocol.reviews import (
    HeldContribution,
    KeepRequest,
    NearCopy,
    NoveltyQuery,
    NoveltyRanking,
    RejectionRequest,
)
from refbank.protocol.selection import Selection

_BULK_TIMEOUT_SECONDS = 120.0
_BULK_RETRACTION_TIMEOUT_SECONDS = 900.0  # A large request waits for a running merge.


class ReviewCalls(LedgerCalls):
    @functools.cached_property
    def _listed_copies(self) -> dict[str, list[NearCopy]]:
        """The last result of `list_near_copies`, by part type."""
        return {}

    async def list_held_contributions(
        self,
        part_type: str,
        *,
        station_pattern: str | None = None,
        since: float | None = None,
        until: float | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> list[HeldContribution]:
        """Return the uploads that await a review, oldest first, from a quorum.

        `station_pattern` may contain * and ?. `since` and `until` bound `held_at`, in Unix seconds.
        """
        selection = Selection(station_pattern, since, until)
        path = format_path(part_type, "held-contributions")
        held = await self._request_ledger(
            part_type, "GET", path, list[HeldContribution], timeout_seconds
        )
        return [item for item in held if selection.includes_upload(item.station_id, item.held_at)]

    async def rank_novel_contributions(
        self, part_type: str, *, limit: int = 10, timeout_seconds: float = TIMEOUT
    ) -> NoveltyRanking:
        """Return the `limit` recent contributions that were farthest from the bank."""
        query = {"limit": create_message(NoveltyQuery, limit=limit).limit}
        path = format_path(part_type, "novel-contributions")
        return await self._request("GET", path, NoveltyRanking, timeout_seconds, query=query)

    async def list_near_copies(
        self, part_type: str, *, timeout_seconds: float = _BULK_TIMEOUT_SECONDS
    ) -> list[NearCopy]:
        """Return the earlier copies of removed rows, which the removal guard ignores too.

        Withdraw those that show the same defect, and call `keep_near_copies` for the others.
        """
        path = format_path(part_type, "near-copies")
        copies = await self._request_ledger(part_type, "GET", path, list[NearCopy], timeout_seconds)
        self._listed_copies[part_type] = copies.copy()
        return copies

    async def keep_near_copies(
        self,
        part_type: str,
        contribution_id: str,
        *,
        reason: str,
        vector_ids: Sequence[int] | None = None,
        timeout_seconds: float = _BULK_TIMEOUT_SECONDS,
    ) -> list[NearCopy]:
        """Record that the contribution's listed near copies are normal, and return them.

        `vector_ids` defaults to those that this client has last listed. If it has listed none of
        them, all are kept, or ConflictError is raised if their list has grown.
        """
        if vector_ids is None:
            listed = self._listed_copies.get(part_type, ())
            vector_ids = [
                c.vector_id for c in listed if c.contribution_id == contribution_id
            ] or None
        message = None
        if vector_ids is not None:
            message = create_message(KeepRequest, vector_ids=np.asarray(vector_ids).tolist())
        path = format_contribution_path(part_type, contribution_id) + "/kept-copies"
        return await self._request_ledger(
            part_type,
            "PUT",
            path,
            list[NearCopy],
            timeout_seconds,
            query=encode_reason(reason),
            message=message,
        )

    async def approve_contribution(
        self,
        part_type: str,
        contribution_id: str,
        *,
        reason: str | None = None,
        timeout_seconds: float = UPLOAD_TIMEOUT_SECONDS,
    ) -> Receipt:
        """Acknowledge a held upload. Raises ConflictError if it has been rejected.

        It also does once for a copy of a removed row that the hold's reason did not name.
        """
        query = {**encode_reason(reason), "request_id": secrets.token_hex(16)}
        path = format_contribution_path(part_type, contribution_id) + "/approval"
        return await self._request_ledger(
            part_type, "PUT", path, Receipt, timeout_seconds, query=query
        )

    async def reject_contribution(
        self,
        part_type: str,
        contribution_id: str,
        *,
        reason: str | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> RejectionReply:
        """Delete a held upload for good. Raises ConflictError if it has been acknowledged."""
        path = format_contribution_path(part_type, contribution_id) + "/rejection"
        message = create_message(RejectionRequest, reason=reason)
        return await self._request_ledger(
            part_type, "PUT", path, RejectionReply, timeout_seconds, message=message
        )

    async def find_contributions(
        self,
        part_type: str,
        *,
        station_pattern: str | None = None,
        since: float | None = None,
        until: float | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> list[ContributionRecord]:
        """Return the matching acknowledged contributions, published or not, in ledger order.

        `station_pattern` may contain * and ?. `since` and `until` bound `acknowledged_at`.
        """
        selection = Selection(station_pattern, since, until)
        # In this order, a commit between the two reads hides no contribution.
        path = format_path(part_type, "pending-contributions")
        pending = await self._request_ledger(
            part_type, "GET", path, list[ContributionRecord], timeout_seconds
        )
        try:
            records = await self.list_contributions(
                part_type,
                station_id=selection.station_id,
                since=since,
                timeout_seconds=timeout_seconds,
            )
        except NotFoundError:  # no version yet
            records = []
        published_ids = {record.receipt.contribution_id for record in records}
        records += [item for item in pending if item.receipt.contribution_id not in published_ids]
        return [
            record
            for record in records
            if selection.includes_upload(record.receipt.station_id, record.receipt.acknowledged_at)
        ]

    async def retract_contributions(
        self,
        part_type: str,
        contribution_ids: Sequence[str],
        *,
        reason: str,
        timeout_seconds: float = _BULK_RETRACTION_TIMEOUT_SECONDS,
    ) -> list[RetractionReply | UnmatchedRetractionReply]:
        """Retract all, within `timeout_seconds` for each 10,000. Repeat it after an error."""
        if isinstance(contribution_ids, str):
            raise InvalidInputError(f"contribution_ids={contribution_ids!r:.80}; expected a list")
        path, ids = format_path(part_type, "retractions"), list(contribution_ids)
        results: list[RetractionReply | UnmatchedRetractionReply] = []
        # Single calls repeat the error of an ID, and also serve a station and older nodes.
        with contextlib.suppress(NotFoundError, AuthenticationError):
            for start in range(0, len(ids), PAGE_SIZE):
                page = ids[start : start + PAGE_SIZE]
                message = create_message(
                    BulkRetractionRequest, reason=reason, contribution_ids=page
                )
                bodies = await self._request_ledger(
                    part_type, "POST", path, list[dict[str, Any]], timeout_seconds, message=message
                )
                results += map(convert_retraction_result, bodies)
        return results + await self._retract_singly(
            part_type, ids[len(results) :], reason, timeout_seconds
        )

    async def retract_lost_uploads(
        self,
        part_type: str,
        *,
        reason: str,
        station_pattern: str | None = None,
        since: float | None = None,
        until: float | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> float:
        """Retract each matching upload that a restore or a recovery has lost, once it returns as
        an orphan or with its receipt. Return the cluster's time. New uploads are not affected."""
        message = create_message(
            SelectionRetraction,
            station_pattern=station_pattern,
            since=since,
            until=until,
            reason=reason,
        )
        path = format_path(part_type, "retracted-selections")
        return await self._request_ledger(
            part_type, "POST", path, float, timeout_seconds, message=message
        )

    async def _retract_singly(
        self, part_type: str, contribution_ids: list[str], reason: str, timeout_seconds: float
    ) -> list[RetractionReply | UnmatchedRetractionReply]:
        remaining, records = iter(contribution_ids), {}

        async def retract_remaining() -> None:
            for contribution_id in remaining:
                records[contribution_id] = await self.retract_contribution(
                    part_type, contribution_id, reason=reason, timeout_seconds=timeout_seconds
                )

        await gather_or_cancel(retract_remaining() for _ in range(CONCURRENT_RETRACTION_COUNT))
        return [records[contribution_id] for contribution_id in contribution_ids]

    async def list_receipt_keys(self, *, timeout_seconds: float = TIMEOUT) -> list[str]:
        """Return the public keys that verify this cluster's and its ancestors' receipts."""
        return await self._request("GET", "/v1/receipt-keys", list[str], timeout_seconds)
