"""The endpoint that lists where restores and recoveries have interrupted a chain of versions."""

from __future__ import annotations

import time

from aiohttp import web

from refbank.banks.version_numbers import is_numbered_by_clock
from refbank.protocol.version_gaps import VersionGap
from refbank.server.api.requests import create_json_response
from refbank.server.api.routes import PART_TYPE, READERS, Endpoint
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_first_version, decode_head
from refbank.server.node import Node


async def _create_gap(
    archive: Archive, previous: int, version: int, is_published: bool
) -> VersionGap:
    """A restore or a recovery chooses `version` as at least its Unix time in milliseconds."""
    kept_at = (await archive.find_manifest(previous)).created_at if previous else 0.0
    created_at = (await archive.find_manifest(version)).created_at if is_published else time.time()
    return VersionGap(version=version, kept_at=kept_at, resumed_at=min(created_at, version / 1000))


class VersionGapApi:
    def __init__(self, node: Node) -> None:
        self._node = node

    def list_endpoints(self) -> list[Endpoint]:
        return [
            Endpoint("GET", PART_TYPE + "/version-gaps", self.list_version_gaps, READERS, "group")
        ]

    async def list_version_gaps(self, request: web.Request) -> web.Response:
        archive = await self._node.archives.open_archive(request.match_info["part_type"])
        reads = [keys.HEADS + archive.name, keys.FIRST_VERSION]
        records = (await archive.coordinator.transact(reads=reads)).records
        if (head := decode_head(records, archive.name)) is not None:
            await archive.catch_up(head)
        last = head.version if head else 0
        pairs = archive.store.history.list_version_gaps(last)
        next_version = head.next_version if head else decode_first_version(records)
        pairs += [(last, next_version)] * (next_version > last + 1)
        return create_json_response(
            [
                await _create_gap(archive, previous, version, version <= last)
                for previous, version in pairs
                if is_numbered_by_clock(version)
            ]
        )
