"""Deletes unreferenced blobs without racing an upload or a merge, and without clocks.

Every write of a blob belongs to a transaction that is conditional on one head version H. If the
transaction succeeds, the next version after H references the blob. So once a node has indexed a
version above H, a blob that nothing references is garbage. Queries read from memory.

A merge that fails for space brings no such version, so its recomputable blobs are deleted at once.
So are those of other mergers' drafts, if the tail has changed since: their commits would fail.
"""

from __future__ import annotations

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Iterable

from refbank.banks.segments import decode_segment_header
from refbank.errors import RefbankError
from refbank.failpoints import trigger_failpoint
from refbank.storage.blobs import BlobStore
from refbank.storage.packs import Digests

MAX_TRACKED_BLOB_COUNT = 2**16
_MIN_INTERVAL_SECONDS = 2.0
_IDLE_RATIO = 100  # A store that is not packed yet is listed less often.
# The segments of a draft that can be recomputed. Deleting one too early loses no data.
_DRAFT_KINDS = {"shard-base", "shard-delta", "assignment-run", "checkpoint", "merge-output"}
_MAX_HEADER_BYTES = 2**16


class GarbageCollector:
    def __init__(self, blobs: BlobStore) -> None:
        self._blobs = blobs
        self._lock = asyncio.Lock()
        self._head_versions: dict[str, int] = {}  # the highest H of any write of each blob
        # By blob: the highest tail revision at which another node or this one counts on it.
        self._confirmed: dict[str, float] = {}
        self._own_confirmed: dict[str, float] = {}
        self._startup_version: int | None = None  # bounds H for writes before this process
        self._pruned_version = 0  # Confirmations at earlier heads are forgotten.
        self._due_at = self._listing_seconds = 0.0
        self.is_suspended: Callable[[], bool] = lambda: False

    @property
    def is_due(self) -> bool:
        return time.monotonic() >= self._due_at

    async def list_loose_blobs(self) -> Digests:
        def list_digests() -> Digests:
            started_at = time.thread_time()
            digests = self._blobs.list_digests_compactly()
            self._listing_seconds = time.thread_time() - started_at
            return digests

        return await asyncio.to_thread(list_digests)

    async def protect_blobs(self, digests: Iterable[str], head_version: int) -> None:
        """Keep the blobs until a version above `head_version` shows whether they are used."""
        async with self._lock:
            # A restore writes the whole history at head 0. An untracked blob is kept for longer.
            if head_version == 0 and len(self._head_versions) >= MAX_TRACKED_BLOB_COUNT:
                return
            for digest in digests:
                self._head_versions[digest] = max(head_version, self._head_versions.get(digest, 0))

    async def record_confirmation(
        self, digests: Iterable[str], tail_revision: int | None, *, is_own: bool
    ) -> None:
        """A writer may count this node's copies of the protected `digests`. Call it before their
        presence is checked. `tail_revision` is as in StoreRequest."""
        if is_own and tail_revision is None:
            return
        revision = math.inf if tail_revision is None else tail_revision
        async with self._lock:
            revisions = self._own_confirmed if is_own else self._confirmed
            for digest in filter(self._head_versions.__contains__, digests):
                revisions[digest] = max(revision, revisions.get(digest, 0))

    def forget_own_draft(self) -> None:
        """This node's merge has ended without a commit."""
        self._own_confirmed = {}

    def _delete_draft_blob(self, digest: str) -> None:
        with contextlib.suppress(RefbankError):  # It is absent, or no segment.
            kind, _, _ = decode_segment_header(self._blobs.read_range(digest, 0, _MAX_HEADER_BYTES))
            if kind in _DRAFT_KINDS:
                self._blobs.delete(digest)

    async def delete_draft_blobs(
        self, unreferenced: set[str], head_version: int, tail_revision: int
    ) -> None:
        """A stored draft stays if it can still commit. Both numbers are from one quorum read."""
        for digest in unreferenced if not self.is_suspended() else ():
            async with self._lock:
                if self._pruned_version > head_version:  # A draft has committed since that read.
                    return
                revision = max(self._confirmed.get(digest, -1), self._own_confirmed.get(digest, -1))
                if revision < tail_revision:
                    await asyncio.to_thread(self._delete_draft_blob, digest)

    async def delete_unreferenced(
        self, unreferenced: set[str], head_version: int, indexed_version: int
    ) -> None:
        """`unreferenced` was listed before `head_version` was read from a quorum, and no version
        up to `indexed_version` needs any of it."""
        if self.is_suspended():
            return
        if self._startup_version is None:
            self._startup_version = head_version
        async with self._lock:
            for digest in unreferenced:
                version = self._head_versions.setdefault(digest, head_version)
                if max(version, self._startup_version) < indexed_version:
                    trigger_failpoint("collection-before-delete")
                    await asyncio.to_thread(self._blobs.delete, digest)
            self._head_versions = {
                digest: version
                for digest, version in self._head_versions.items()
                if version >= indexed_version or self._startup_version >= indexed_version
            }
            self._pruned_version = max(self._pruned_version, indexed_version)
            for revisions in self._confirmed, self._own_confirmed:
                for digest in revisions.keys() - self._head_versions.keys():
                    del revisions[digest]
        interval_seconds = max(_MIN_INTERVAL_SECONDS, _IDLE_RATIO * self._listing_seconds)
        self._due_at = time.monotonic() + interval_seconds
