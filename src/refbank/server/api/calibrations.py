"""The endpoints with which a station shares its calibration with new stations of the same view."""

from __future__ import annotations

import asyncio

import msgspec
from aiohttp import web
from blake3 import blake3
from msgspec.structs import replace

from refbank.errors import ConflictError, InvalidInputError, NotFoundError
from refbank.protocol.credentials import check_replica_right
from refbank.protocol.limits import (
    MAX_SHARED_CALIBRATION_BYTES,
    MAX_SHARED_CALIBRATION_COUNT,
    validate_name,
)
from refbank.protocol.part_type_ids import check_part_type_id
from refbank.protocol.records import LatestRecords, StoredCalibration, create_record
from refbank.server.api.requests import (
    CREDENTIAL_KEY,
    create_json_response,
    parse_parameters,
    read_body,
)
from refbank.server.api.routes import CONTRIBUTORS, PART_TYPE, Endpoint
from refbank.server.api.stations import authorize_station
from refbank.server.api.versions import PageQuery, read_blob_page
from refbank.server.archive.archive import Archive
from refbank.server.ingest.record_set import RecordSet, Update
from refbank.server.node import Node

_KEY_PREFIX = "calibration/"
_CHARGED_RECORD_COUNT = 64  # A station's hourly limit of records then permits 16 uploads.


class SharingQuery(msgspec.Struct, frozen=True):
    part_type_id: str | None = None  # of the calibration; a later part type of the name refuses it


def _get_digests(latest: LatestRecords) -> dict[str, str]:
    """Return the digest of each shared calibration, by station ID."""
    return {
        key.removeprefix(_KEY_PREFIX): record.value.digest
        for key, record in latest.items()
        if isinstance(record.value, StoredCalibration)
    }


class CalibrationApi:
    def __init__(self, node: Node) -> None:
        self._node, self._records = node, node.records

    def list_endpoints(self) -> list[Endpoint]:
        path, size = PART_TYPE + "/stations/{station_id}/calibration", MAX_SHARED_CALIBRATION_BYTES
        return [
            Endpoint("PUT", path, self.share_calibration, CONTRIBUTORS, "group", size),
            Endpoint("DELETE", path, self.unshare_calibration, CONTRIBUTORS, "group"),
            Endpoint("GET", path, self.get_calibration_digest, CONTRIBUTORS, "group"),
            Endpoint("GET", path + "/{digest}", self.read_calibration, CONTRIBUTORS, "group"),
        ]

    async def _open_archive(self, request: web.Request) -> tuple[Archive, str]:
        station_id = validate_name(request.match_info["station_id"], "station_id")
        if request.method == "GET":  # It holds feature vectors, as a replica does.
            check_replica_right(request[CREDENTIAL_KEY], request.match_info["part_type"])
        else:
            authorize_station(request, station_id)
            self._records.charge_station(request[CREDENTIAL_KEY], _CHARGED_RECORD_COUNT)
        return await self._node.archives.open_archive(request.match_info["part_type"]), station_id

    async def _update_record(
        self, request: web.Request, archive: Archive, station_id: str, content: memoryview | None
    ) -> web.Response:
        digest = None if content is None else (await asyncio.to_thread(blake3, content)).hexdigest()

        def decide(latest: LatestRecords) -> Update | None:
            if (digests := _get_digests(latest)).get(station_id) == digest:
                return None
            if station_id not in digests and len(digests) >= MAX_SHARED_CALIBRATION_COUNT:
                raise InvalidInputError(
                    f"part_type={archive.name!r} has the limit of {len(digests)} shared "
                    f"calibrations; call unshare_calibration for one of {sorted(digests)}"
                )
            value = None if digest is None else StoredCalibration(digest=digest)
            return Update(replace(create_record(request[CREDENTIAL_KEY].subject), value=value))

        key, action = _KEY_PREFIX + station_id, "share a calibration"
        await self._records.update_value(archive, key, decide, action, content)
        return create_json_response(station_id)

    async def share_calibration(self, request: web.Request) -> web.Response:
        archive, station_id = await self._open_archive(request)
        if (part_type_id := parse_parameters(request.query, SharingQuery).part_type_id) is not None:
            check_part_type_id(archive.part_type, part_type_id)
        content = await read_body(request, MAX_SHARED_CALIBRATION_BYTES)
        return await self._update_record(request, archive, station_id, content)

    async def unshare_calibration(self, request: web.Request) -> web.Response:
        return await self._update_record(request, *await self._open_archive(request), None)

    async def _find_digest(self, archive: Archive, station_id: str) -> str:
        digests = _get_digests(LatestRecords(await RecordSet(archive).read_latest()))
        if station_id not in digests:
            raise NotFoundError(
                f"station_id={station_id!r} shares no calibration of part_type={archive.name!r}; "
                f"call share_calibration there. These stations share one: {sorted(digests)}"
            )
        return digests[station_id]

    async def get_calibration_digest(self, request: web.Request) -> web.Response:
        return create_json_response(await self._find_digest(*await self._open_archive(request)))

    async def read_calibration(self, request: web.Request) -> web.Response:
        offset = parse_parameters(request.query, PageQuery).offset
        archive, station_id = await self._open_archive(request)
        if (digest := await self._find_digest(archive, station_id)) != request.match_info["digest"]:
            raise ConflictError(
                f"station_id={station_id!r} now shares digest={digest}; start again"
            )
        return await read_blob_page(archive, digest, offset)
