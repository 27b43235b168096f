"""The endpoints of the fleet's verdicts."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

import msgspec
from aiohttp import web

from refbank.errors import NotFoundError, RefbankError
from refbank.protocol.limits import validate_name
from refbank.protocol.messages import PartType
from refbank.protocol.records import list_holders
from refbank.protocol.verdicts import (
    MAX_PAGE_BYTES,
    AnswerPage,
    CountQuery,
    CreationQuery,
    ProgressQuery,
    QueryProgress,
    QueryRequest,
    VerdictCounts,
)
from refbank.server.api.forwarding import FORWARDED_HEADER, forward_request
from refbank.server.api.requests import (
    BINARY_TYPE,
    create_json_response,
    parse_parameters,
    read_body,
    read_message,
)
from refbank.server.api.routes import CONTRIBUTORS, NODES, PART_TYPE, READERS, Endpoint
from refbank.server.api.stations import authorize_station
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6
from refbank.server.node import Node
from refbank.server.verdicts import counts
from refbank.server.verdicts.answers import Restore
from refbank.server.verdicts.queries import ANNOUNCEMENTS_PATH, Announcement, get_node_id
from refbank.server.verdicts.store import CountStore
from refbank.server.verdicts.table import StationTallies


class VerdictApi:
    def __init__(self, node: Node) -> None:
        self._node, self._counter, self._queries = node, node.verdict_counter, node.verdict_queries

    def list_endpoints(self) -> list[Endpoint]:
        queries = PART_TYPE + "/verdict-queries"
        query = queries + "/{query_id}"
        pages = query + "/answers/{station_id}"
        return [
            Endpoint("GET", PART_TYPE + "/verdict-counts", self.count_verdicts, READERS),
            Endpoint("POST", queries, self.create_verdict_query, READERS),
            Endpoint("GET", query, self.read_verdict_query, READERS),
            Endpoint("DELETE", query, self.delete_verdict_query, READERS),
            Endpoint("POST", pages, self.add_answer_page, CONTRIBUTORS, "any", MAX_PAGE_BYTES),
            Endpoint("POST", counts.TALLIES_PATH, self.store_tallies, NODES),
            Endpoint("GET", counts.CHECKSUMS_PATH, self.read_count_checksums, NODES),
            Endpoint("POST", counts.HOURS_PATH, self.read_other_hours, NODES),
            Endpoint("GET", counts.STATION_CHECKSUMS_PATH, self.read_station_checksums, NODES),
            Endpoint("POST", counts.STATIONS_PATH, self.read_other_stations, NODES),
            Endpoint("POST", ANNOUNCEMENTS_PATH, self.add_announcement, NODES),
        ]

    async def _route_request(
        self, request: web.Request, answer_here: Callable[[PartType], Awaitable[object]]
    ) -> web.Response:
        """Answer on the query's node, or without a query on the part type's collector."""
        node = self._node
        part_type = await node.coordinator.find_part_type(request.match_info["part_type"])
        own, member = node.peers.member, None
        if (query_id := request.match_info.get("query_id")) is not None:
            member = node.catalog.members.get(get_node_id(query_id))
            if member is None or node.peers.get_state(member) is None:
                raise NotFoundError(f"the node of query_id={query_id!r:.120} is down")
        else:
            if not self._counter.is_enabled:
                await node.feature_level.require_level(FEATURE_LEVEL_0_6, "query the verdicts")
            if FORWARDED_HEADER not in request.headers:
                member = node.station_reports.get_collector(part_type.name)
        is_own = member is None or member.node_id == own.node_id
        if is_own and own.group == part_type.group:
            return create_json_response(await answer_here(part_type))
        members = [] if is_own or member is None else [member]
        return await forward_request(
            node, request, members, await read_body(request, MAX_PAGE_BYTES)
        )

    async def count_verdicts(self, request: web.Request) -> web.Response:
        async def read_counts(part_type: PartType) -> VerdictCounts:
            result = await self._counter.count_verdicts(part_type.part_type_id, query)
            if restore := await self._find_restore(part_type, query):
                return msgspec.structs.replace(result, restored_at=restore.restored_at)
            return result

        query = parse_parameters(request.query, CountQuery)
        return await self._route_request(request, read_counts)

    async def _find_restore(
        self, part_type: PartType, query: QueryRequest | CountQuery
    ) -> Restore | None:
        """Return the cluster's restore, if `query` can select verdicts from before it."""
        identity = self._node.catalog.identity
        restored_at = identity.restored_at_ms / 1000 if identity else 0.0
        if restored_at <= max(query.since or 0.0, await self._counter.find_first_time()):
            return None
        archive = await self._node.archives.open_archive(part_type.name)
        history = archive.store.history
        with contextlib.suppress(RefbankError):  # A list needs no quorum.
            await archive.catch_up(self._node.catalog.heads.get(part_type.name))
            digest = query.version and history.get_manifest_digest(query.version)
            if digest and (await archive.read_manifest(digest)).created_at > restored_at:
                return None
        holder_ids = [
            holder.station_id for holder in list_holders(history.records.compute_latest(()))
        ]
        return Restore(
            restored_at, [*await asyncio.to_thread(history.list_station_ids), *holder_ids]
        )

    async def create_verdict_query(self, request: web.Request) -> web.Response:
        async def create_query(part_type: PartType) -> QueryProgress:
            message = await read_message(request, QueryRequest)
            reports = await self._node.station_reports.list_reports(part_type.name)
            restore = await self._find_restore(part_type, message)
            return await self._queries.create_query(
                part_type.part_type_id, request_id, message, reports, restore
            )

        request_id = parse_parameters(request.query, CreationQuery).request_id
        return await self._route_request(request, create_query)

    async def read_verdict_query(self, request: web.Request) -> web.Response:
        offset = parse_parameters(request.query, ProgressQuery).offset
        query_id = request.match_info["query_id"]
        return await self._route_request(
            request,
            lambda part_type: self._queries.read_progress(part_type.part_type_id, query_id, offset),
        )

    async def delete_verdict_query(self, request: web.Request) -> web.Response:
        async def delete_query(part_type: PartType) -> str:
            self._queries.delete_query(part_type.part_type_id, request.match_info["query_id"])
            return request.match_info["query_id"]

        return await self._route_request(request, delete_query)

    async def add_answer_page(self, request: web.Request) -> web.Response:
        async def add_page(part_type: PartType) -> int:
            page = await read_message(request, AnswerPage, MAX_PAGE_BYTES)
            query_id = request.match_info["query_id"]
            self._queries.add_page(part_type.part_type_id, query_id, station_id, page)
            return page.index

        station_id = validate_name(request.match_info["station_id"], "station_id")
        authorize_station(request, station_id)
        return await self._route_request(request, add_page)

    async def store_tallies(self, request: web.Request) -> web.Response:
        items = await read_message(request, list[StationTallies], counts.MAX_TALLIES_BYTES)
        await self._node.disk.watch_request(self._counter.store_tallies(items))
        return web.Response()

    async def read_count_checksums(self, _: web.Request) -> web.Response:
        reading = self._counter.read_checksums(CountStore.read_part_type_checksums)
        return create_json_response(await self._node.disk.watch_request(reading))

    async def read_station_checksums(self, _: web.Request) -> web.Response:
        reading = self._counter.read_checksums(CountStore.summarize_station_checksums)
        return create_json_response(await self._node.disk.watch_request(reading))

    async def read_other_stations(self, request: web.Request) -> web.Response:
        message = await read_message(request, counts.StationRequest, counts.MAX_TALLIES_BYTES)
        reading = self._counter.run_store_call(
            CountStore.read_stations, message.part_type_id, message.known_checksums
        )
        return create_json_response(await self._node.disk.watch_request(reading))

    async def read_other_hours(self, request: web.Request) -> web.Response:
        message = await read_message(request, counts.HourRequest)
        hours = range(message.start_hour, message.stop_hour)
        reading = self._counter.run_store_call(
            CountStore.read_other_hours, message.part_type_id, hours, message.known_checksums
        )
        body = msgspec.msgpack.encode(await self._node.disk.watch_request(reading))
        return web.Response(body=body, content_type=BINARY_TYPE)

    async def add_announcement(self, request: web.Request) -> web.Response:
        self._queries.add_announcement(await read_message(request, Announcement))
        return web.Response()
