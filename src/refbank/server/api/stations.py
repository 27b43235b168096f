"""The endpoints with which a station reads its own contributions and reports its state."""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections.abc import Callable, Sequence

import msgspec
import numpy as np
from aiohttp import web

from refbank.cluster_clock import get_cluster_time
from refbank.errors import AuthenticationError, InvalidInputError, NotFoundError, RefbankError
from refbank.protocol.ledger import ContributionRecord, SequenceCancellation
from refbank.protocol.limits import DOWNLOAD_PAGE_BYTES, validate_name
from refbank.protocol.messages import Credential
from refbank.protocol.origins import Approval
from refbank.protocol.reviews import StationReviewQuery
from refbank.protocol.stations import (
    MAX_REPORT_BYTES,
    MAX_TALLIED_REPORT_BYTES,
    ReceivedReport,
    StationReport,
    remove_counts,
)
from refbank.server.api.authorization import RELAYED_REPORT_PATH, may_send_report
from refbank.server.api.requests import (
    CREDENTIAL_KEY,
    create_array_response,
    create_json_response,
    get_contribution_id,
    parse_parameters,
    read_message,
)
from refbank.server.api.routes import (
    CONTRIBUTORS,
    EVERYONE,
    NODES,
    PART_TYPE,
    READERS,
    REMOVERS,
    Endpoint,
)
from refbank.server.api.versions import Offset
from refbank.server.archive.archive import Archive
from refbank.server.archive.station_ledger import read_station_changes
from refbank.server.distribution.report_batches import (
    BATCH_PATH,
    MAX_BATCH_BYTES,
    REPLY_PARAMETER,
    BatchReply,
    RelayedReport,
)
from refbank.server.ingest.station_uploads import StationUploads
from refbank.server.ingest.withdrawals import Withdrawals
from refbank.server.node import Node
from refbank.server.station_reports import (
    PEER_TIME_PARAMETER,
    REPLICA_REPORTS_PARAMETER,
    REPLICA_REPORTS_PATH,
)

_REPORTS_PER_ITERATION = 16  # of the event loop


class ChangeQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    after_version: Offset


class OffsetQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    offset: Offset = 0


def authorize_station(request: web.Request, station_id: str) -> None:
    _authorize_credential(request[CREDENTIAL_KEY], station_id)


def _authorize_credential(credential: Credential, station_id: str) -> None:
    if credential.role == "station" and credential.subject != station_id:
        raise AuthenticationError(
            f"the credential of station {credential.subject!r} may not act as "
            f"station_id={station_id!r}"
        )


def _get_station_id(request: web.Request) -> str:
    return validate_name(request.match_info["station_id"], "station_id")


async def _read_report(request: web.Request) -> StationReport:
    report = await read_message(request, StationReport, MAX_TALLIED_REPORT_BYTES)
    size = len(msgspec.json.encode(remove_counts(report)))
    if size > MAX_REPORT_BYTES:
        raise InvalidInputError(
            f"without its tallies, the report has {size} bytes; the limit is {MAX_REPORT_BYTES}"
        )
    return report


