"""The versions of one part type that this node holds in memory."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from weakref import WeakValueDictionary

from refbank.banks.export import rebuild_index
from refbank.banks.shard_loading import OpenShard
from refbank.banks.store import read_manifest
from refbank.concurrency import gather_or_cancel
from refbank.errors import RefbankError, UnavailableError
from refbank.protocol.channels import VersionPointer
from refbank.protocol.identity import get_cluster_id
from refbank.protocol.manifests import Manifest, ShardLayout, decode_manifest, list_replica_blobs
from refbank.protocol.messages import Member
from refbank.protocol.retention import RETAINED_VERSION_COUNT
from refbank.protocol.scores import ScoreQuery
from refbank.replication.residency import compute_usable_bytes
from refbank.replication.subscriber import LoadedVersion, Subscriber, find_predecessor
from refbank.replication.threads import run_at_low_priority
from refbank.search import Residency
from refbank.server.archive.archive import Archive
from refbank.server.cluster.catalog import Head
from refbank.server.cluster.peers import Peers, rank_members
from refbank.server.concurrency import SingleFlight
from refbank.server.distribution.cache import delete_other_blobs
from refbank.storage.blobs import MissingBlobError
from refbank.storage.file_reads import prepare_reads
from refbank.system.files import read_checked_file, write_checked_file
from refbank.system.memory import read_available_memory_bytes, read_total_memory_bytes

_UNUSED_SECONDS = 60.0  # a superseded version stays loaded this long after its last use
_MIN_OVERLAPPED_VALUE_COUNT = 2**23  # Smaller bases arrive sooner if they are fetched together.
_LOAD_MEMORY_RATIO = 2  # Other banks may be loading too.


def rank_version_hosts(
    peers: Peers, group: Sequence[Member], part_type: str, version: int
) -> list[Member]:
    """Order the storage nodes for a version that no replica holds. The first one loads it.

    A node that cannot write may lack the version's blobs, and cannot fetch them.
    """
    members = peers.list_writable(group) or peers.list_admitted(group)
    return rank_members(members, f"{part_type}/{version}")


class BankReplica(Subscriber):
    """A subscriber that also holds `stable`, staged drafts, pinned and requested versions."""

    def __init__(self, archive: Archive, peers: Peers, thread_count: int) -> None:
        super().__init__(archive.store.directory, archive.store.blobs, archive.fetcher)
        self.archive, self._peers, self._thread_count = archive, peers, thread_count
        self._loads, self._catalog = SingleFlight(), archive.coordinator.catalog
        # While `stable` is not the head, this names it for a restart in an outage.
        self._stable_path = archive.store.directory / "served-stable-version"
        self._saved_stable_digest: str | None = None
        self._epoch = self._get_epoch()
        self._earlier_digests: set[str] = set()  # of the versions that an earlier epoch loaded
        self._base_locks = WeakValueDictionary[str, asyncio.Lock]()
        self._pin_attempted_at = -float("inf")
        self.planned_residency: Residency = "rows"
        self.record_change: Callable[[], object] = lambda: None  # of what it serves

    def _announce_change(self) -> None:
        self.record_change()
        self._peers.own_state_changed.notify()

    @property
    def has_other_versions(self) -> bool:
        served = self.current, self.stable
        return any(all(item is not other for other in served) for item in self._versions.values())

    def _get_epoch(self) -> tuple[str | None, int]:
        return get_cluster_id(self._catalog.identity), self._catalog.position[0]

    def _get_catalog_stable_version(self) -> int:
        return self._catalog.get_channel_pointer(self.archive.name, "stable").version

    def _select_initial_residency(self, shards: Sequence[OpenShard]) -> Residency:
        """Without room beside the old bases, the new ones get their rows once those are gone."""
        planned = self.planned_residency
        extra_bytes = sum(s.byte_counts[planned] - s.byte_counts["codes"] for s in shards)
        usable_bytes = compute_usable_bytes(
            0, read_available_memory_bytes(), read_total_memory_bytes()
        )
        return planned if _LOAD_MEMORY_RATIO * extra_bytes < usable_bytes else "codes"

    def _list_new_layouts(self, layouts: Mapping[int, ShardLayout]) -> list[ShardLayout]:
        """Return those that extend no loaded shard, in the same order on every node."""
        loaded = [shard for version in self._versions.values() for shard in version.shards.values()]
        return [layouts[n] for n in sorted(layouts) if not find_predecessor(loaded, layouts[n])]

    async def _fetch_layouts(
        self, manifest: Manifest, layouts: Mapping[int, ShardLayout], thread_count: int
    ) -> LoadedVersion:
        """Download new bases one at a time, and open each while the next one arrives."""
        new = self._list_new_layouts(layouts)
        value_count = manifest.dimension * sum(layout.base_row_count for layout in new)
        if len(new) < 2 or value_count < _MIN_OVERLAPPED_VALUE_COUNT:
            return await super()._fetch_layouts(manifest, layouts, thread_count)
        # A concurrent load of the same bases would hold them in memory twice.
        async with self._base_locks.setdefault(new[0].base, asyncio.Lock()):
            new, spares = self._list_new_layouts(layouts), list[OpenShard]()
            others = {digest for layout in layouts.values() for digest in layout.list_blobs()}
            others.difference_update(layout.base for layout in new)
            arrivals = asyncio.Queue[ShardLayout]()

            async def fetch_bases() -> None:
                await self._source.fetch_blobs([manifest.router, *others])
                for layout in new:
                    await self._source.fetch_blobs([layout.base])
                    arrivals.put_nowait(layout)

            async def open_bases() -> None:
                residency = None
                for _ in new:
                    shard = await self._open_shard(await arrivals.get(), None)
                    residency = residency or self._select_initial_residency(len(new) * [shard])
                    change = functools.partial(shard.change_residency, residency)
                    spares.append(await run_at_low_priority(change))

            await run_at_low_priority(prepare_reads)
            await gather_or_cancel([fetch_bases(), open_bases()])
            return await self.load_layouts(manifest, layouts, thread_count, spares)

    def start_repair(self) -> None:
        if self.files.damaged_digests:
            self._loads.start_task("repairing row files", self.repair_row_files)

    async def count_stored_shards(self) -> int:
        """Return how many bases of the last served version are still on the disk."""
        with contextlib.suppress(RefbankError, OSError):
            if (digest := await self.read_served_digest()) is not None:
                manifest = await asyncio.to_thread(read_manifest, self.blobs, digest)
                bases = [layout.base for layout in manifest.shards]
                return len(bases) - len(await asyncio.to_thread(self.blobs.find_missing, bases))
        return 0

    async def find_manifest(self, version: int) -> Manifest:
        """Return a committed manifest: from memory, this node's history or a storage node."""
        for loaded in self._versions.values():
            is_original = loaded.manifest.layout_digest is None
            if loaded.is_committed and loaded.manifest.version == version and is_original:
                return loaded.manifest
        members = self._peers.list_admitted(self.archive.list_group())
        if self.archive.is_in_group:
            try:
                return await self.archive.find_manifest(version)
            except OSError:  # It cannot store the blobs that its history lacks.
                members = self._peers.list_writable(members)
                if self._peers.member in members:  # Writable nodes must not ask each other.
                    raise
        path = f"/v1/part-types/{self.archive.name}/versions/{version}/manifest"
        for member in members:
            with contextlib.suppress(UnavailableError):
                return decode_manifest(await self._peers.call_peer(member, "GET", path))
        raise UnavailableError(f"no storage node of part_type={self.archive.name!r} is reachable")

    def request_named_version(self, query: ScoreQuery, shards: Sequence[int]) -> None:
        """Start to load a version that a caller knows to be committed, but this node does not."""
        digest, version = query.digest, query.version or query.min_version or 0
        served = self.stable if query.channel == "stable" else self.current
        if digest and self.current and served and version > served.manifest.version:
            head_version = self.current.manifest.version

            async def load_named_version() -> None:
                # A station above its channel may name a version that the cluster has lost.
                if version > head_version or (await self.find_manifest(version)).digest == digest:
                    await self.load_version(digest, shards)

            if set(shards) <= self.current.shards.keys():
                self._loads.start_task("loading a named version", load_named_version)

    def request_old_version(self, manifest: Manifest) -> asyncio.Task[None]:
        """Start to load all rows of a committed version, one version at a time."""

        async def load_old_version() -> None:
            try:
                loaded = await self.load_version(manifest.digest, range(len(manifest.shards)))
            except MissingBlobError:
                rebuild = functools.partial(
                    rebuild_index, self.archive.store, manifest, self._thread_count
                )
                index = await self.archive.fetcher.run_with_blobs(
                    lambda: run_at_low_priority(rebuild)
                )
                loaded = self._versions.setdefault(manifest.digest, LoadedVersion(manifest))
                loaded.rebuilt_index = index
            loaded.is_committed = True

        return self._loads.start_task("loading an old version", load_old_version)

    def adopt_head(self, head: Head, shards: Collection[int]) -> None:
        """Serve the catalog's `head` and `stable` at once if they are staged."""
        stable = self._catalog.get_separate_stable(self.archive.name) or head.pointer
        self._drop_lost_versions()
        for pointer, set_version in (head.pointer, self._set_current), (stable, self._set_stable):
            loaded = self._versions.get(pointer.blob_digest)
            if loaded is not None and set(shards) <= loaded.shards.keys():
                set_version(loaded)

    def _drop_lost_versions(self) -> None:
        """A restore or a recovery may have lost a loaded version, or its promotion."""
        if (epoch := self._get_epoch()) != self._epoch:
            self._epoch, self._earlier_digests = epoch, set(self._versions)
        if self.stable and self.stable.manifest.version > self._get_catalog_stable_version():
            self.stable = None
            self._announce_change()
        for digest in list(self._earlier_digests):
            loaded = self._versions.get(digest)
            if loaded is None or (loaded is not self.current and loaded is not self.stable):
                self._versions.pop(digest, None)
                self._earlier_digests.remove(digest)

    def _set_stable(self, loaded: LoadedVersion) -> None:
        """An equal version has another layout."""
        if loaded.manifest.version > self._get_catalog_stable_version():
            return
        loaded.is_committed, previous = True, self.stable
        if previous is None or (
            loaded is not previous and loaded.manifest.version >= previous.manifest.version
        ):
            if previous is not None:
                previous.used_at = time.monotonic()
            self.stable = loaded
            self._announce_change()

    def get_stable_version(self, shards: Collection[int]) -> int | None:
        """See `Replica.stable_version`."""
        if (stable := self.stable) is self.current:
            return None
        return stable.manifest.version if stable and set(shards) <= stable.shards.keys() else 0

    def _set_current(self, loaded: LoadedVersion) -> None:
        if self.switch_version(loaded):
            self._announce_change()

    async def follow_head(self, head: Head, shards: Collection[int]) -> None:
        """Hold `shards` of the catalog's `head`, of `stable` and of the pinned versions."""
        stable = self._catalog.get_separate_stable(self.archive.name)
        try:
            await self._load_channels(head, stable, shards)
        except (UnavailableError, OSError):
            # Cut off with only part of a version, the node serves the last one that it had.
            await self._load_served_versions(stable or head.pointer, shards)
            raise
        await self._save_stable_digest(stable.blob_digest if stable else "")
        await self.save_served_version(head.digest)
        if time.monotonic() - self._pin_attempted_at > 10.0:
            self._pin_attempted_at = time.monotonic()
            for version in self.archive.part_type.settings.pinned_versions:
                with contextlib.suppress(RefbankError):
                    await self._load_pinned_version(await self.find_manifest(version), shards)

    async def _load_channels(
        self, head: Head, stable: VersionPointer | None, shards: Collection[int]
    ) -> None:
        """`stable` comes first, so that the head can extend its shards, and fails by itself."""
        error = None
        if stable is not None:
            try:
                self._set_stable(await self.load_version(stable.blob_digest, shards))
            except (UnavailableError, OSError) as stable_error:
                error = stable_error
        self._set_current(loaded := await self.load_version(head.digest, shards))
        if stable is None:
            self._set_stable(loaded)
        if error is not None:
            raise error

    async def _load_served_versions(self, stable: VersionPointer, shards: Collection[int]) -> None:
        if (digest := await self.read_served_digest()) is not None:
            self._set_current(await self.load_version(digest, shards))
        if content := await asyncio.to_thread(read_checked_file, self._stable_path):
            digest = content.decode()
        if digest is not None and (await self.fetch_manifest(digest)).version <= stable.version:
            self._set_stable(await self.load_version(digest, shards))

    async def _save_stable_digest(self, digest: str) -> None:
        if digest != self._saved_stable_digest:
            if digest:
                await asyncio.to_thread(write_checked_file, self._stable_path, digest.encode())
            else:
                await asyncio.to_thread(self._stable_path.unlink, missing_ok=True)
            self._saved_stable_digest = digest

    async def _load_pinned_version(self, manifest: Manifest, shards: Collection[int]) -> None:
        """If its shards were collected, the storage node that gateways ask for it rebuilds it."""
        if (loaded := self._versions.get(manifest.digest)) and loaded.rebuilt_index is not None:
            return
        try:
            (await self.load_version(manifest.digest, shards)).is_committed = True
        except MissingBlobError:
            group = self.archive.list_group()
            hosts = rank_version_hosts(self._peers, group, self.archive.name, manifest.version)
            if hosts[:1] == [self._peers.member]:
                self.request_old_version(manifest)

    def release_shards(self, kept_shards: Collection[int]) -> None:
        """Stop serving the other shards."""
        for loaded in self.current, self.stable:
            if loaded is not None and loaded.shards.keys() - kept_shards:
                loaded.shards = {s: v for s, v in loaded.shards.items() if s in kept_shards}
                self._announce_change()
        if self.current is not None and not self.current.shards:
            self.current = self.stable = None

    def unload_unused_versions(self) -> None:
        pinned = self.archive.part_type.settings.pinned_versions
        state = self._catalog.channels.get(self.archive.name)
        digests = [pointer.blob_digest for pointer in state.list_pointers()] if state else []
        self.unload_versions(_UNUSED_SECONDS, RETAINED_VERSION_COUNT, pinned, digests)

    async def delete_cached_blobs(self, relayed_digests: Collection[str] = ()) -> None:
        """Outside the storage group every blob is a cache; keep those of loaded versions."""
        kept = {d for loaded in self._versions.values() for d in loaded.manifest.list_blobs()}
        kept.update(relayed_digests, self.archive.fetcher.downloads, self.files.list_used_digests())
        if relayed_digests and (stable := self._catalog.get_separate_stable(self.archive.name)):
            with contextlib.suppress(MissingBlobError):
                manifest = await asyncio.to_thread(read_manifest, self.blobs, stable.blob_digest)
                kept.update(list_replica_blobs(manifest))
        if self.current is not None:
            kept.update(self.archive.compaction.list_reserved_blobs(self.current.manifest))
        await self.archive.delete_unless_kept(lambda: delete_other_blobs(self.blobs, kept))
