"""The endpoints of the audit log."""

from __future__ import annotations

from collections.abc import Iterable
from typing import get_args

from aiohttp import web

from refbank.errors import InvalidInputError
from refbank.protocol.audit import (
    MAX_STATION_ENTRY_COUNT,
    AuditEntry,
    AuditQuery,
    ReasonQuery,
    StationEntry,
)
from refbank.protocol.limits import PAGE_SIZE, validate_name
from refbank.protocol.records import LedgerRecord
from refbank.server.api.requests import (
    CREDENTIAL_KEY,
    create_json_response,
    parse_parameters,
    read_message,
)
from refbank.server.api.routes import (
    ADMINISTRATORS,
    CONTRIBUTORS,
    NODES,
    PART_TYPE,
    READERS,
    Endpoint,
)
from refbank.server.api.stations import authorize_station
from refbank.server.cluster.audit_records import Attribution, SubjectKind
from refbank.server.node import Node
from refbank.server.quality.audit_log import KEPT_ENTRIES_PATH, KeepingQuery
from refbank.server.quality.cluster_records import AUDIT_COPIES_PATH

_CREDENTIAL_ACTIONS = ("credential", "enrollment", "revocation")


def read_attribution(
    request: web.Request, query_type: type[ReasonQuery] = ReasonQuery
) -> Attribution:
    reason = parse_parameters(request.query, query_type).reason
    return Attribution(request[CREDENTIAL_KEY].subject, reason)


def _create_page(entries: Iterable[AuditEntry], query: AuditQuery) -> web.Response:
    selected = list(filter(query.selects_entry, entries))
    return create_json_response(selected[query.offset : query.offset + PAGE_SIZE])


class AuditApi:
    def __init__(self, node: Node) -> None:
        self._node, self._log, self._records = node, node.audit_log, node.cluster_records

    def list_endpoints(self) -> list[Endpoint]:
        own, station = PART_TYPE + "/audit-entries", PART_TYPE + "/stations/{station_id}"
        entries, records = "/v1/audit-entries", "/v1/records"
        return [
            Endpoint("GET", entries, self.list_cluster_audit_entries, READERS, "storage"),
            Endpoint("GET", own, self.list_audit_entries, READERS, "group"),
            Endpoint(
                "POST", station + "/audit-entries", self.add_station_entries, CONTRIBUTORS, "group"
            ),
            Endpoint("GET", records, self.list_cluster_records, ADMINISTRATORS, "storage"),
            Endpoint("POST", records, self.add_cluster_records, ADMINISTRATORS, "storage"),
            Endpoint("POST", KEPT_ENTRIES_PATH, self.keep_audit_entries, NODES),
            Endpoint("POST", AUDIT_COPIES_PATH, self.store_audit_copies, NODES),
        ]

    async def list_cluster_audit_entries(self, request: web.Request) -> web.Response:
        query = parse_parameters(request.query, AuditQuery)
        entries = await self._log.list_cluster_entries()
        if request[CREDENTIAL_KEY].role != "admin":  # Only that role may list credentials.
            entries = [item for item in entries if item.action not in _CREDENTIAL_ACTIONS]
        return _create_page(entries, query)

    async def list_audit_entries(self, request: web.Request) -> web.Response:
        query, name = parse_parameters(request.query, AuditQuery), request.match_info["part_type"]
        archive = await self._node.archives.open_archive(name)
        return _create_page(await self._log.list_part_type_entries(archive), query)

    async def add_station_entries(self, request: web.Request) -> web.Response:
        station_id = validate_name(request.match_info["station_id"], "station_id")
        authorize_station(request, station_id)
        if (
            len(entries := await read_message(request, list[StationEntry]))
            > MAX_STATION_ENTRY_COUNT
        ):
            raise InvalidInputError(
                f"the body has {len(entries)} entries; the limit is {MAX_STATION_ENTRY_COUNT}"
            )
        self._node.records.charge_station(caller := request[CREDENTIAL_KEY], len(entries))
        archive = await self._node.archives.open_archive(request.match_info["part_type"])
        await self._log.add_station_entries(archive, station_id, caller.subject, entries)
        return create_json_response(len(entries))

    async def list_cluster_records(self, _: web.Request) -> web.Response:
        return create_json_response(await self._records.list_records())

    async def add_cluster_records(self, request: web.Request) -> web.Response:
        records = await read_message(request, list[LedgerRecord])
        for record in records:
            kind, _, name = str(record.key).partition("/")
            if record.audit is None or kind not in get_args(SubjectKind):
                raise InvalidInputError(f"record_id={record.record_id} has key={record.key!r:.80}")
            validate_name(name, "key")
        await self._records.add_records(records)
        return create_json_response(len(records))

    async def keep_audit_entries(self, request: web.Request) -> web.Response:
        archive = await self._node.archives.open_archive(request.match_info["part_type"])
        after_version = parse_parameters(request.query, KeepingQuery).after_version
        kept = await self._node.disk.watch_request(self._log.keep_entries(archive, after_version))
        return create_json_response(kept)

    async def store_audit_copies(self, request: web.Request) -> web.Response:
        storing = self._records.store_copies(await read_message(request, list[LedgerRecord]))
        await self._node.disk.watch_request(storing)
        return web.Response()
