"""The endpoints that nodes call on each other."""

from __future__ import annotations

import asyncio
import contextlib
import sys
import time
from typing import cast

import msgspec
from aiohttp import web

from refbank.banks.packing import summarize_packs
from refbank.banks.replica_blobs import is_replica_blob
from refbank.errors import AuthenticationError, InvalidInputError, NotFoundError, UnavailableError
from refbank.formats import DECODE_ERRORS
from refbank.protocol.limits import validate_digest
from refbank.server.api.requests import (
    BINARY_TYPE,
    CREDENTIAL_KEY,
    create_json_response,
    parse_parameters,
    read_body,
    read_message,
)
from refbank.server.api.routes import NODES, Endpoint, Handler
from refbank.server.archive.archive import Archive, StoreRequest
from refbank.server.archive.blob_download import SIZE_HEADER
from refbank.server.archive.disk_account import SpaceRequest
from refbank.server.archive.prepared_compaction import CompactionRequest
from refbank.server.archive.small_blobs import (
    MAX_SMALL_BLOB_COUNT,
    SMALL_BLOBS_PATH,
    encode_small_blobs,
)
from refbank.server.cluster.catalog import CatalogUpdate
from refbank.server.cluster.member_announcements import (
    CATALOG_PATH,
    MAX_CATALOG_BYTES,
    REMOVAL_PATH,
)
from refbank.server.cluster.member_history import get_members_revision
from refbank.server.cluster.move_space import DISK_USAGE_PATH, DiskUsage
from refbank.server.cluster.peers import HEARTBEAT_PATH, Heartbeat
from refbank.server.concurrency import start_background_task
from refbank.server.identity.poller import IDENTITY_PATH
from refbank.server.merging.tree_tasks import SubtaskRequest, TaskRequest
from refbank.server.node import Node
from refbank.server.scoring.placement import StageRequest

_MAX_MESSAGE_BYTES = 2**26


class CatalogQuery(msgspec.Struct, frozen=True):
    """The position of the caller's catalog."""

    epoch: int = 0
    revision: int = 0
    is_cached: bool = False  # As in a heartbeat, the answer then needs no quorum.


class BlobQuery(msgspec.Struct, frozen=True):
    max_bytes: int = sys.maxsize  # The response for a larger blob has only its size.


