"""Loads and releases shards so that this node holds what the placement assigns to it."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Callable, Collection, Iterator, Mapping
from pathlib import Path

from refbank.banks.disk_space import InsufficientSpaceError, estimate_base_bytes
from refbank.protocol.messages import Problem
from refbank.server.archive.archives import Archives
from refbank.server.archive.downloader import CACHE_RESERVE_BYTES
from refbank.server.cluster.catalog import Catalog
from refbank.server.cluster.peers import LoadedShards, Peers
from refbank.server.concurrency import start_background_task
from refbank.server.distribution.cache import select_relayed_blobs
from refbank.server.scoring.disk_budget import DiskUsage, compute_shard_limits, measure_disk_usage
from refbank.server.scoring.placement import Placement, StageRequest
from refbank.server.scoring.planning import MAX_DISK_OVERCOMMIT, Demand
from refbank.server.scoring.replica import BankReplica
from refbank.server.scoring.residencies import ResidencyManager
from refbank.storage.blobs import BlobStore

# A shard is served until its new replicas have had it this long, which outlasts clients' routes.
_HANDOVER_SECONDS = 25.0
_UNROUTED_SECONDS = 12.0  # the last part of that time, in which new routes omit this node
_HANDOVER_OVERCOMMIT = 1.25  # of the memory budget, for assigned and surplus shards together
_MIN_FAILURE_SECONDS = 5.0  # a shorter failure is not worth moving shards
_FAILURE_EXPIRY_SECONDS = 30.0  # a node that no longer tries is then assigned shards again
_DISK_MEASUREMENT_SECONDS = 2.0
_MAX_LOAD_SECONDS = 900.0  # a longer load counts as stuck


class LoadFailures:
    """Tracks heads that a node keeps failing to load, as when it cannot reach their blobs."""

    def __init__(self) -> None:
        self._intervals: dict[str, tuple[float, float]] = {}  # first attempt, last failure

    def record_success(self, name: str) -> None:
        self._intervals.pop(name, None)

    def record_failure(self, name: str, started_at: float, failed_at: float) -> None:
        first, last = self._intervals.get(name, (started_at, failed_at))
        is_expired = started_at - last > _FAILURE_EXPIRY_SECONDS
        self._intervals[name] = (started_at if is_expired else first, failed_at)

    def list_failing_names(self, now: float, min_seconds: float) -> list[str]:
        return [
            name
            for name, (first, last) in self._intervals.items()
            if last - first > min_seconds and now - last < _FAILURE_EXPIRY_SECONDS
        ]

    def is_persistent(self, now: float) -> bool:
        return bool(self.list_failing_names(now, _MIN_FAILURE_SECONDS))


class ShardHost:
    def __init__(
        self,
        catalog: Catalog,
        peers: Peers,
        placement: Placement,
        archives: Archives,
        thread_count: int,
        data_directory: Path,
    ) -> None:
        self._catalog, self._peers, self._placement = catalog, peers, placement
        self._archives, self._thread_count = archives, thread_count
        self.replicas: dict[str, BankReplica] = {}
        self._residencies = ResidencyManager(catalog)
        self._load_failures = LoadFailures()
        self._surplus_since: dict[str, float] = {}
        self._assigned: dict[str, tuple[int, ...]] = {}
        self._loading: dict[str, set[int]] = {}  # the shards of each running update
        self._loading_since: dict[str, float] = {}
        self._staging: list[tuple[str, int]] = []  # part types and shard counts
        self._stored_counts: dict[str, int] | None = None  # at the start, until the first plan
        self._declined_at: dict[str, float] = {}  # when a head last did not fit on the disk
        self.count_reserved_bytes: Callable[[float], int] = lambda now: 0  # for compactions
        self._has_plan = self._lacks_space = False
        self._data_directory, self._disk_measured_at = data_directory, -float("inf")
        self._disk_usage = DiskUsage(0, {})
        self.shard_limits: dict[str, int] = {}
        catalog.add_removal_listener(self._forget_part_type)

    def _forget_part_type(self, name: str) -> None:
        self._assigned.pop(name, None)
        self._load_failures.record_success(name)
        if self.replicas.pop(name, None) is not None:
            self._peers.own_state_changed.notify()

    @property
    def can_load(self) -> bool:
        return not self._load_failures.is_persistent(time.monotonic())

    def list_problems(self) -> Iterator[Problem]:
        now, node_id = time.monotonic(), self._peers.member.node_id
        names = self._load_failures.list_failing_names(now, _MIN_FAILURE_SECONDS)
        names += [n for n, since in self._loading_since.items() if now - since > _MAX_LOAD_SECONDS]
        for name in dict.fromkeys(names):
            message = f"Node {node_id} cannot load the head of {name}; its log has the cause."
            yield Problem("node_replica_stuck", f"{name}/{node_id}", message)

    async def open_replica(self, name: str) -> BankReplica:
        archive = await self._archives.open_archive(name)
        if name not in self.replicas:
            self.replicas[name] = BankReplica(archive, self._peers, self._thread_count)
            self.replicas[name].planned_residency = self._residencies.plan.get(name, "rows")
        return self.replicas[name]

    def _get_surplus_seconds(self, name: str) -> float:
        now = time.monotonic()
        return now - self._surplus_since.get(name, now)

    def list_loaded_shards(self) -> dict[str, LoadedShards]:
        """Return what this node advertises in routes."""
        loaded = {}
        for name, replica in self.replicas.items():
            if replica.current is not None:
                shards = set(replica.current.shards)
                if self._get_surplus_seconds(name) > _HANDOVER_SECONDS - _UNROUTED_SECONDS:
                    shards.intersection_update(self._assigned.get(name, ()))
                if shards:
                    version = replica.current.manifest.version
                    loaded[name] = LoadedShards(
                        version, tuple(sorted(shards)), replica.get_stable_version(shards)
                    )
        return loaded

    def count_loading_shards(self) -> dict[str, int]:
        """The plan leaves these in place like loaded ones, so that no transfer is wasted."""
        counts = [
            *(self._stored_counts or {}).items(),
            *self._staging,
            *((name, len(shards)) for name, shards in self._loading.items()),
            *(
                (name, len(draft.shards))
                for name, replica in self.replicas.items()
                for draft in replica.list_versions()
                if not draft.is_committed
            ),
        ]
        return {name: n for name, n in sorted(counts) if n > len(self._get_current_shards(name))}

    def _get_current_shards(self, name: str) -> Collection[int]:
        replica = self.replicas.get(name)
        return replica.current.shards if replica and replica.current else ()

    def _list_served_shards(self, name: str) -> set[int]:
        return {*self._assigned.get(name, ()), *self._get_current_shards(name)}

    async def stage_version(self, name: str, request: StageRequest) -> None:
        replica = await self.open_replica(name)
        shards = {*request.shards, *self._get_current_shards(name)}
        self._staging.append(entry := (name, len(shards)))
        try:
            await replica.load_version(request.digest, shards)
        finally:
            self._staging.remove(entry)

    async def delete_cached_blobs(self) -> None:
        """Spare the blobs of unfinished loads, unless the disk is full."""
        state = self._peers.get_state(self._peers.member)
        stores = await self._open_cached_stores()
        relayed = await asyncio.to_thread(select_relayed_blobs, stores)
        for name in stores:
            if self._has_plan and not (name in self._loading and state and state.can_write):
                await (await self.open_replica(name)).delete_cached_blobs(relayed.get(name, ()))

    def _list_held_shards(self, name: str) -> set[int]:
        return {*self._loading.get(name, ()), *self._get_current_shards(name)}

    def _has_memory_for(self, name: str, shards: set[int]) -> bool:
        """Shards of earlier plans stay until their handover, so the plan alone is no bound."""
        if shards <= self._list_held_shards(name):
            return True
        held = {key: self._list_held_shards(key) for key in {*self.replicas, *self._loading}}
        state = self._peers.get_state(self._peers.member)
        overcommit = _HANDOVER_OVERCOMMIT * MAX_DISK_OVERCOMMIT
        limit_bytes = overcommit * state.shard_memory_bytes if state else 0
        limit_bytes = max(limit_bytes, self._estimate_bytes(self._assigned))
        return self._estimate_bytes(held | {name: shards}) <= limit_bytes

    def _estimate_bytes(self, shards: Mapping[str, Collection[int]]) -> int:
        return sum(
            Demand(self._catalog.part_types[name], head.row_count, 0).shard_bytes
            * len(shards[name])
            for name, head in self._catalog.heads.items()
            if name in shards
        )

    async def _open_cached_stores(self) -> dict[str, BlobStore]:
        names = await asyncio.to_thread(self._archives.list_cached_names)
        return {name: (await self._archives.open_archive(name)).store.blobs for name in names}

    async def _measure_disk(self) -> None:
        if time.monotonic() - self._disk_measured_at > _DISK_MEASUREMENT_SECONDS:
            stores = await self._open_cached_stores()
            self._disk_usage = await asyncio.to_thread(
                measure_disk_usage,
                self._data_directory,
                {name: blobs.directory for name, blobs in stores.items()},
            )
            self._disk_measured_at = time.monotonic()

    def _update_shard_limits(self) -> None:
        """The banks of this node's storage group are on its disk anyway."""
        part_types, shard_bytes = self._catalog.part_types, {}
        for name, head in self._catalog.heads.items():
            if (part_type := part_types[name]).group != self._peers.member.group:
                row_count = head.row_count // part_type.shard_count + 1
                shard_bytes[name] = estimate_base_bytes(row_count, part_type.dimension)
        held_counts = {name: len(self._list_held_shards(name)) for name in shard_bytes}
        now, usage = time.monotonic(), self._disk_usage
        reserved_bytes = self.count_reserved_bytes(now)
        reserved_bytes += min(CACHE_RESERVE_BYTES, max(shard_bytes.values(), default=0) // 2)
        usage = DiskUsage(usage.free_bytes - reserved_bytes, usage.stored_bytes)
        limits = compute_shard_limits(usage, shard_bytes, held_counts)
        for name in limits.keys() & self._declined_at.keys():
            if now - self._declined_at[name] < _FAILURE_EXPIRY_SECONDS:
                limits[name] = 0
        limits = {
            name: limit for name, limit in limits.items() if limit < part_types[name].shard_count
        }
        if limits != self.shard_limits:
            self.shard_limits = limits
            self._peers.own_state_changed.notify()

    def _lags_head(self, name: str) -> bool:
        current = self.replicas[name].current if name in self.replicas else None
        return current is not None and current.manifest.version < self._catalog.heads[name].version

    async def _follow_head(self, name: str) -> None:
        started_at = self._loading_since[name] = time.monotonic()
        try:
            replica = await self.open_replica(name)
            await replica.follow_head(self._catalog.heads[name], self._loading[name])
            self._load_failures.record_success(name)
        except InsufficientSpaceError:  # Only this bank moves to another node.
            self._declined_at[name] = time.monotonic()
            await asyncio.sleep(_MIN_FAILURE_SECONDS)
            raise
        except Exception:
            if name not in self._catalog.heads:  # It has been deleted.
                return
            # An isolated node plans banks that it cannot fetch. If those failures counted, it would
            # lose the banks that it holds once it returns.
            group = self._catalog.list_group(self._catalog.part_types[name].group)
            if any(map(self._peers.get_state, group)) or self._lags_head(name):
                self._load_failures.record_failure(name, started_at, time.monotonic())
            await asyncio.sleep(1.0)
            raise
        finally:
            del self._loading[name], self._loading_since[name]

    def _apply_plan(self) -> None:
        own, plan = self._peers.member, self._placement.get_own_plan()
        self._assigned = {name: shards[own] for name, shards in plan.items() if own in shards}
        self._has_plan, self._stored_counts = True, {}
        for name, replica in self.replicas.items():
            assigned = self._assigned.get(name, ())
            surplus = replica.current.shards.keys() - assigned if replica.current else set()
            if surplus and (name not in plan or self._placement.is_loaded(name, plan[name])):
                self._surplus_since.setdefault(name, time.monotonic())
            else:
                self._surplus_since.pop(name, None)
            if self._get_surplus_seconds(name) > _HANDOVER_SECONDS or (
                self._lacks_space
                and self._placement.is_served_elsewhere(name, surplus, plan.get(name, {}))
            ):
                replica.release_shards(assigned)

    async def update_shards(self) -> None:
        if self._stored_counts is None:
            self._stored_counts = {
                name: await (await self.open_replica(name)).count_stored_shards()
                for name in await self._open_cached_stores()
            }
        await self._measure_disk()
        own = self._peers.member
        state = self._peers.get_state(own)
        if state is None or not state.can_score:
            return
        self._update_shard_limits()
        if self._peers.has_current_view or not self._has_plan:
            self._apply_plan()
        self._lacks_space = False
        served = {name: self._list_served_shards(name) for name in self._catalog.heads}
        self._residencies.update_residencies(self.replicas, served, state.shard_memory_bytes)
        for name, head in self._catalog.heads.items():
            shards = self._list_served_shards(name)
            fits_disk = len(shards) <= self.shard_limits.get(name, len(shards))
            if not (fits_disk and self._has_memory_for(name, shards)):
                shards, self._lacks_space = self._list_held_shards(name), True
            if shards and name in self.replicas:
                self.replicas[name].adopt_head(head, shards)
            if shards and name not in self._loading:
                is_added = not shards <= self._list_held_shards(name)
                self._loading[name] = shards
                if is_added:
                    self._update_shard_limits()
                start_background_task(self._follow_head(name), f"load of {name}")
        for replica in self.replicas.values():
            replica.unload_unused_versions()
            replica.start_repair()
