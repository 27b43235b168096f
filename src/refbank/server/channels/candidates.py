"""Makes a version ready to be served as `stable`, however long ago it was published."""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections import defaultdict

import msgspec

from refbank.banks.disk_space import estimate_base_bytes
from refbank.failpoints import trigger_failpoint
from refbank.protocol.channels import VersionPointer
from refbank.protocol.manifests import Manifest, list_replica_blobs
from refbank.protocol.retention import RETAINED_VERSION_COUNT
from refbank.quorum import is_majority
from refbank.server.archive.archive import Archive
from refbank.server.channels.store import ChannelSnapshot, read_snapshot, write_state
from refbank.server.scoring.placement import Placement
from refbank.server.workers.pool import WorkerPool
from refbank.storage.blobs import MissingBlobError

logger = logging.getLogger(__name__)


async def _list_missing_blobs(archive: Archive, pointer: VersionPointer) -> list[str]:
    """Fetch what a replica of `pointer` needs, and return what no node has delivered."""
    digests = [pointer.blob_digest]
    try:
        digests = list_replica_blobs(await archive.read_manifest(pointer.blob_digest))
        await archive.fetcher.fetch_blobs(digests)
    except MissingBlobError:
        return await asyncio.to_thread(archive.store.blobs.find_missing, digests)
    return []


async def has_lost_shards(archive: Archive, pointer: VersionPointer) -> bool:
    """Return whether a majority of the group is live, and none of it has some blob of `pointer`."""
    group = archive.list_group()
    admitted = archive.coordinator.peers.list_admitted(group)
    missing = await _list_missing_blobs(archive, pointer)
    if not missing or not is_majority(len(admitted), len(group)):
        return False
    return bool(await archive.confirm_missing_blobs(admitted, missing))


async def is_recent(archive: Archive, snapshot: ChannelSnapshot, manifest: Manifest) -> bool:
    """Return whether every node retains the version for as long as the head of `snapshot` stays."""
    await archive.find_manifest(snapshot.head.version)
    history = archive.store.history
    digests = history.list_manifest_digests(RETAINED_VERSION_COUNT, snapshot.head.version)
    return manifest.digest in digests


class Candidates:
    def __init__(self, placement: Placement, workers: WorkerPool, thread_count: int) -> None:
        self._placement, self._workers, self._thread_count = placement, workers, thread_count
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def _reserve_blobs(self, archive: Archive, pointer: VersionPointer) -> int:
        """Have every node retain the blobs of `pointer`. Return the head's version."""
        while True:
            snapshot = await read_snapshot(archive.coordinator, archive.name)
            state = msgspec.structs.replace(snapshot.state, candidate=pointer)
            if state == snapshot.state or await write_state(archive, snapshot, state):
                return snapshot.head.version

    async def _rebuild_layout(self, archive: Archive, manifest: Manifest) -> VersionPointer:
        logger.info("rebuilding the shards of version=%d of %s", manifest.version, archive.name)
        archive.is_layout_being_written = True
        try:
            layout_digest: str = await archive.fetcher.run_with_blobs(
                lambda: self._workers.run_function(
                    archive.name,
                    "refbank.banks.version_layouts:rebuild_layout",
                    archive.store.directory,
                    archive.part_type,
                    manifest,
                    self._thread_count,
                )
            )
            trigger_failpoint("promotion-after-layout")
            pointer = VersionPointer(manifest.version, manifest.digest, layout_digest)
            await self._reserve_blobs(archive, pointer)
            return pointer
        finally:
            archive.is_layout_being_written = False

    async def prepare_candidate(self, archive: Archive, manifest: Manifest) -> VersionPointer:
        """Return the state's candidate, once a majority stores it and the replicas have loaded it.

        The promotion must check that it is still the candidate.
        """
        async with self._locks[archive.name]:
            snapshot = await read_snapshot(archive.coordinator, archive.name)
            pointer = snapshot.state.candidate
            if pointer is None or pointer.digest != manifest.digest:
                pointer = VersionPointer(manifest.version, manifest.digest)
            head_version = await self._reserve_blobs(archive, pointer)
            if await _list_missing_blobs(archive, pointer):
                byte_count = estimate_base_bytes(manifest.row_count, manifest.dimension)
                claim = archive.space.claim_space(archive.part_type, byte_count)
                # Live parts need the shards of `stable`, so those may take the reserve.
                is_stable = manifest.digest == snapshot.stable.digest
                with contextlib.nullcontext() if is_stable else claim:
                    pointer = await self._rebuild_layout(archive, manifest)
            layout = await archive.read_manifest(pointer.blob_digest)
            digests = list_replica_blobs(layout)
            await archive.replicate_blobs(digests, head_version, wait_for_all=True)
            await self._placement.stage_version(layout)
            trigger_failpoint("promotion-after-staging")
            return pointer
