"""The endpoints that trace a row to its approval batch, and withdraw rows."""

from __future__ import annotations

from typing import Annotated

import msgspec
from aiohttp import web
from msgspec import Meta

from refbank.errors import NotFoundError
from refbank.protocol.ledger import ContributionRecord
from refbank.protocol.limits import MAX_SEQUENCE
from refbank.protocol.withdrawals import WithdrawalRequest
from refbank.server.api.requests import (
    CREDENTIAL_KEY,
    create_json_response,
    parse_parameters,
    read_message,
)
from refbank.server.api.routes import EVERYONE, PART_TYPE, READERS, REMOVERS, Endpoint
from refbank.server.archive.archive import Archive
from refbank.server.ingest.withdrawals import Withdrawals
from refbank.server.node import Node


class VectorPath(msgspec.Struct, frozen=True):
    vector_id: Annotated[int, Meta(ge=0, le=MAX_SEQUENCE)]


class TraceQuery(msgspec.Struct, frozen=True):
    from_quorum: bool = True


class WithdrawalApi:
    def __init__(self, node: Node) -> None:
        self._node = node

    def list_endpoints(self) -> list[Endpoint]:
        vector, pending = PART_TYPE + "/vectors/{vector_id}", PART_TYPE + "/pending-removals"
        return [
            Endpoint("GET", pending, self.get_pending_removals, READERS, "group"),
            Endpoint("GET", vector, self.trace_vector, EVERYONE, "group"),
            Endpoint("GET", vector + "/approval", self.find_approval, READERS, "group"),
            Endpoint("POST", PART_TYPE + "/withdrawals", self.withdraw_rows, REMOVERS, "group"),
        ]

    async def _open_ledger(self, request: web.Request) -> tuple[Archive, Withdrawals]:
        archive = await self._node.archives.open_archive(request.match_info["part_type"])
        return archive, Withdrawals(archive)

    async def _find_record(self, archive: Archive, vector_id: int) -> ContributionRecord:
        await archive.read_head()
        record = await archive.fetcher.read_locally(archive.store.history.trace_vector, vector_id)
        if record is None:
            raise NotFoundError(f"part_type={archive.name!r} has no vector_id={vector_id}")
        return record

    async def trace_vector(self, request: web.Request) -> web.Response:
        vector_id = parse_parameters(request.match_info, VectorPath).vector_id
        archive, withdrawals = await self._open_ledger(request)
        record, history = None, archive.store.history
        if not parse_parameters(request.query, TraceQuery).from_quorum:
            await archive.catch_up(self._node.catalog.heads.get(archive.name))
            record = await archive.fetcher.read_locally(history.trace_vector, vector_id)
        if record is None:
            receipt = (await self._find_record(archive, vector_id)).receipt
            # The tail may have a retraction or withdrawals that no version lists yet.
            record = await withdrawals.read_contribution(receipt.contribution_id)
        return create_json_response(await withdrawals.trace_row(record, vector_id))

    async def find_approval(self, request: web.Request) -> web.Response:
        vector_id = parse_parameters(request.match_info, VectorPath).vector_id
        archive, withdrawals = await self._open_ledger(request)
        record = await self._find_record(archive, vector_id)
        return create_json_response(await withdrawals.find_approval(record, vector_id))

    async def get_pending_removals(self, request: web.Request) -> web.Response:
        _, withdrawals = await self._open_ledger(request)
        return create_json_response(await withdrawals.read_pending_removals())

    async def withdraw_rows(self, request: web.Request) -> web.Response:
        message = await read_message(request, WithdrawalRequest)
        _, withdrawals = await self._open_ledger(request)
        result = await withdrawals.withdraw_rows(message, request[CREDENTIAL_KEY])
        return create_json_response(result)
