"""The endpoints of evaluation sets, and of the defects that stations register."""

from __future__ import annotations

from aiohttp import web

from refbank.errors import InvalidInputError
from refbank.protocol.evaluation import (
    MAX_DEFECT_PATCH_COUNT,
    MAX_EVALUATION_PART_BYTES,
    ChangeQuery,
    DefectListQuery,
    DefectThreshold,
    DismissalRequest,
    EvaluationPartQuery,
    EvaluationQuery,
    PartRemovalQuery,
    PatchQuery,
    RegisteredDefect,
    check_part_size,
)
from refbank.protocol.limits import MAX_SCORE_PATCH_COUNT, validate_name
from refbank.protocol.npy import decode_array
from refbank.protocol.part_type_ids import check_part_type_id
from refbank.scoring.scorer import check_extractor
from refbank.server.api.requests import (
    CREDENTIAL_KEY,
    RESERVATION_KEY,
    convert_received_rows,
    create_json_response,
    parse_parameters,
    read_body,
    read_message,
)
from refbank.server.api.routes import (
    CONTRIBUTORS,
    EVERYONE,
    PART_TYPE,
    READERS,
    REVIEWERS,
    Endpoint,
)
from refbank.server.api.stations import authorize_station
from refbank.server.archive.archive import Archive
from refbank.server.channels.set_changes import SetChanges
from refbank.server.ingest.record_set import RecordSet
from refbank.server.node import Node
from refbank.vectors import MAX_DIMENSION, Vectors

_HEADER_BYTES = 2**16
_MAX_PART_BODY_BYTES = 2 * MAX_EVALUATION_PART_BYTES + _HEADER_BYTES  # as float64
_MAX_DEFECT_BODY_BYTES = 8 * MAX_DEFECT_PATCH_COUNT * MAX_DIMENSION + _HEADER_BYTES


async def _read_patches(
    request: web.Request, archive: Archive, query: PatchQuery, max_bytes: int, max_row_count: int
) -> Vectors:
    part_type = archive.part_type
    if query.part_type_id is not None:
        check_part_type_id(part_type, query.part_type_id)
    check_extractor(part_type, query.extractor_id)
    array = decode_array(await read_body(request, max_bytes))
    check_part_size(4 * array.size)
    return await convert_received_rows(
        array,
        part_type.dimension,
        request[RESERVATION_KEY],
        name="patches",
        max_row_count=max_row_count,
    )


