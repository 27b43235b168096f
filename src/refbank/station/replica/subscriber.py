"""The versions of a station's replica, in memory and on its disk."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import logging
import math
import shutil
from collections.abc import Collection, Iterable, Sequence
from pathlib import Path

import msgspec

from refbank.banks.shard_loading import OpenShard
from refbank.errors import UnavailableError
from refbank.failpoints import trigger_failpoint
from refbank.protocol.manifests import Manifest, ShardLayout, list_replica_blobs
from refbank.replication.residency import (
    BYTES_PER_VALUE,
    RANKS,
    BankMemory,
    compute_usable_bytes,
    plan_residencies,
)
from refbank.replication.resources import check_disk_space, check_memory, estimate_download_bytes
from refbank.replication.sharing import HostRegistry, SharingSource
from refbank.replication.source import BlobSource
from refbank.replication.subscriber import LoadedVersion, Subscriber
from refbank.replication.threads import run_at_low_priority
from refbank.search import Residency
from refbank.station.replica.own_layouts import write_own_layouts
from refbank.station.replica.stored_codes import StoredCodes
from refbank.storage.blobs import BlobStore
from refbank.system.files import (
    create_directory,
    read_checked_file,
    replace_file,
    write_checked_file,
)
from refbank.system.memory import (
    read_available_memory_bytes,
    read_total_memory_bytes,
    release_free_memory,
)

_LOAD_MEMORY_RATIO = 4  # The other stations of the PC may be loading the same bases.
_MAX_OWN_DELTA_COUNT = 1000

logger = logging.getLogger(__name__)


class _OwnLayouts(msgspec.Struct, frozen=True):
    """The content of the served version's file, unless that is only the manifest's digest."""

    digest: str
    origin_digest: str  # the last version that had the cluster's layouts
    shards: tuple[ShardLayout, ...]


def _list_layouts(loaded: LoadedVersion) -> tuple[ShardLayout, ...]:
    return tuple(loaded.shards[shard].layout for shard in sorted(loaded.shards))


def _has_own_layouts(loaded: LoadedVersion) -> bool:
    return _list_layouts(loaded) != loaded.manifest.shards


class StationSubscriber(Subscriber):
    """Holds all shards. The caller of an update holds `update_lock`, which the others take."""

    def __init__(
        self,
        directory: Path,
        blobs: BlobStore,
        source: BlobSource,
        registry: HostRegistry,
        thread_count: int,
        max_memory_bytes: float | None,
    ) -> None:
        self._sharing = SharingSource(source, blobs, registry)
        super().__init__(directory, blobs, self._sharing)
        self._codes, self._thread_count = StoredCodes(directory / "codes"), thread_count
        self._max_memory_bytes = max_memory_bytes or math.inf
        self._total_memory_bytes = read_total_memory_bytes()
        self.update_lock = asyncio.Lock()
        self.served: Manifest | None = None  # the version on the disk, loaded or not
        self._origin: Manifest | None = None
        self._staged_path = directory / "staged-version"
        self._staged_text: str | None = None
        self._served_layouts: Sequence[ShardLayout] = ()
        self._pending_bytes = 0.0  # for the codes of new bases
        self._is_fetching_bases = False
        self._collected_digests: Collection[str] = ()

    # Updates

    def _count_threads(self) -> int:
        """Beside a serving version, one thread leaves the other cores to live parts."""
        return 1 if self.current else self._thread_count

    async def load_stored_version(self, *, is_staged: bool) -> LoadedVersion | None:
        text = await self.read_served_digest()
        if is_staged:
            content = await asyncio.to_thread(read_checked_file, self._staged_path)
            text = self._staged_text = content.decode() if content else None
        if text is None:
            return None
        own = msgspec.json.decode(text, type=_OwnLayouts) if text.startswith("{") else None
        self.served = manifest = await self.fetch_manifest(own.digest if own else text)
        self._served_layouts = layouts = own.shards if own else manifest.shards
        self._origin = await self.fetch_manifest(own.origin_digest) if own else manifest
        await self._sharing.fetch_blobs([d for layout in layouts for d in layout.list_blobs()])
        stored = await asyncio.gather(
            *(
                run_at_low_priority(functools.partial(self._codes.read_shard, self.files, layout))
                for layout in layouts
            )
        )
        by_shard = dict(enumerate(layouts))
        return await self.load_layouts(manifest, by_shard, self._thread_count, filter(None, stored))

    async def load_head(self, manifest: Manifest) -> LoadedVersion:
        """It waits for new bases only if the version's changes are out of reach."""
        if (loaded := self._versions.get(manifest.blob_digest)) is not None:
            return loaded
        digests = list_replica_blobs(manifest)
        await self._delete_unused_blobs(digests)
        try:
            new_layouts = self._list_new_layouts(manifest)
            if self.current is not None and new_layouts:
                bases = {layout.base for layout in new_layouts.values()}
                await self._check_disk_space(manifest, set(digests) - bases)
                try:
                    return await self._load_row_changes(self.current, manifest)
                except UnavailableError as error:
                    logger.info("version=%d waits for its bases: %s", manifest.version, error)
            await self._check_disk_space(manifest, digests)
            try:
                await self._reserve_memory(manifest, new_layouts.values())
                shards = range(len(manifest.shards))
                return await self.load_version(manifest.blob_digest, shards, self._count_threads())
            finally:
                self._pending_bytes = 0.0
        except OSError:
            await self._delete_unused_blobs(())
            raise

    def _list_new_layouts(self, manifest: Manifest) -> dict[int, ShardLayout]:
        """Return the layouts that extend no shard of the current version."""
        shards = self.current.shards if self.current else {}
        return {
            shard: layout
            for shard, layout in enumerate(manifest.shards)
            if shard not in shards or not shards[shard].layout.is_prefix_of(layout)
        }

    async def _load_row_changes(self, current: LoadedVersion, manifest: Manifest) -> LoadedVersion:
        assert self._origin is not None
        if max(len(layout.deltas) for layout in _list_layouts(current)) > _MAX_OWN_DELTA_COUNT:
            raise UnavailableError(f"a shard has over {_MAX_OWN_DELTA_COUNT} deltas")
        new_layouts = self._list_new_layouts(manifest)
        layouts = {s: layout for s, layout in enumerate(manifest.shards) if s not in new_layouts}
        trigger_failpoint("shard-before-fetch")
        await self._sharing.fetch_blobs([d for layout in layouts.values() for d in layout.deltas])
        extended = await self._open_shards(layouts)
        layouts |= await write_own_layouts(
            self.blobs,
            self._sharing,
            manifest,
            current.manifest,
            current.shards,
            extended,
            self._origin.router,
        )
        trigger_failpoint("replica-after-own-deltas")
        return await self.load_layouts(manifest, layouts, 1, extended.values())

    async def _check_disk_space(self, manifest: Manifest, digests: Collection[str]) -> None:
        """First link those of `digests` that other stations have, which reads each of them."""
        missing_digests = await self._sharing.link_blobs(digests)

        def check_space() -> None:
            directory = self.blobs.directory
            partial_bytes = sum(path.stat().st_size for path in directory.glob("*.*"))
            download_bytes = estimate_download_bytes(manifest, missing_digests) - partial_bytes
            usage = shutil.disk_usage(directory)
            check_disk_space(download_bytes, usage.free, usage.total)

        if missing_digests:
            await asyncio.to_thread(check_space)

    async def _reserve_memory(self, manifest: Manifest, layouts: Iterable[ShardLayout]) -> None:
        """Make room for the codes of `layouts`, if necessary by dropping the rows from memory."""
        if row_count := sum(layout.row_count for layout in layouts):
            self._pending_bytes = BYTES_PER_VALUE["codes"] * manifest.dimension * row_count
            await self.adjust_residency()
            check_memory(int(self._pending_bytes), read_available_memory_bytes())

    def _encode_version(self, loaded: LoadedVersion) -> str:
        if not _has_own_layouts(loaded):
            return loaded.manifest.blob_digest
        assert self._origin is not None
        own = _OwnLayouts(
            loaded.manifest.blob_digest, self._origin.blob_digest, _list_layouts(loaded)
        )
        return msgspec.json.encode(own).decode()

    async def stage_version(self, loaded: LoadedVersion) -> None:
        """Offer a complete version to a restart, beside the served one.

        The disk may fill before the floor is stored, and only the served one can then be used.
        """
        if (text := self._encode_version(loaded)) not in (self._saved_digest, self._staged_text):
            await asyncio.to_thread(write_checked_file, self._staged_path, text.encode())
            self._staged_text = text

    async def delete_staged_version(self) -> None:
        self._staged_text = None
        await asyncio.to_thread(self._staged_path.unlink, missing_ok=True)

    async def save_version(self, loaded: LoadedVersion) -> None:
        """Name the version to serve after a restart. For a staged one, this needs no space."""
        if (text := self._encode_version(loaded)) == self._staged_text:
            self._staged_text = None
            await asyncio.to_thread(replace_file, self._staged_path, self._served_path)
            self._saved_digest = text
        await self.save_served_version(text)
        self.served, self._served_layouts = loaded.manifest, _list_layouts(loaded)
        if not _has_own_layouts(loaded):
            self._origin = loaded.manifest

    async def discard_versions(self) -> None:
        """The blobs stay for now: each is named after its content, so it may be of use again."""
        self.unload_all_versions()
        async with self.update_lock:
            self.served, self._origin, self._served_layouts = None, None, ()
            await self.delete_staged_version()
            await super().discard_versions()

    # Background work

    async def replace_own_layouts(self) -> None:
        """Move the current version to the cluster's bases, which leaves the removed rows behind."""
        if self.current is None or not _has_own_layouts(self.current):
            return
        manifest = self.current.manifest
        layouts = self._list_new_layouts(manifest)
        self._is_fetching_bases = True
        try:
            digests = list_replica_blobs(manifest)
            await self._check_disk_space(manifest, digests)
            bases = [layout.base for layout in layouts.values()]
            await self._sharing.fetch_blobs([d for d in digests if d not in bases])
            for digest in bases:
                await self._sharing.fetch_blobs([digest])
            trigger_failpoint("replica-after-bases")
            await run_at_low_priority(release_free_memory)
            await self._reserve_memory(manifest, layouts.values())
            spares = await self._open_shards(layouts)
            async with self.update_lock:
                await self._swap_layouts(spares.values())
        finally:
            self._is_fetching_bases, self._pending_bytes = False, 0.0
        del spares
        await run_at_low_priority(release_free_memory)
        await self.adjust_residency()

    async def _swap_layouts(self, spares: Collection[OpenShard]) -> None:
        """Later versions may have arrived, and another compaction then starts all over."""
        if (current := self.current) is None or current.manifest != self.served:
            return
        for layout in self._list_new_layouts(current.manifest).values():
            if not any(spare.layout.is_prefix_of(layout) for spare in spares):
                return
        await self._sharing.fetch_blobs(list_replica_blobs(current.manifest))
        async with self._load_lock:
            layouts = dict(enumerate(current.manifest.shards))
            await self._replace_shards(current, await self._open_shards(layouts, 1, spares))
        trigger_failpoint("replica-after-swap")
        await self.save_version(current)

    def _select_residency(self, shards: Sequence[OpenShard], held_bytes: int) -> Residency:
        """`held_bytes` are those that `shards` take now."""
        byte_counts = {r: sum(shard.byte_counts[r] for shard in shards) for r in RANKS}
        highest = max((shard.index.residency for shard in shards), key=RANKS.__getitem__)
        usable_bytes = compute_usable_bytes(
            held_bytes, read_available_memory_bytes(), self._total_memory_bytes
        )
        limit_bytes = min(usable_bytes, self._max_memory_bytes) - self._pending_bytes
        may_quantize = self.code_searches.has_found_slow_searches
        bank = BankMemory(byte_counts, highest, may_quantize=may_quantize)
        return plan_residencies([bank], limit_bytes)[0]

    def _select_initial_residency(self, shards: Sequence[OpenShard]) -> Residency:
        if self.current is None:
            self._pending_bytes = 0.0  # These are its codes.
            return self._select_residency(shards, sum(s.byte_counts["codes"] for s in shards))
        # Without room beside the old bases, the new ones get their rows once those are gone.
        residency = self.get_residency() or "codes"
        extra_bytes = sum(s.byte_counts[residency] - s.byte_counts["codes"] for s in shards)
        usable_bytes = compute_usable_bytes(
            0, read_available_memory_bytes(), self._total_memory_bytes
        )
        peak_bytes = self.count_bytes() + sum(shard.byte_counts[residency] for shard in shards)
        has_room = _LOAD_MEMORY_RATIO * extra_bytes < usable_bytes
        return residency if has_room and peak_bytes <= self._max_memory_bytes else "codes"

    async def adjust_residency(self) -> None:
        """Keep as much in memory as fits. Other programs may change that at any time."""

        def select_residency() -> Residency:
            shards = list(self.current.shards.values()) if self.current else []
            residency = self._select_residency(shards, self.count_bytes())
            # While new bases load, nothing is promoted that they are about to replace.
            lower = min(residency, self.get_residency() or residency, key=RANKS.__getitem__)
            return lower if self._pending_bytes else residency

        while self.current is not None and await self.change_residency(select_residency()):
            logger.info("the replica holds %d bytes of memory", self.count_bytes())

    async def store_codes(self) -> None:
        current = self.current
        if current is not None and any(map(self._codes.is_outdated, current.shards.values())):
            shards = list(current.shards.values())
            byte_count = sum(shard.byte_counts["codes"] for shard in shards)
            usage = await asyncio.to_thread(shutil.disk_usage, self.blobs.directory)
            check_disk_space(byte_count, usage.free, usage.total)
            await asyncio.to_thread(self._codes.write_shards, shards)
            trigger_failpoint("replica-after-codes")

    def _list_served_blobs(self) -> list[str]:
        """Return those that a restart needs."""
        if self.served is None or self._origin is None:
            return []
        segments = [digest for layout in self._served_layouts for digest in layout.list_blobs()]
        return [self.served.blob_digest, self._origin.blob_digest, self._origin.router, *segments]

    async def _delete_unused_blobs(self, kept_digests: Collection[str]) -> None:
        """Also delete the partial downloads of other blobs."""
        if self._is_fetching_bases:  # They are assembled from the rows of any file.
            return
        kept = {*kept_digests, *self._list_served_blobs(), *self.files.list_used_digests()}
        await asyncio.to_thread(self._delete_blobs, kept)

    def _delete_blobs(self, kept_digests: Collection[str]) -> None:
        for path in self.blobs.directory.glob("*"):
            if path.name.partition(".")[0] not in kept_digests:
                with contextlib.suppress(OSError):  # Windows keeps a file that a peer has open.
                    path.unlink()
                trigger_failpoint("replica-during-cleanup")

    async def delete_all_files(self) -> None:
        await asyncio.to_thread(self._delete_blobs, ())
        await asyncio.to_thread(self._codes.delete_shards)

    async def collect_blobs(self) -> None:
        """Delete the files that neither the served version nor a running search needs."""
        async with self.update_lock:
            if self.served is None or self._is_fetching_bases:
                return
            digests = list_replica_blobs(self.served)
            kept = {*digests, *self._list_served_blobs(), *self.files.list_used_digests()}
            if kept != (previous := self._collected_digests):
                await self._delete_unused_blobs(digests)
                self._collected_digests = kept
                if previous:
                    trigger_failpoint("replica-after-cleanup")

    async def restore_files(self, *, verifies: bool) -> None:
        """Keep the disk ready for a restart during an outage."""
        await asyncio.to_thread(create_directory, self.blobs.directory)
        async with self.update_lock:
            if (current := self.current) is None or current.manifest != self.served:
                return
            await self.read_served_digest()
            await self.save_version(current)  # It writes only if the file differs.
            digests = self._list_served_blobs()
        if verifies:
            await run_at_low_priority(lambda: list(map(self.blobs.verify, digests)))
        if not _has_own_layouts(current):  # No node has its own deltas, which are soon replaced.
            await self._sharing.fetch_blobs(digests)
