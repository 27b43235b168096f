"""The calls with which a backup reads confirmed records."""

from __future__ import annotations

from refbank.client.calls.ledger import LedgerCalls
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS as TIMEOUT
from refbank.protocol.connection import format_path
from refbank.protocol.records import LedgerRecord, RecordList, unite_records


class RecordCalls(LedgerCalls):
    async def list_records(
        self, part_type: str, after_version: int = 0, *, timeout_seconds: float = TIMEOUT
    ) -> RecordList:
        """Return the part type's records from a quorum, except those of the earlier versions."""
        path, records = format_path(part_type, "records"), list[LedgerRecord]()
        while True:
            query = {"after_version": after_version}
            page = await self._request_ledger(
                part_type, "GET", path, RecordList, timeout_seconds, query=query
            )
            records += page.records
            if page.next_after_version is None:
                return RecordList(records=unite_records(records), blobs=page.blobs)
            after_version = page.next_after_version

    async def list_cluster_records(self, *, timeout_seconds: float = TIMEOUT) -> list[LedgerRecord]:
        """Return the audit records that belong to no part type's ledger, from a quorum."""
        return await self._request("GET", "/v1/records", list[LedgerRecord], timeout_seconds)