class EvaluationApi:
    def __init__(self, node: Node) -> None:
        self._node, self._sets, self._registrations = node, node.evaluation_sets, node.registrations
        self._changes = SetChanges(self._sets, node.promotion_gate, node.channels)

    def list_endpoints(self) -> list[Endpoint]:
        parts, station = PART_TYPE + "/evaluation-parts", PART_TYPE + "/stations/{station_id}"
        defect, threshold = station + "/defects/{defect_id}", station + "/defect-threshold"
        part_bytes, defect_bytes = _MAX_PART_BODY_BYTES, _MAX_DEFECT_BODY_BYTES
        return [
            Endpoint("GET", parts, self.list_evaluation_parts, READERS, "group"),
            Endpoint("POST", parts, self.add_evaluation_part, REVIEWERS, "group", part_bytes),
            Endpoint("DELETE", parts, self.remove_evaluation_part, REVIEWERS, "group"),
            Endpoint("GET", PART_TYPE + "/evaluation", self.evaluate_version, READERS, "group"),
            Endpoint(
                "GET", PART_TYPE + "/defects", self.list_registered_defects, EVERYONE, "group"
            ),
            Endpoint("PUT", threshold, self.renew_defect_threshold, CONTRIBUTORS, "group"),
            Endpoint("PUT", defect, self.register_defect, CONTRIBUTORS, "group", defect_bytes),
            Endpoint("DELETE", defect, self.unregister_defect, CONTRIBUTORS, "group"),
            Endpoint("PUT", defect + "/dismissal", self.dismiss_defect, REVIEWERS, "group"),
        ]

    async def _open_archive(self, request: web.Request) -> Archive:
        return await self._node.archives.open_archive(request.match_info["part_type"])

    async def list_evaluation_parts(self, request: web.Request) -> web.Response:
        return create_json_response(await self._sets.list_parts(await self._open_archive(request)))

    async def add_evaluation_part(self, request: web.Request) -> web.Response:
        query = parse_parameters(request.query, EvaluationPartQuery)
        archive, author = await self._open_archive(request), request[CREDENTIAL_KEY].subject
        patches = await _read_patches(
            request, archive, query, _MAX_PART_BODY_BYTES, MAX_SCORE_PATCH_COUNT
        )
        return create_json_response(await self._changes.add_part(archive, query, patches, author))

    async def remove_evaluation_part(self, request: web.Request) -> web.Response:
        query = parse_parameters(request.query, PartRemovalQuery)
        archive = await self._open_archive(request)
        await self._changes.remove_part(archive, query, request[CREDENTIAL_KEY].subject)
        return create_json_response(query.part_id)

    async def evaluate_version(self, request: web.Request) -> web.Response:
        query = parse_parameters(request.query, EvaluationQuery)
        report = await self._changes.evaluate_version(await self._open_archive(request), query)
        return create_json_response(report)

    async def _list_defects(
        self, archive: Archive, station_id: str | None
    ) -> list[RegisteredDefect]:
        latest = await RecordSet(archive).read_latest()
        return await self._registrations.list_defects(latest, station_id)

    async def list_registered_defects(self, request: web.Request) -> web.Response:
        station_id = parse_parameters(request.query, DefectListQuery).station_id
        if station_id is not None or request[CREDENTIAL_KEY].role == "station":
            authorize_station(request, validate_name(station_id, "station_id"))
        archive = await self._open_archive(request)
        return create_json_response(await self._list_defects(archive, station_id))

    async def _admit_station_change(self, request: web.Request) -> tuple[Archive, str]:
        station_id = validate_name(request.match_info["station_id"], "station_id")
        authorize_station(request, station_id)
        self._node.records.charge_station(request[CREDENTIAL_KEY], 1)
        return await self._open_archive(request), station_id

    async def renew_defect_threshold(self, request: web.Request) -> web.Response:
        message = await read_message(request, DefectThreshold)
        archive, station_id = await self._admit_station_change(request)
        caller = request[CREDENTIAL_KEY]
        await self._registrations.renew_threshold(archive, station_id, message, caller)
        return create_json_response(message)

    async def register_defect(self, request: web.Request) -> web.Response:
        defect_id = validate_name(request.match_info["defect_id"], "defect_id")
        query = parse_parameters(request.query, PatchQuery)
        archive, station_id = await self._admit_station_change(request)
        patches = await _read_patches(
            request, archive, query, _MAX_DEFECT_BODY_BYTES, MAX_SCORE_PATCH_COUNT
        )
        if len(patches) > MAX_DEFECT_PATCH_COUNT:
            raise InvalidInputError(
                f"patches has {len(patches)} rows; a registration has at most "
                f"{MAX_DEFECT_PATCH_COUNT}, so send the farthest ones"
            )
        author = request[CREDENTIAL_KEY].subject
        await self._registrations.register_defect(
            archive, station_id, defect_id, patches, author, query.request_id
        )
        return create_json_response(defect_id)

    async def unregister_defect(self, request: web.Request) -> web.Response:
        defect_id = validate_name(request.match_info["defect_id"], "defect_id")
        request_id = parse_parameters(request.query, ChangeQuery).request_id
        archive, station_id = await self._admit_station_change(request)
        author = request[CREDENTIAL_KEY].subject
        await self._registrations.unregister_defect(
            archive, station_id, defect_id, author, request_id
        )
        return create_json_response(defect_id)

    async def dismiss_defect(self, request: web.Request) -> web.Response:
        station_id = validate_name(request.match_info["station_id"], "station_id")
        defect_id = validate_name(request.match_info["defect_id"], "defect_id")
        message = await read_message(request, DismissalRequest)
        archive, author = await self._open_archive(request), request[CREDENTIAL_KEY].subject
        await self._registrations.dismiss_defect(
            archive, station_id, defect_id, author, message.reason, message.request_id
        )
        return create_json_response(defect_id)