class InternalApi:
    def __init__(self, node: Node) -> None:
        self._node = node

    def list_endpoints(self) -> list[Endpoint]:
        part_type = "/internal/part-types/{part_type}"
        rejoin_routes = self._node.rejoin.routes if self._node.rejoin else []
        return [
            Endpoint("POST", HEARTBEAT_PATH, self.answer_heartbeat, NODES),
            Endpoint("GET", IDENTITY_PATH, self.get_identity, NODES),
            Endpoint("GET", "/internal/state", self.get_state, NODES),
            Endpoint("GET", "/internal/report", self.get_report, NODES),
            Endpoint("GET", CATALOG_PATH, self.read_catalog, NODES),
            Endpoint("POST", CATALOG_PATH, self.update_catalog, NODES),
            Endpoint("POST", REMOVAL_PATH, self.record_removal, NODES),
            Endpoint("POST", part_type + "/blobs", self.store_blobs, NODES),
            Endpoint("GET", part_type + "/blobs/{digest}", self.send_blob, NODES),
            Endpoint("POST", SMALL_BLOBS_PATH, self.send_small_blobs, NODES),
            Endpoint("GET", part_type + "/packs", self.list_packs, NODES),
            Endpoint("POST", part_type + "/merge-tasks", self.run_merge_task, NODES),
            Endpoint("POST", part_type + "/merge-subtasks", self.run_merge_subtask, NODES),
            Endpoint("PUT", part_type + "/compaction", self.store_compaction, NODES),
            Endpoint("PUT", part_type + "/disk-reservation", self.reserve_space, NODES),
            Endpoint("GET", DISK_USAGE_PATH, self.measure_disk_usage, NODES),
            Endpoint("PUT", part_type + "/staged", self.stage_version, NODES),
            *(Endpoint(r.method, r.path, cast(Handler, r.handler), NODES) for r in rejoin_routes),
        ]

    async def _open_archive(self, request: web.Request) -> Archive:
        opening = self._node.archives.open_archive(request.match_info["part_type"])
        return await self._node.disk.watch_request(opening)

    async def answer_heartbeat(self, request: web.Request) -> web.Response:
        # A node of release 0.6.0 sends all of its descendants' banks at once.
        heartbeat = await read_message(request, Heartbeat, _MAX_MESSAGE_BYTES)
        credential = request[CREDENTIAL_KEY]
        if credential.role == "scorer" and heartbeat.state.node_id != credential.subject:
            raise AuthenticationError(
                f"node {credential.subject} may not send the heartbeat of "
                f"node_id={heartbeat.state.node_id!r:.80}"
            )
        node = self._node
        reply = node.peers.answer_heartbeat(heartbeat)
        sender = node.catalog.members.get(heartbeat.state.node_id)
        is_stale = node.rejoin is not None and node.rejoin.is_stale
        # A node without storage would score from its first catalog, however old.
        if is_stale and heartbeat.position == (0, 0) and not (sender and sender.group):
            reply = msgspec.structs.replace(
                reply, catalog=None, catalog_age_seconds=None, has_large_catalog=False
            )
        return create_json_response(reply)

    async def get_identity(self, _: web.Request) -> web.Response:
        return create_json_response(self._node.identity.create_report())

    async def get_state(self, _: web.Request) -> web.Response:
        return create_json_response(self._node.get_state())

    async def get_report(self, request: web.Request) -> web.Response:
        with_processes = request.query.get("processes") == "1"
        with_stations = (
            request.query.get("stations") == "1" and request[CREDENTIAL_KEY].role == "node"
        )
        report = await self._node.reporter.create_report(
            with_processes=with_processes, with_stations=with_stations
        )
        return create_json_response(report)

    async def read_catalog(self, request: web.Request) -> web.Response:
        known = parse_parameters(request.query, CatalogQuery)
        if not known.is_cached:
            await self._node.coordinator.refresh_catalog()
        return create_json_response(self._node.catalog.create_update((known.epoch, known.revision)))

    async def update_catalog(self, request: web.Request) -> web.Response:
        node, update = self._node, await read_message(request, CatalogUpdate, MAX_CATALOG_BYTES)
        has_diverged = update.after_revision == 0 and node.catalog.diverges_from(update)
        prevails = has_diverged and (
            (node.rejoin is not None and node.rejoin.is_stale and "has_quorum" in request.query)
            or node.peers.has_majority_with(get_members_revision(update.records))
        )
        node.catalog.apply_peer_update(update, prevails=prevails)
        await node.catalog.save_revocations()
        return create_json_response(node.catalog.get_requested_position())

    async def record_removal(self, _: web.Request) -> web.Response:
        self._node.removal.record_refusal()
        await self._node.removal.save_marker()
        return web.Response()

    async def store_blobs(self, request: web.Request) -> web.Response:
        message = await read_message(request, StoreRequest, _MAX_MESSAGE_BYTES)
        await self._node.disk.watch_merge_step(
            (await self._open_archive(request)).store_blobs(message)
        )
        return web.Response()

    async def store_compaction(self, request: web.Request) -> web.Response:
        message = await read_message(request, CompactionRequest, _MAX_MESSAGE_BYTES)
        archive = await self._open_archive(request)
        await self._node.disk.watch_merge_step(archive.compaction.store_compaction(message))
        return web.Response()

    async def reserve_space(self, request: web.Request) -> web.Response:
        message, name = await read_message(request, SpaceRequest), request.match_info["part_type"]
        space = self._node.archives.space
        return web.Response(text=space.reserve_bytes(name, message, time.monotonic()))

    async def measure_disk_usage(self, request: web.Request) -> web.Response:
        node, space = self._node, self._node.archives.space
        await node.coordinator.refresh_catalog()  # so that it has every earlier move
        part_type = await node.coordinator.find_part_type(request.match_info["part_type"])

        def measure_usage() -> DiskUsage:
            space.update_commitments()
            return DiskUsage(space.measure_stored_bytes(part_type), space.measure_free_bytes())

        usage = await node.disk.watch_request(asyncio.to_thread(measure_usage))
        return create_json_response(usage)

    async def send_blob(self, request: web.Request) -> web.StreamResponse:
        """Stream a blob. The receiver verifies it; so does this node, to drop a corrupt copy."""
        archive, digest = await self._open_archive(request), request.match_info["digest"]
        is_relay, has_range = request.query.get("relay") == "1", "Range" in request.headers
        if is_relay and not has_range:
            await archive.fetcher.fetch_blobs([digest])
        if digest not in archive.store.blobs and not is_relay:
            raise NotFoundError(f"blob {digest} is not on this node")
        # A scoring-only relay fetches with its own credential, so it never has an upload.
        if request[CREDENTIAL_KEY].role == "scorer" and not self._node.peers.member.is_scoring_only:
            check = archive.fetcher.read_locally(is_replica_blob, archive.store.blobs, digest)
            if not await self._node.disk.watch_request(check):
                raise AuthenticationError(
                    f"role='scorer' may not read blob {digest}, which no replica needs"
                )
        if has_range:  # A plant's node asks.
            return await self._node.blob_sender.send_blob(request, archive, validate_digest(digest))
        size = archive.store.blobs.measure_blob(digest)
        headers = {"Content-Type": BINARY_TYPE, SIZE_HEADER: str(size)}
        if size > parse_parameters(request.query, BlobQuery).max_bytes:
            return web.Response(headers=headers)
        response = web.StreamResponse(headers=headers)
        await response.prepare(request)
        chunks = archive.store.blobs.read_chunks(digest)
        # The receiver rejects a truncated response.
        with (
            self._node.transport.link_pacer.pace_response(request) as writer,
            contextlib.suppress(UnavailableError, OSError),
        ):
            # Stalled writes can occupy every I/O thread.
            while chunk := await self._node.disk.watch_request(
                asyncio.to_thread(next, chunks, b"")
            ):
                await writer.write_content(response.write, chunk)
        return response

    async def send_small_blobs(self, request: web.Request) -> web.Response:
        digests = (await read_message(request, list[str]))[:MAX_SMALL_BLOB_COUNT]
        blobs = (await self._open_archive(request)).store.blobs
        reading = asyncio.to_thread(encode_small_blobs, blobs, digests)
        body = await self._node.disk.watch_request(reading)
        return web.Response(body=body, content_type=BINARY_TYPE)

    async def list_packs(self, request: web.Request) -> web.Response:
        listing = asyncio.to_thread(
            summarize_packs, (await self._open_archive(request)).store.blobs
        )
        return create_json_response(await self._node.disk.watch_request(listing))

    async def run_merge_task(self, request: web.Request) -> web.Response:
        message = await read_message(request, TaskRequest, _MAX_MESSAGE_BYTES)
        task = self._node.tree_runner.run_task(await self._open_archive(request), message)
        return web.Response(text=await self._node.disk.watch_merge_step(task))

    async def run_merge_subtask(self, request: web.Request) -> web.Response:
        try:
            body = await read_body(request, _MAX_MESSAGE_BYTES)
            message = msgspec.msgpack.decode(body, type=SubtaskRequest)
        except DECODE_ERRORS as error:
            raise InvalidInputError(f"invalid subtask: {error}") from error
        subtask = self._node.tree_runner.run_subtask(await self._open_archive(request), message)
        result = await self._node.disk.watch_merge_step(subtask)
        return web.Response(body=msgspec.msgpack.encode(result))

    async def stage_version(self, request: web.Request) -> web.Response:
        message = await read_message(request, StageRequest)
        self._node.check_readiness()
        staging = self._node.host.stage_version(request.match_info["part_type"], message)
        await self._node.disk.watch_merge_step(
            asyncio.shield(start_background_task(staging, "staging"))
        )
        return web.Response()
