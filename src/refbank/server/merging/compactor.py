"""Prepares new shard bases and routers beside the merges, and ships them before they are used."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time

from refbank.banks.compaction import Compaction, list_due_shards, needs_compaction
from refbank.banks.disk_space import InsufficientSpaceError, estimate_base_bytes
from refbank.errors import UnavailableError
from refbank.failpoints import trigger_failpoint
from refbank.protocol.manifests import Manifest
from refbank.protocol.messages import Member, Problem
from refbank.quorum import is_majority
from refbank.server.archive.archive import Archive
from refbank.server.archive.archives import Archives
from refbank.server.archive.prepared_compaction import CompactionRequest
from refbank.server.cluster.broadcast import call_until_enough
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.peers import rank_members
from refbank.server.concurrency import log_failure
from refbank.server.merging.compaction_space import CompactionSpace
from refbank.server.scoring.placement import Placement
from refbank.server.workers.pool import WorkerPool

# After a failure, as on a full disk, the compactor is idle this much longer than it worked.
_RETRY_IDLE_RATIO = 3
_POSTPONEMENT_SECONDS = 10.0

logger = logging.getLogger(__name__)


class Compactor:
    """Needs no lease: if two nodes compact one version, one of the results is garbage."""

    def __init__(
        self,
        coordinator: Coordinator,
        placement: Placement,
        archives: Archives,
        space: CompactionSpace,
        thread_count: int,
    ) -> None:
        self._catalog, self._peers = coordinator.catalog, coordinator.peers
        self._placement, self._archives = placement, archives
        self._thread_count = max(thread_count // 2, 1)  # leaves cores to a concurrent merge
        self.workers = WorkerPool()  # not that of the merges, which would wait for its worker
        self._compact_heads: dict[str, str] = {}  # the digests of heads that need no compaction
        self._changes, self._due_names = self._catalog.watch_part_types(), set[str]()
        self._preferred_ids: list[str] = []
        self._space = space
        self._postponed: dict[str, tuple[float, str]] = {}  # the time of the retry, and the reason
        self._catalog.add_removal_listener(lambda name: self._postponed.pop(name, None))

    def list_problems(self) -> list[Problem]:
        return [
            Problem(
                "compaction_postponed",
                name,
                f"compaction of part_type={name!r} waits for disk space: {reason}. Scoring slows "
                "until that disk has more space",
            )
            for name, (_, reason) in self._postponed.items()
        ] + [
            Problem(
                "resize_postponed",
                name,
                "a disk lacks the space for the larger bank, so versions keep the old capacity; "
                "enlarge it and repeat the resize, or resize back",
            )
            for name, head in self._catalog.heads.items()
            if head.is_resize_postponed
        ]

    async def compact_banks(self) -> None:
        """Compact, one at a time, the part types whose preferred merger is this node."""
        preferred_ids = [m.node_id for m in self._peers.list_preferred(self._list_group())]
        if preferred_ids != self._preferred_ids:  # Other part types are now this node's.
            self._changes.add_names(self._archives.list_stored_names())
        self._preferred_ids = preferred_ids
        self._due_names |= self._changes.take_names()
        for name in sorted(self._due_names):
            await asyncio.sleep(0)
            started_at = time.monotonic()
            if name in self._postponed and started_at < self._postponed[name][0]:
                continue
            try:
                if not self._archives.is_stored(name) or await self._compact_bank(name):
                    self._due_names.remove(name)
                self._postponed.pop(name, None)
            except InsufficientSpaceError as error:
                if name not in self._postponed:
                    logger.warning("postponed the compaction of %s: %s", name, error)
                idle_seconds = _RETRY_IDLE_RATIO * (time.monotonic() - started_at)
                retry_at = time.monotonic() + max(idle_seconds, _POSTPONEMENT_SECONDS)
                self._postponed[name] = retry_at, str(error)
            except Exception as error:
                log_failure(f"compaction of {name}", error)
                await asyncio.sleep(_RETRY_IDLE_RATIO * (time.monotonic() - started_at))
            finally:
                self._space.release_space(name, "compaction")
        await self.workers.stop_idle_workers()

    def _list_group(self) -> list[Member]:
        return self._catalog.list_group(self._peers.member.group)

    async def _compact_bank(self, name: str) -> bool:
        """Return False while the head needs a compaction, whose stored copy may be discarded."""
        head, started_at = self._catalog.heads.get(name), time.monotonic()
        if head is None or head.digest == self._compact_heads.get(name):
            return True
        group = self._list_group()
        writable = rank_members(self._peers.list_preferred(group), name)
        if not is_majority(len(writable), len(group)) or writable[0] != self._peers.member:
            # The group may have changed since the start of this pass.
            return {member.node_id for member in writable} == set(self._preferred_ids)
        archive = await self._archives.open_archive(name)
        manifest = await archive.read_manifest(head.digest)
        if not needs_compaction(manifest):
            self._compact_heads[name] = head.digest
            return True
        if archive.compaction.get_stored(manifest) is None:
            sizes = {
                shard: estimate_base_bytes(row_count, manifest.dimension)
                for shard, row_count in list_due_shards(manifest).items()
            }
            await self._space.reserve_space(archive, "compaction", sizes)
            self._postponed.pop(name, None)
            await archive.catch_up(head)
            compaction = await self._write_compaction(archive, manifest)
            trigger_failpoint("compaction-before-distribution")
            await self._renew_reservation(archive, compaction)
            await self._distribute_compaction(archive, compaction)
            seconds = round(time.monotonic() - started_at, 3)
            fields = {"part_type": name, "version": head.version, "seconds": seconds}
            logger.info("prepared a compaction", extra={"fields": fields})
            trigger_failpoint("compaction-after-distribution")
        return False

    async def _write_compaction(self, archive: Archive, source: Manifest) -> Compaction:
        archive.compaction.is_being_written = True
        try:
            compaction: Compaction = await archive.fetcher.run_with_blobs(
                lambda: self.workers.run_function(
                    archive.name,
                    "refbank.banks.layout:prepare_compaction",
                    archive.store.directory,
                    archive.part_type,
                    source,
                    self._thread_count,
                )
            )
        finally:
            archive.compaction.is_being_written = False
        archive.compaction.reserve_blobs(compaction)
        return compaction

    async def _renew_reservation(self, archive: Archive, compaction: Compaction) -> None:
        """Uploads may have used the receivers' space while the bases were built."""
        blobs = archive.store.blobs
        try:
            sizes = await asyncio.to_thread(
                lambda: {
                    i: blobs.get_path(s.base).stat().st_size for i, s in compaction.shards.items()
                }
            )
            await self._space.reserve_space(archive, "compaction", sizes, is_written=True)
        except OSError:
            archive.compaction.discard_compaction(compaction)
            raise

    async def _distribute_compaction(self, archive: Archive, compaction: Compaction) -> None:
        """This node stores it last, so that none of its merges waits for the transfers."""
        own, group = self._peers.member, archive.list_group()
        digests = {
            member: [compaction.shards[i].base for i in shards if i in compaction.shards]
            for member, shards in self._placement.get_replicas(archive.name).items()
        } | dict.fromkeys([own, *group], compaction.list_blobs())
        requests = {
            member: CompactionRequest(compaction=compaction, digests=blobs, source_id=own.node_id)
            for member, blobs in digests.items()
        }
        others = [member for member in requests if member != own]
        path = f"/internal/part-types/{archive.name}/compaction"
        with contextlib.suppress(UnavailableError):  # The adopting draft ships the rest.
            await call_until_enough(
                self._peers,
                "compaction",
                others,
                lambda member: self._peers.call_peer(member, "PUT", path, message=requests[member]),
                lambda stored: is_majority(len({own, *stored}.intersection(group)), len(group)),
                others,
            )
        await archive.compaction.store_compaction(requests[own])
