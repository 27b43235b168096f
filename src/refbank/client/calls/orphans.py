"""The calls that list, restore and discard acknowledged data which the ledger has lost."""

from __future__ import annotations

from collections.abc import Sequence

from refbank.client.calls.base import BaseCalls, create_message, encode_reason
from refbank.client.calls.ledger import UPLOAD_TIMEOUT_SECONDS as TIMEOUT
from refbank.protocol.connection import format_path
from refbank.protocol.limits import PAGE_SIZE
from refbank.protocol.orphans import Orphan, OrphanRequest
from refbank.protocol.part_type_ids import get_part_type_name


class OrphanCalls(BaseCalls):
    async def list_orphans(self, *, timeout_seconds: float = TIMEOUT) -> list[Orphan]:
        """Return the orphans on all reachable storage nodes. Needs a quorum."""
        return await self._request("GET", "/v1/orphans", list[Orphan], timeout_seconds)

    async def restore_orphans(
        self, part_type: str, contribution_ids: Sequence[str], *, timeout_seconds: float = TIMEOUT
    ) -> list[Orphan]:
        """Put orphans back into the ledger, with their receipts and retractions; return them."""
        return await self._change_orphans(part_type, "restore", contribution_ids, timeout_seconds)

    async def discard_orphans(
        self,
        part_type: str,
        contribution_ids: Sequence[str],
        *,
        reason: str | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> list[Orphan]:
        """Delete orphans for good from the reachable nodes; return them."""
        return await self._change_orphans(
            part_type, "discard", contribution_ids, timeout_seconds, reason
        )

    async def _change_orphans(
        self,
        part_type: str,
        action: str,
        contribution_ids: Sequence[str],
        timeout_seconds: float,
        reason: str | None = None,
    ) -> list[Orphan]:
        """`part_type` is as in `Orphan`: a name, or the ID of a lost part type."""
        name = get_part_type_name(part_type)
        path = format_path(name, "orphans", action)
        part_type_id = None if part_type == name else part_type
        orphans: list[Orphan] = []
        for start in range(0, len(contribution_ids) or 1, PAGE_SIZE):
            page = contribution_ids[start : start + PAGE_SIZE]
            message = create_message(
                OrphanRequest, contribution_ids=page, part_type_id=part_type_id
            )
            orphans += await self._request(
                "POST",
                path,
                list[Orphan],
                timeout_seconds,
                message=message,
                query=encode_reason(reason),
            )
        return orphans
