"""The versions of one part type that this node holds in memory."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import logging
import time
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field

from refbank.banks.export import rebuild_index
from refbank.banks.shards import LoadedShard, load_shard
from refbank.errors import RefbankError, UnavailableError
from refbank.failpoints import trigger_failpoint
from refbank.files import read_checked_file, write_checked_file
from refbank.protocol.manifests import Manifest, decode_manifest
from refbank.protocol.scores import ScoreQuery
from refbank.scoring.local.memory import MemoryGuard
from refbank.scoring.local.threads import run_at_low_priority
from refbank.scoring.local.version_selection import Candidate, select_version
from refbank.search import ExactIndex
from refbank.server.cluster.catalog import Head
from refbank.server.cluster.peers import Peers
from refbank.server.concurrency import SingleFlight
from refbank.server.ledger.archive import RETAINED_VERSION_COUNT, Archive
from refbank.storage.blobs import MissingBlobError

_UNUSED_SECONDS = 60.0  # a superseded version stays loaded this long after its last use
_CACHED_BLOB_SECONDS = 120.0

logger = logging.getLogger(__name__)


@dataclass
class LoadedVersion:
    manifest: Manifest
    shards: dict[int, LoadedShard] = field(default_factory=dict)
    rebuilt_index: ExactIndex | None = None  # all rows, for a version that has left retention
    is_committed: bool = False
    used_at: float = field(default_factory=time.monotonic)

    def get_indexes(self, shards: Sequence[int]) -> list[ExactIndex] | None:
        if all(shard in self.shards for shard in shards):
            return [self.shards[shard].index for shard in shards]
        if self.rebuilt_index is not None and len(shards) == len(self.manifest.shards):
            return [self.rebuilt_index]
        return None


class BankReplica:
    def __init__(
        self, archive: Archive, peers: Peers, memory: MemoryGuard, thread_count: int
    ) -> None:
        self._memory = memory
        self.archive, self._peers, self._thread_count = archive, peers, thread_count
        self.current: LoadedVersion | None = None
        self._versions: dict[str, LoadedVersion] = {}  # by digest; drafts too
        self._load_lock = asyncio.Lock()
        self._loads = SingleFlight()
        self._served_path = archive.store.directory / "served-version"
        self._saved_digest = ""
        self._pin_attempted_at = -float("inf")

    def select_version(
        self, query: ScoreQuery, shards: Sequence[int]
    ) -> tuple[Manifest, list[ExactIndex]] | None:
        """Return the version that answers `query`, and its indexes of `shards`."""
        indexes = {
            Candidate(loaded.manifest.version, digest, loaded.is_committed): found
            for digest, loaded in self._versions.items()
            if (found := loaded.get_indexes(shards)) is not None
        }
        current_version = self.current.manifest.version if self.current else None
        if (selected := select_version(indexes, query, current_version)) is None:
            return None
        loaded = self._versions[selected.digest]
        loaded.used_at = time.monotonic()
        return loaded.manifest, indexes[selected]

    async def find_manifest(self, version: int) -> Manifest:
        """Return a committed manifest: from memory, this node's history or a storage node."""
        for loaded in self._versions.values():
            if loaded.is_committed and loaded.manifest.version == version:
                return loaded.manifest
        if self.archive.is_in_group:
            return await self.archive.find_manifest(version)
        path = f"/v1/part-types/{self.archive.name}/versions/{version}/manifest"
        for member in self._peers.list_admitted(self.archive.list_group()):
            with contextlib.suppress(UnavailableError):
                return decode_manifest(await self._peers.call_peer(member, "GET", path))
        raise UnavailableError(f"no storage node of part_type={self.archive.name!r} is reachable")

    async def load_version(self, digest: str, shards: Collection[int]) -> LoadedVersion:
        """Load `shards` of a manifest, sharing the segments of versions that are loaded."""
        loaded = self._versions.get(digest)
        if loaded is not None and set(shards) <= loaded.shards.keys():
            loaded.used_at = time.monotonic()
            return loaded
        archive = self.archive
        manifest = await archive.read_manifest(digest)
        segments = [blob for shard in shards for blob in manifest.shards[shard].list_blobs()]
        await archive.fetcher.fetch_blobs([manifest.router, *segments])
        async with self._load_lock:
            loaded = self._versions.get(digest) or LoadedVersion(manifest)
            trigger_failpoint("shard-before-load")
            for shard in set(shards) - loaded.shards.keys():
                load = functools.partial(self._load_shard, manifest, shard)
                loaded.shards[shard] = await archive.fetcher.run_with_blobs(load)
            trigger_failpoint("shard-after-load")
            loaded.used_at = time.monotonic()
            self._versions[digest] = loaded
        return loaded

    async def _load_shard(self, manifest: Manifest, shard: int) -> LoadedShard:
        blobs, layout = self.archive.store.blobs, manifest.shards[shard]
        predecessor = self._find_predecessor(manifest, shard)
        shared_count = len(predecessor.layout.list_blobs()) if predecessor else 0
        paths = map(blobs.get_path, layout.list_blobs()[shared_count:])
        sizes = (path.stat().st_size for path in paths if path.exists())
        with self._memory.reserve_bytes(await asyncio.to_thread(lambda: sum(sizes))):
            return await run_at_low_priority(lambda: load_shard(blobs, layout, predecessor))

    def _find_predecessor(self, manifest: Manifest, shard: int) -> LoadedShard | None:
        """Return the loaded shard whose layout is the longest prefix of the manifest's."""
        blobs = manifest.shards[shard].list_blobs()
        candidates = [v.shards[shard] for v in self._versions.values() if shard in v.shards]
        prefixes = [
            c for c in candidates if c.layout.list_blobs() == blobs[: len(c.layout.deltas) + 1]
        ]
        return max(prefixes, key=lambda candidate: len(candidate.layout.deltas), default=None)

    def request_named_version(self, query: ScoreQuery, shards: Sequence[int]) -> None:
        """Start to load a version that a caller knows to be committed, but this node does not."""
        digest, version = query.digest, query.version or query.min_version or 0
        if digest and self.current and version > self.current.manifest.version:

            async def load_named_version() -> None:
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
        """Make `head` current at once if it is staged."""
        loaded = self._versions.get(head.digest)
        if loaded is not None and set(shards) <= loaded.shards.keys():
            self._set_current(loaded)

    def _set_current(self, loaded: LoadedVersion) -> None:
        loaded.is_committed = True
        if self.current is None or loaded.manifest.version > self.current.manifest.version:
            if self.current is not None:
                self.current.used_at = time.monotonic()
            self.current = loaded
            self._peers.own_state_changed.notify()

    async def follow_head(self, head: Head, shards: Collection[int]) -> None:
        """Hold `shards` of the head and of the pinned versions."""
        try:
            self._set_current(await self.load_version(head.digest, shards))
        except (UnavailableError, OSError):
            # Cut off with only part of the head, the node serves the last version that it had.
            served = await asyncio.to_thread(read_checked_file, self._served_path)
            if served is not None:
                self._set_current(await self.load_version(served.decode(), shards))
            raise
        if self._saved_digest != head.digest:
            await asyncio.to_thread(write_checked_file, self._served_path, head.digest.encode())
            self._saved_digest = head.digest
        if time.monotonic() - self._pin_attempted_at > 10.0:
            self._pin_attempted_at = time.monotonic()
            for version in self.archive.part_type.settings.pinned_versions:
                with contextlib.suppress(RefbankError):
                    manifest = await self.find_manifest(version)
                    (await self.load_version(manifest.digest, shards)).is_committed = True

    def release_shards(self, kept_shards: Collection[int]) -> None:
        """Stop serving the current version's other shards."""
        if self.current is not None and self.current.shards.keys() - kept_shards:
            self.current.shards = {s: v for s, v in self.current.shards.items() if s in kept_shards}
            if not self.current.shards:
                self.current = None
            self._peers.own_state_changed.notify()

    def unload_unused_versions(self, *, lacks_memory: bool = False) -> None:
        """A running query keeps its own references, so this never affects one."""
        pinned, now = self.archive.part_type.settings.pinned_versions, time.monotonic()
        current_version = self.current.manifest.version if self.current else 0
        kept_count = 0
        for digest, loaded in sorted(self._versions.items(), key=lambda item: -item[1].used_at):
            version = loaded.manifest.version
            if loaded is self.current or (
                self.current and loaded.is_committed and version in pinned
            ):
                continue
            is_superseded = (lacks_memory or not loaded.is_committed) and version <= current_version
            is_unused = now - loaded.used_at > _UNUSED_SECONDS or not (
                loaded.shards or loaded.rebuilt_index
            )
            if is_superseded or is_unused or kept_count >= RETAINED_VERSION_COUNT:
                del self._versions[digest]
            else:
                kept_count += 1

    async def delete_cached_blobs(self) -> None:
        """Outside the storage group every blob is a cache; keep those of loaded versions."""
        blobs = self.archive.store.blobs
        kept = {d for loaded in self._versions.values() for d in loaded.manifest.list_blobs()}
        if self.current is not None:
            kept.update(self.archive.compaction.list_reserved_blobs(self.current.manifest))

        def delete_blobs() -> None:
            for digest in set(blobs.list_digests()) - kept:
                if time.time() - blobs.get_path(digest).stat().st_mtime > _CACHED_BLOB_SECONDS:
                    blobs.delete(digest)

        await asyncio.to_thread(delete_blobs)