class StationApi:
    def __init__(self, node: Node) -> None:
        self._node, self._reports = node, node.station_reports

    def list_endpoints(self) -> list[Endpoint]:
        station = PART_TYPE + "/stations/{station_id}"
        item = PART_TYPE + "/contributions/{contribution_id}"
        cancellations, approvals = station + "/cancellations", station + "/withdrawn-approvals"
        retracted, withdrawn = item + "/retracted-vectors", item + "/withdrawn-vectors"
        reports = PART_TYPE + "/station-reports"
        report = reports + "/{station_id}"
        internal = "/internal/part-types/{part_type}/station-reports"
        return [
            Endpoint("GET", station + "/changes", self.list_station_changes, EVERYONE, "group"),
            Endpoint("GET", station + "/reviews", self.list_station_reviews, CONTRIBUTORS, "group"),
            Endpoint("POST", cancellations, self.cancel_sequence, CONTRIBUTORS, "group"),
            Endpoint("POST", approvals, self.record_withdrawn_approval, CONTRIBUTORS, "group"),
            Endpoint("GET", item + "/approvals", self.list_approvals, READERS | REMOVERS, "group"),
            Endpoint("GET", retracted, self.export_retracted_vectors, EVERYONE, "group"),
            Endpoint("GET", withdrawn, self.export_withdrawn_vectors, REMOVERS, "group"),
            Endpoint(
                "PUT",
                report,
                self.send_station_report,
                CONTRIBUTORS,
                "group",
                MAX_TALLIED_REPORT_BYTES,
            ),
            Endpoint(
                "PUT",
                RELAYED_REPORT_PATH,
                self.relay_station_report,
                CONTRIBUTORS,
                "any",
                MAX_TALLIED_REPORT_BYTES,
            ),
            Endpoint("GET", REPLICA_REPORTS_PATH, self.export_replica_reports, NODES),
            Endpoint("POST", BATCH_PATH, self.collect_batch, NODES),
            Endpoint("GET", reports, self.list_station_reports, READERS, "group"),
            Endpoint("PUT", internal + "/{station_id}", self.collect_report, NODES),
            Endpoint("GET", internal, self.list_collected_reports, NODES),
        ]

    async def _find_part_type_name(self, request: web.Request) -> str:
        return (await self._node.coordinator.find_part_type(request.match_info["part_type"])).name

    async def list_station_changes(self, request: web.Request) -> web.Response:
        after_version = parse_parameters(request.query, ChangeQuery).after_version
        archive = await self._node.archives.open_archive(request.match_info["part_type"])
        records = await read_station_changes(
            archive.coordinator, archive, _get_station_id(request), after_version
        )
        return create_json_response(records)

    async def _open_uploads(self, request: web.Request) -> tuple[Archive, StationUploads]:
        archive = await self._node.archives.open_archive(request.match_info["part_type"])
        return archive, StationUploads(archive)

    async def list_station_reviews(self, request: web.Request) -> web.Response:
        _, uploads = await self._open_uploads(request)
        authorize_station(request, station_id := _get_station_id(request))
        query = parse_parameters(request.query, StationReviewQuery)
        return create_json_response(await uploads.list_reviews(station_id, query.lost_digest))

    async def cancel_sequence(self, request: web.Request) -> web.Response:
        authorize_station(request, station_id := _get_station_id(request))
        message = await read_message(request, SequenceCancellation)
        _, uploads = await self._open_uploads(request)
        await uploads.cancel_sequence(station_id, message.sequence)
        return create_json_response(message)

    async def record_withdrawn_approval(self, request: web.Request) -> web.Response:
        authorize_station(request, station_id := _get_station_id(request))
        approval = await read_message(request, Approval)
        archive = await self._node.archives.open_archive(request.match_info["part_type"])
        await Withdrawals(archive).withdraw_batch(
            station_id, approval, request[CREDENTIAL_KEY].subject
        )
        return create_json_response(approval)

    async def list_approvals(self, request: web.Request) -> web.Response:
        _, uploads = await self._open_uploads(request)
        station_id, approvals = await uploads.list_approvals(get_contribution_id(request))
        authorize_station(request, station_id)
        return create_json_response(approvals)

    async def _export_rows(
        self, request: web.Request, select_rows: Callable[[ContributionRecord], Sequence[int]]
    ) -> web.Response:
        """A station must recognize its removed rows, also if its disk no longer holds them."""
        offset = parse_parameters(request.query, OffsetQuery).offset
        archive, uploads = await self._open_uploads(request)
        record, blob = await uploads.find_contribution(get_contribution_id(request))
        authorize_station(request, record.receipt.station_id)
        if not (row_indices := select_rows(record)):
            raise NotFoundError(
                f"contribution_id={record.receipt.contribution_id!r} of part_type="
                f"{archive.name!r} has no {request.url.name}"
            )
        page_size = DOWNLOAD_PAGE_BYTES // (4 * archive.part_type.dimension)
        page = np.array(row_indices[offset : offset + page_size], np.int64)
        return create_array_response(await uploads.read_rows(record, blob, page))

    async def export_retracted_vectors(self, request: web.Request) -> web.Response:
        return await self._export_rows(
            request, lambda record: range(record.receipt.row_count if record.retraction else 0)
        )

    async def export_withdrawn_vectors(self, request: web.Request) -> web.Response:
        return await self._export_rows(request, ContributionRecord.list_withdrawn_rows)

    async def _find_reported_name(self, request: web.Request, report: StationReport) -> str:
        """A station of a deleted part type must not count among those of the name's next one."""
        name = request.match_info["part_type"]
        return (await self._node.coordinator.find_part_type_by_id(name, report.part_type_id)).name

    def _create_reply(self, name: str, received: ReceivedReport) -> web.Response:
        part_type = self._node.catalog.part_types.get(name)
        queries = self._node.verdict_queries.list_station_queries(
            part_type.part_type_id if part_type else "", received.station_id
        )
        reply = msgspec.structs.replace(received, queries=queries, cluster_time=get_cluster_time())
        return create_json_response(reply)

    async def send_station_report(self, request: web.Request) -> web.Response:
        authorize_station(request, station_id := _get_station_id(request))
        report = await _read_report(request)
        name = await self._find_reported_name(request, report)
        return self._create_reply(name, await self._reports.add_report(name, station_id, report))

    async def relay_station_report(self, request: web.Request) -> web.Response:
        if self._node.peers.member.group is not None:
            return await self.send_station_report(request)
        authorize_station(request, station_id := _get_station_id(request))
        report = await _read_report(request)
        token = request.headers["Authorization"].partition(" ")[2]
        item = RelayedReport(
            await self._find_reported_name(request, report), station_id, token, report
        )
        received = self._node.report_batches.add_report(item)
        if report.is_closed:
            await self._node.report_batches.send_last_report(item)
        return self._create_reply(item.part_type, received)

    def _collect_relayed_report(self, item: RelayedReport) -> ReceivedReport:
        caller = self._node.keyring.authenticate_caller(item.token, {}, ())
        credential = caller.credential
        self._node.check_revocation(credential)
        self._node.coordinator.check_part_type_access(credential, item.part_type)
        _authorize_credential(credential, validate_name(item.station_id, "station_id"))
        if not may_send_report(caller) or item.part_type not in self._node.catalog.part_types:
            raise AuthenticationError(
                f"the report on part_type={item.part_type!r} is not permitted"
            )
        return self._reports.collect_report(item.part_type, item.station_id, item.report)

    async def collect_batch(self, request: web.Request) -> web.Response:
        """Drop the reports that fail a check."""
        reply, collected = BatchReply(set(), []), []
        batch = await read_message(request, list[RelayedReport], MAX_BATCH_BYTES)
        for index, item in enumerate(batch, 1):
            with contextlib.suppress(RefbankError):
                received, key = (
                    self._collect_relayed_report(item),
                    (item.part_type, item.station_id),
                )
                collected.append((*key, item.report))
                if received.has_concurrent_session:
                    reply.concurrent_stations.add(key)
                if sequence := received.confirmed_sequence:
                    reply.confirmed_sequences.append(((*key, item.report.session_id), sequence))
            if index % _REPORTS_PER_ITERATION == 0:
                await asyncio.sleep(0)
        await self._reports.confirm_reports(collected)
        return create_json_response(
            reply if REPLY_PARAMETER in request.query else reply.concurrent_stations
        )

    async def list_station_reports(self, request: web.Request) -> web.Response:
        name = await self._find_part_type_name(request)
        return create_json_response(await self._reports.list_reports(name))

    async def collect_report(self, request: web.Request) -> web.Response:
        report = await _read_report(request)
        name, station_id = await self._find_part_type_name(request), _get_station_id(request)
        return create_json_response(await self._reports.store_report(name, station_id, report))

    async def export_replica_reports(self, request: web.Request) -> web.Response:
        reports, peer_time = (
            self._reports.replica_reports,
            float(request.query[PEER_TIME_PARAMETER]),
        )
        return create_json_response(
            {key: reports.export_reports(key, peer_time) for key in reports.list_part_type_ids()}
        )

    async def list_collected_reports(self, request: web.Request) -> web.Response:
        if part_type_id := request.query.get(REPLICA_REPORTS_PARAMETER):
            peer_time = float(request.query[PEER_TIME_PARAMETER])
            reports = self._reports.replica_reports.export_reports(part_type_id, peer_time)
            return create_json_response(reports)
        table = self._reports.get_table(await self._find_part_type_name(request))
        return create_json_response(table.list_reports(time.time()))
