"""Follows the committed head of one part type. A scoring node and a station both use it."""

from __future__ import annotations

import asyncio
import functools
import logging
import time
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from refbank.banks.shard_loading import OpenShard, open_shard
from refbank.banks.store import read_manifest
from refbank.concurrency import gather_or_cancel
from refbank.failpoints import trigger_failpoint
from refbank.protocol.manifests import Manifest, ShardLayout
from refbank.protocol.scores import ScoreQuery
from refbank.replication.residency import RANKS, SlowSearchDetector
from refbank.replication.row_files import RowFiles
from refbank.replication.source import BlobSource
from refbank.replication.threads import run_at_low_priority
from refbank.replication.version_selection import Candidate, select_version
from refbank.search import ExactIndex, Residency, prepare_indexes
from refbank.storage.blobs import BlobStore, run_with_blobs
from refbank.storage.file_reads import prepare_reads
from refbank.system.files import create_directory, read_checked_file, write_checked_file
from refbank.system.memory import release_free_memory

logger = logging.getLogger(__name__)


@dataclass
class LoadedVersion:
    manifest: Manifest
    shards: dict[int, OpenShard] = field(default_factory=dict)  # replaced, never changed
    rebuilt_index: ExactIndex | None = None  # all rows, for a version that has left retention
    is_committed: bool = False
    used_at: float = field(default_factory=time.monotonic)

    def get_candidate(self) -> Candidate:
        manifest = self.manifest
        return Candidate(
            manifest.version, manifest.digest, self.is_committed, manifest.layout_digest
        )

    def get_indexes(
        self, shards: Sequence[int], layout_digest: str | None = None
    ) -> list[ExactIndex] | None:
        """Two layouts of one version differ in each shard's rows, and agree only on all shards."""
        loaded = self.shards  # Read once: a new router replaces all shards together.
        if len(shards) < len(self.manifest.shards) and layout_digest != self.manifest.layout_digest:
            return None
        if all(shard in loaded for shard in shards):
            return [loaded[shard].index for shard in shards]
        if self.rebuilt_index is not None and len(shards) == len(self.manifest.shards):
            return [self.rebuilt_index]
        return None

    def list_row_files(self) -> list[str]:
        return [digest for shard in self.shards.values() for digest in shard.layout.list_blobs()]


def find_predecessor(candidates: Iterable[OpenShard], layout: ShardLayout) -> OpenShard | None:
    """Return the shard whose layout is the longest prefix of `layout`."""
    return max(
        (candidate for candidate in candidates if candidate.layout.is_prefix_of(layout)),
        key=lambda candidate: (len(candidate.layout.deltas), RANKS[candidate.index.residency]),
        default=None,
    )


def _drop_rows(shards: Mapping[int, OpenShard]) -> dict[int, OpenShard]:
    return {number: shard.change_residency("codes") for number, shard in shards.items()}


