"""Follows the committed head of one part type. A scoring node and a station both use it."""

from __future__ import annotations

import asyncio
import functools
import time
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from refbank.banks.shards import LoadedShard, load_shard, rebase_shard
from refbank.banks.store import read_manifest
from refbank.concurrency import gather_or_cancel
from refbank.failpoints import trigger_failpoint
from refbank.protocol.manifests import Manifest
from refbank.protocol.scores import ScoreQuery
from refbank.replication.memory import MemoryGuard
from refbank.replication.source import BlobSource
from refbank.replication.threads import run_at_low_priority
from refbank.replication.version_selection import Candidate, select_version
from refbank.search import ExactIndex, prepare_indexes
from refbank.storage.blobs import BlobStore, run_with_blobs
from refbank.system.files import read_checked_file, write_checked_file
from refbank.system.memory import release_free_memory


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


class Subscriber:
    """An update is `load_version`, `switch_version` and `save_served_version`.

    It reads only the new head's blobs, so a late subscriber skips versions. Any thread may call
    `select_version` and `list_versions`; the other methods belong to one event loop.
    """

    def __init__(
        self,
        directory: Path,
        blobs: BlobStore,
        source: BlobSource,
        memory: MemoryGuard,
        *,
        rebases: bool = False,
    ) -> None:
        """`rebases` bounds a compaction's memory, for a subscriber that keeps only one version."""
        self._rebases = rebases
        self.blobs, self._source, self._memory = blobs, source, memory
        self.current: LoadedVersion | None = None
        self._versions: dict[str, LoadedVersion] = {}  # by digest; drafts too
        self._load_lock = asyncio.Lock()
        self._served_path = directory / "served-version"
        self._saved_digest = ""

    def list_versions(self) -> list[LoadedVersion]:
        return list(self._versions.values())

    def select_version(
        self, query: ScoreQuery, shards: Sequence[int]
    ) -> tuple[Manifest, list[ExactIndex]] | None:
        """Return the version that answers `query`, and its indexes of `shards`."""
        current = self.current  # Read first: a version is listed before it becomes current.
        candidates = {
            Candidate(loaded.manifest.version, digest, loaded.is_committed): (loaded, indexes)
            for digest, loaded in self._versions.copy().items()
            if (indexes := loaded.get_indexes(shards)) is not None
        }
        current_version = current.manifest.version if current else None
        if (selected := select_version(candidates, query, current_version)) is None:
            return None
        loaded, indexes = candidates[selected]
        loaded.used_at = time.monotonic()
        return loaded.manifest, indexes

    async def fetch_manifest(self, digest: str) -> Manifest:
        read = functools.partial(asyncio.to_thread, read_manifest, self.blobs, digest)
        return await run_with_blobs(read, self._source.fetch_blobs)

    async def load_version(
        self, digest: str, shards: Collection[int], thread_count: int = 1
    ) -> LoadedVersion:
        """Load `shards` of a manifest, sharing the segments of versions that are loaded."""
        loaded = self._versions.get(digest)
        if loaded is not None and set(shards) <= loaded.shards.keys():
            loaded.used_at = time.monotonic()
            return loaded
        manifest = await self.fetch_manifest(digest)
        segments = [blob for shard in shards for blob in manifest.shards[shard].list_blobs()]
        trigger_failpoint("shard-before-fetch")
        await self._source.fetch_blobs([manifest.router, *segments])
        async with self._load_lock:
            loaded = self._versions.get(digest) or LoadedVersion(manifest)
            trigger_failpoint("shard-before-load")
            remaining = iter(set(shards) - loaded.shards.keys())

            async def load_remaining() -> None:
                for shard in remaining:
                    load = functools.partial(self._load_shard, manifest, shard)
                    loaded.shards[shard] = await run_with_blobs(load, self._source.fetch_blobs)
                    if self._rebases:
                        await self._rebase_shard(loaded, shard)

            await gather_or_cancel(load_remaining() for _ in range(thread_count))
            trigger_failpoint("shard-after-load")
            loaded.used_at = time.monotonic()
            self._versions[digest] = loaded
        return loaded

    async def _load_shard(self, manifest: Manifest, shard: int) -> LoadedShard:
        blobs, layout = self.blobs, manifest.shards[shard]
        predecessor = self._find_predecessor(manifest, shard)
        shared_count = len(predecessor.layout.list_blobs()) if predecessor else 0
        paths = map(blobs.get_path, layout.list_blobs()[shared_count:])
        sizes = (path.stat().st_size for path in paths if path.exists())
        with self._memory.reserve_bytes(await asyncio.to_thread(lambda: sum(sizes))):
            return await run_at_low_priority(lambda: load_shard(blobs, layout, predecessor))

    async def _rebase_shard(self, loading: LoadedVersion, shard: int) -> None:
        """Move the current version's shard to its new base before the next base is loaded."""
        if (current := self.current) is None or shard not in current.shards:
            return
        pairs = zip(current.manifest.shards, loading.manifest.shards, strict=True)
        compacted = {index for index, (old, new) in enumerate(pairs) if old.base != new.base}
        if shard not in compacted or compacted <= loading.shards.keys():
            return

        def rebase_shards() -> dict[int, LoadedShard]:
            rebased = rebase_shard(current.shards[shard], loading.shards[shard])
            shards = {**current.shards, shard: rebased}
            prepare_indexes([shards[index].index for index in sorted(shards)])
            return shards

        current.shards = await run_at_low_priority(rebase_shards)
        await run_at_low_priority(release_free_memory)

    def _find_predecessor(self, manifest: Manifest, shard: int) -> LoadedShard | None:
        """Return the loaded shard whose layout is the longest prefix of the manifest's."""
        blobs = manifest.shards[shard].list_blobs()
        candidates = [v.shards[shard] for v in self._versions.values() if shard in v.shards]
        prefixes = [
            c for c in candidates if c.layout.list_blobs() == blobs[: len(c.layout.deltas) + 1]
        ]
        return max(prefixes, key=lambda candidate: len(candidate.layout.deltas), default=None)

    def switch_version(self, loaded: LoadedVersion) -> bool:
        """Record that `loaded` is committed. Make it current, and return True, if it is newer."""
        loaded.is_committed = True
        if self.current is not None:
            if loaded.manifest.version <= self.current.manifest.version:
                return False
            self.current.used_at = time.monotonic()
        self.current = loaded
        return True

    async def save_served_version(self, digest: str) -> None:
        """Name the version to serve after a restart at which the head is out of reach."""
        if self._saved_digest != digest:
            await asyncio.to_thread(write_checked_file, self._served_path, digest.encode())
            self._saved_digest = digest

    async def read_served_digest(self) -> str | None:
        served = await asyncio.to_thread(read_checked_file, self._served_path)
        self._saved_digest = (served or b"").decode()  # Serving it again needs no disk space.
        return self._saved_digest or None

    def unload_all_versions(self) -> None:
        self.current, self._versions = None, {}

    async def discard_versions(self) -> None:
        """Serve nothing, also after a restart."""
        self.unload_all_versions()
        self._saved_digest = ""
        await asyncio.to_thread(self._served_path.unlink, missing_ok=True)

    def unload_versions(
        self,
        unused_seconds: float,
        max_count: int,
        pinned_versions: Collection[int] = (),
        *,
        lacks_memory: bool = False,
    ) -> None:
        """Keep the current and pinned versions, and `max_count` others that were used recently.

        A running query keeps its own references, so this never affects one.
        """
        now, kept_count = time.monotonic(), 0
        current_version = self.current.manifest.version if self.current else 0
        for digest, loaded in sorted(self._versions.items(), key=lambda item: -item[1].used_at):
            version = loaded.manifest.version
            if loaded is self.current or (
                self.current and loaded.is_committed and version in pinned_versions
            ):
                continue
            is_superseded = (lacks_memory or not loaded.is_committed) and version <= current_version
            is_unused = now - loaded.used_at > unused_seconds or not (
                loaded.shards or loaded.rebuilt_index
            )
            if is_superseded or is_unused or kept_count >= max_count:
                del self._versions[digest]
            else:
                kept_count += 1
