"""The calls of the audit log."""

from __future__ import annotations

from collections.abc import Sequence

import msgspec

from refbank.client.calls.base import create_message
from refbank.client.calls.ledger import LedgerCalls
from refbank.concurrency import gather_or_cancel
from refbank.errors import NotFoundError
from refbank.protocol.audit import AuditEntry, AuditQuery, StationEntry
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS as TIMEOUT
from refbank.protocol.connection import format_path
from refbank.protocol.credentials import read_claims
from refbank.protocol.limits import PAGE_SIZE, validate_name
from refbank.protocol.messages import PartType
from refbank.protocol.records import AuditAction

_CONCURRENT_REQUEST_COUNT = 16


class AuditCalls(LedgerCalls):
    async def _list_pages(self, path: str, query: AuditQuery, seconds: float) -> list[AuditEntry]:
        entries: list[AuditEntry] = []
        while True:
            parameters = msgspec.structs.asdict(query) | {"offset": len(entries)}
            page = await self._request("GET", path, list[AuditEntry], seconds, query=parameters)
            entries += page
            if len(page) < PAGE_SIZE:
                return entries

    async def list_audit_entries(
        self,
        part_type: str | None = None,
        *,
        since: float | None = None,
        until: float | None = None,
        action: AuditAction | None = None,
        author: str | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> list[AuditEntry]:
        """Return the decisions on `part_type`, or all that this credential may see, oldest first.

        `author` also selects by operator. `timeout_seconds` applies to each request.
        """
        query = create_message(AuditQuery, since=since, until=until, action=action, author=author)
        is_limited = read_claims(self._connection.token).part_types is not None
        entries, missing_errors = list[AuditEntry](), list[NotFoundError]()
        if part_type is None:
            listing = self._request(
                "GET", "/v1/part-types", list[PartType], timeout_seconds, query={"from_quorum": 1}
            )
            names = iter([item.name for item in await listing])
        else:
            names = iter([part_type])

        async def list_remaining() -> None:
            for name in names:
                path = format_path(name, "audit-entries")
                try:
                    entries.extend(await self._list_pages(path, query, timeout_seconds))
                except NotFoundError as error:  # The cluster keeps a deleted part type's entries.
                    missing_errors.append(error)

        await gather_or_cancel(list_remaining() for _ in range(_CONCURRENT_REQUEST_COUNT))
        if not is_limited and (part_type is None or missing_errors):
            listed = await self._list_pages("/v1/audit-entries", query, timeout_seconds)
            entries += (entry for entry in listed if part_type in (None, entry.part_type))
        if part_type is not None and missing_errors and not entries:
            raise missing_errors[0]
        return sorted(set(entries), key=lambda entry: (entry.created_at, entry.entry_id))

    async def add_station_entries(
        self,
        part_type: str,
        station_id: str,
        entries: Sequence[StationEntry],
        *,
        timeout_seconds: float = TIMEOUT,
    ) -> None:
        """Record decisions that were taken at a station. Its sync makes this call."""
        station_id = validate_name(station_id, "station_id")
        path = format_path(part_type, "stations", station_id, "audit-entries")
        await self._request_ledger(part_type, "POST", path, int, timeout_seconds, message=entries)