class Subscriber:
    """An update is `load_version`, `switch_version` and `save_served_version`.

    It reads only the new head's blobs, so a late subscriber skips versions. Any thread may call
    `select_version` and `list_versions`; the other methods belong to one event loop.
    """

    def __init__(self, directory: Path, blobs: BlobStore, source: BlobSource) -> None:
        self.blobs, self._source, self.files = blobs, source, RowFiles(blobs)
        self.selection_count = 0  # Concurrent increments may be lost.
        self.code_searches = SlowSearchDetector()  # of live parts, with only codes in memory
        self.current: LoadedVersion | None = None
        self.stable: LoadedVersion | None = None  # only on a node; often the same as `current`
        self._versions: dict[str, LoadedVersion] = {}  # by `Manifest.blob_digest`; drafts too
        self._load_lock, self._residency_lock = asyncio.Lock(), asyncio.Lock()
        self._served_path = directory / "served-version"
        self._saved_digest = ""

    def list_versions(self) -> list[LoadedVersion]:
        return list(self._versions.values())

    def select_version(
        self, query: ScoreQuery, shards: Sequence[int]
    ) -> tuple[Manifest, list[ExactIndex]] | None:
        """Return the version that answers `query`, and its indexes of `shards`."""
        # Read first: a version is listed before it becomes current.
        current = self.stable if query.channel == "stable" else self.current
        candidates = {
            loaded.get_candidate(): (loaded, indexes)
            for loaded in self._versions.copy().values()
            if (indexes := loaded.get_indexes(shards, query.layout_digest)) is not None
        }
        current_version = current.manifest.version if current else None
        if (selected := select_version(candidates, query, current_version)) is None:
            return None
        loaded, indexes = candidates[selected]
        loaded.used_at = time.monotonic()
        self.selection_count += 1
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
        layouts = {shard: manifest.shards[shard] for shard in shards}
        trigger_failpoint("shard-before-fetch")
        return await self._fetch_layouts(manifest, layouts, thread_count)

    async def _fetch_layouts(
        self, manifest: Manifest, layouts: Mapping[int, ShardLayout], thread_count: int
    ) -> LoadedVersion:
        """Fetch the blobs of `layouts`, and load them."""
        segments = [blob for layout in layouts.values() for blob in layout.list_blobs()]
        await self._source.fetch_blobs([manifest.router, *segments])
        return await self.load_layouts(manifest, layouts, thread_count)

    async def load_layouts(
        self,
        manifest: Manifest,
        layouts: Mapping[int, ShardLayout],
        thread_count: int = 1,
        spares: Iterable[OpenShard] = (),
    ) -> LoadedVersion:
        """Add the shards that the version lacks. It answers only once they are prepared."""
        async with self._load_lock:
            loaded = self._versions.get(manifest.blob_digest) or LoadedVersion(manifest)
            trigger_failpoint("shard-before-load")
            missing = {s: layout for s, layout in layouts.items() if s not in loaded.shards}
            opened = await self._open_shards(missing, thread_count, spares)
            await self._replace_shards(loaded, opened, thread_count)
            trigger_failpoint("shard-after-load")
            loaded.used_at = time.monotonic()
            self._versions[manifest.blob_digest] = loaded
        return loaded

    async def _open_shard(
        self, layout: ShardLayout, previous: OpenShard | None, thread_count: int = 1
    ) -> OpenShard:
        open_layout = functools.partial(open_shard, self.files, layout, previous, thread_count)
        call = functools.partial(run_at_low_priority, open_layout)
        shard = await run_with_blobs(call, self._source.fetch_blobs)
        if previous is None:
            await run_at_low_priority(release_free_memory)
        return shard

    async def _open_shards(
        self,
        layouts: Mapping[int, ShardLayout],
        thread_count: int = 1,
        spares: Iterable[OpenShard] = (),
    ) -> dict[int, OpenShard]:
        """Extend a loaded shard or one of `spares` where possible, and otherwise open the base."""
        candidates = [*spares, *(s for v in self._versions.values() for s in v.shards.values())]
        previous = {
            shard: find_predecessor(candidates, layout) for shard, layout in layouts.items()
        }
        opened, remaining = dict[int, OpenShard](), iter(layouts)
        shard_thread_count = max(thread_count // max(len(layouts), 1), 1)
        del candidates

        async def open_remaining() -> None:
            for shard in remaining:
                arguments = layouts[shard], previous[shard], shard_thread_count
                opened[shard] = await self._open_shard(*arguments)

        await run_at_low_priority(prepare_reads)
        await gather_or_cancel(open_remaining() for _ in range(thread_count))
        if new := [shard for shard in layouts if previous[shard] is None]:
            residency = self._select_initial_residency([opened[shard] for shard in new])
            for shard in new:
                change = functools.partial(opened[shard].change_residency, residency, thread_count)
                opened[shard] = await run_at_low_priority(change)
        return opened

    def _select_initial_residency(self, shards: Sequence[OpenShard]) -> Residency:
        """Return what shards with new bases load before they answer."""
        raise NotImplementedError

    async def _replace_shards(
        self, loaded: LoadedVersion, replacements: Mapping[int, OpenShard], thread_count: int = 1
    ) -> None:
        """Swap all of `replacements` in at once, with nothing left for a live part to compute."""
        before = set(loaded.shards)
        shards = {**loaded.shards, **replacements}
        indexes = [shards[shard].index for shard in sorted(shards)]
        await run_at_low_priority(lambda: prepare_indexes(indexes, thread_count=thread_count))
        released = before - loaded.shards.keys()
        loaded.shards = {shard: shards[shard] for shard in shards.keys() - released}

    def list_served_shards(self) -> list[tuple[int, OpenShard]]:
        """Return the numbered shards of `stable`, and then those of the current version."""
        stable, current = self.stable, self.current
        versions = [current] if stable is current else [stable, current]
        return [item for loaded in versions if loaded for item in loaded.shards.items()]

    def list_unshared_shards(self) -> list[OpenShard]:
        """Return the served shards, without those whose memory a later one shares."""
        return list({(n, s.layout.base): s for n, s in self.list_served_shards()}.values())

    def get_residency(self) -> Residency | None:
        """Return the lowest one among the served shards."""
        residencies = (shard.index.residency for _, shard in self.list_served_shards())
        return min(residencies, key=RANKS.__getitem__, default=None)

    def count_bytes(self) -> int:
        """Return the served shards' memory, most of which the other versions share."""
        return sum(s.byte_counts[s.index.residency] for s in self.list_unshared_shards())

    async def change_residency(self, residency: Residency) -> bool:
        """Give one served shard `residency`. Return whether one has changed.

        No version waits while the rows are read: the result is then extended to the newest ones.
        """
        async with self._residency_lock:
            due = [(n, s) for n, s in self.list_served_shards() if s.index.residency != residency]
            if not due:
                return False
            shard, old = due[0]
            del due
            await self._drop_superseded_rows()
            changed = await run_at_low_priority(functools.partial(old.change_residency, residency))
            del old
            async with self._load_lock:
                for loaded in sorted(self._versions.values(), key=lambda v: v.manifest.version):
                    if self._is_superseded(loaded) or shard not in loaded.shards:
                        continue
                    if changed.layout.is_prefix_of(layout := loaded.shards[shard].layout):
                        extend = functools.partial(open_shard, self.files, layout, changed)
                        changed = await run_at_low_priority(extend)
                        await self._replace_shards(loaded, {shard: changed})
            await self._drop_superseded_rows()
        await run_at_low_priority(release_free_memory)
        return True

    def _is_superseded(self, loaded: LoadedVersion) -> bool:
        if loaded is self.stable:
            return False
        return self.current is None or loaded.manifest.version < self.current.manifest.version

    async def _drop_superseded_rows(self) -> None:
        """Older versions cannot share the rows of a shard whose residency changes."""
        for loaded in filter(self._is_superseded, self.list_versions()):
            if any(shard.index.residency != "codes" for shard in loaded.shards.values()):
                async with self._load_lock:
                    drop = functools.partial(_drop_rows, loaded.shards)
                    await self._replace_shards(loaded, await run_at_low_priority(drop))
                    del drop

    async def repair_row_files(self) -> None:
        """Fetch each file again in which a read has found damage. Older versions are unloaded."""
        for digest in list(self.files.damaged_digests):
            logger.warning("checking the row file %s, in which a read has failed", digest)
            current_version = self.current.manifest.version if self.current else 0
            self._versions = {
                key: loaded
                for key, loaded in self._versions.items()
                if loaded.manifest.version >= current_version
                or loaded is self.stable
                or digest not in loaded.list_row_files()
            }
            await run_at_low_priority(functools.partial(self._check_row_file, digest))
            if any(digest in loaded.list_row_files() for loaded in self._versions.values()):
                await self._source.fetch_blobs([digest])
            self.files.damaged_digests.discard(digest)

    def _check_row_file(self, digest: str) -> None:
        """A corrupt or unreadable file counts as absent afterwards."""
        create_directory(self.blobs.directory)
        self.blobs.verify(digest)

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
        self.current, self.stable, self._versions = None, None, {}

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
        kept_digests: Collection[str] = (),
    ) -> None:
        """Keep the served, pinned and named versions, and `max_count` recently used others.

        A running query keeps its own references, so this never affects one.
        """
        now, kept_count = time.monotonic(), 0
        current_version = self.current.manifest.version if self.current else 0
        for digest, loaded in sorted(self._versions.items(), key=lambda item: -item[1].used_at):
            version = loaded.manifest.version
            is_pinned = digest in kept_digests or (
                loaded.is_committed and version in pinned_versions
            )
            if loaded is self.current or loaded is self.stable or (self.current and is_pinned):
                continue
            is_superseded = not loaded.is_committed and version <= current_version
            is_unused = now - loaded.used_at > unused_seconds or not (
                loaded.shards or loaded.rebuilt_index
            )
            if is_superseded or is_unused or kept_count >= max_count:
                del self._versions[digest]
            else:
                kept_count += 1
