"""Loads and releases shards so that this node holds what the placement assigns to it."""

from __future__ import annotations

import asyncio
import functools
import time
from collections.abc import Callable, Collection, Iterator
from pathlib import Path

from refbank.banks.disk_space import InsufficientSpaceError, estimate_base_bytes
from refbank.protocol.messages import Problem
from refbank.server.archive.archives import Archives
from refbank.server.archive.downloader import CACHE_RESERVE_BYTES
from refbank.server.cluster.catalog import Catalog
from refbank.server.cluster.peers import LoadedShards, Peers
from refbank.server.concurrency import Sweep, start_background_task
from refbank.server.distribution.cache import select_relayed_blobs
from refbank.server.mappings import apply_item_changes, list_changed_keys
from refbank.server.scoring.disk_budget import DiskUsage, compute_shard_limits, measure_disk_usage
from refbank.server.scoring.placement import Placement, StageRequest
from refbank.server.scoring.planning import MAX_DISK_OVERCOMMIT, Assignment, Demand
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
_MEASURED_BANKS_PER_SECOND = 30  # lengthens that interval on a node that caches many
_MAX_LOAD_SECONDS = 900.0  # a longer load counts as stuck
_MAX_RUNNING_LOAD_COUNT = 64  # so that a start with thousands of banks does not delay heartbeats
_MAX_SMALL_CACHE_BYTES = 2**26  # Banks with smaller caches are cleaned in turn.
_CHECKED_BANKS_PER_SECOND = 500  # for unused versions and damaged files
_SWEPT_BANK_COUNT = 32  # checked in each update, although nothing is known to have changed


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
    """It visits a bank when its records or its assignment change, and then in each update until
    the bank is *settled*: it serves the head, and only its assigned shards."""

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
        self._plan: dict[str, Assignment] = {}
        self._assigned: dict[str, tuple[int, ...]] = {}
        self._changes, self._sweep = catalog.watch_part_types(), Sweep(_SWEPT_BANK_COUNT)
        self._cache_sweep = Sweep(4 * _SWEPT_BANK_COUNT)
        self._unsettled_names: set[str] = set()
        self._unplaced_names: set[str] = set()  # assigned, but the memory or the disk lacks room
        self._load_slots = asyncio.Semaphore(_MAX_RUNNING_LOAD_COUNT)
        # These three are current except for `_outdated_names`. The first two are in heartbeats.
        self._loaded: dict[str, LoadedShards] = {}
        self._loading_counts: dict[str, int] = {}
        self._held_bytes: dict[str, int] = {}
        self._outdated_names: set[str] = set()
        self._total_held_bytes = 0
        self._assigned_bytes: int | None = None  # computed on demand, once for each update
        self._loading: dict[str, set[int]] = {}  # the shards of each running update
        self._loading_since: dict[str, float] = {}
        self._staging: list[tuple[str, int]] = []  # part types and shard counts
        self._stored_counts: dict[str, int] | None = None  # at the start, until the first plan
        self._declined_at: dict[str, float] = {}  # when a head last did not fit on the disk
        self.count_reserved_bytes: Callable[[float], int] = lambda now: 0  # for compactions
        self._has_plan, self._checked_at = False, -float("inf")
        self._data_directory, self._disk_measured_at = data_directory, -float("inf")
        self._disk_usage = DiskUsage(0, {})
        self._disk_slack_bytes = 0  # that loads may claim before any bank's limit can change
        self.shard_limits: dict[str, int] = {}
        catalog.add_removal_listener(self._forget_part_type)

    def _forget_part_type(self, name: str) -> None:
        self._assigned.pop(name, None)
        self._plan = apply_item_changes(self._plan, {name: None})
        self._outdated_names.add(name)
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
            replica = self.replicas[name] = BankReplica(archive, self._peers, self._thread_count)
            replica.planned_residency = self._residencies.plan.get(name, "rows")
            replica.record_change = functools.partial(self._outdated_names.add, name)
        return self.replicas[name]

    def _get_surplus_seconds(self, name: str) -> float:
        now = time.monotonic()
        return now - self._surplus_since.get(name, now)

    def _describe_loaded(self, name: str) -> LoadedShards | None:
        if (replica := self.replicas.get(name)) is None or replica.current is None:
            return None
        shards, version = set(replica.current.shards), replica.current.manifest.version
        if self._get_surplus_seconds(name) > _HANDOVER_SECONDS - _UNROUTED_SECONDS:
            shards.intersection_update(self._assigned.get(name, ()))
        if not shards:
            return None
        return LoadedShards(version, tuple(sorted(shards)), replica.get_stable_version(shards))

    def _count_loading(self, name: str) -> int | None:
        versions = self.replicas[name].list_versions() if name in self.replicas else ()
        count = max(
            (self._stored_counts or {}).get(name, 0),
            len(self._loading.get(name, ())),
            *(count for staged_name, count in self._staging if staged_name == name),
            *(len(draft.shards) for draft in versions if not draft.is_committed),
        )
        return count if count > len(self._get_current_shards(name)) else None

    def _update_summaries(self) -> None:
        if names := list(self._outdated_names):
            self._outdated_names.clear()
            loaded = {name: self._describe_loaded(name) for name in names}
            self._loaded = apply_item_changes(self._loaded, loaded)
            counts = {name: self._count_loading(name) for name in names}
            self._loading_counts = apply_item_changes(self._loading_counts, counts)
            for name in names:
                byte_count = self._estimate_bytes(name, self._list_held_shards(name))
                self._total_held_bytes += byte_count - self._held_bytes.get(name, 0)
                self._held_bytes[name] = byte_count

    def list_loaded_shards(self) -> dict[str, LoadedShards]:
        """Return what this node advertises in routes."""
        self._update_summaries()
        return self._loaded

    def count_loading_shards(self) -> dict[str, int]:
        """The plan leaves these in place like loaded ones, so that no transfer is wasted."""
        self._update_summaries()
        return self._loading_counts

    def _get_current_shards(self, name: str) -> Collection[int]:
        replica = self.replicas.get(name)
        return replica.current.shards if replica and replica.current else ()

    def _list_served_shards(self, name: str) -> set[int]:
        return {*self._assigned.get(name, ()), *self._get_current_shards(name)}

    async def stage_version(self, name: str, request: StageRequest) -> None:
        replica = await self.open_replica(name)
        shards = {*request.shards, *self._get_current_shards(name)}
        self._staging.append(entry := (name, len(shards)))
        self._outdated_names.add(name)
        try:
            await replica.load_version(request.digest, shards)
        finally:
            self._staging.remove(entry)
            self._outdated_names.add(name)

    async def delete_cached_blobs(self) -> None:
        """Spare the blobs of unfinished loads, unless the disk is full."""
        state = self._peers.get_state(self._peers.member)
        stores = await self._open_cached_stores()
        relayed = await asyncio.to_thread(select_relayed_blobs, stores)
        sizes = self._disk_usage.stored_bytes
        names = {name for name in stores if sizes.get(name, 0) > _MAX_SMALL_CACHE_BYTES}
        for name in names.union(self._cache_sweep.take_names(stores)).intersection(stores):
            is_loading = name in self._loading or any(name == item[0] for item in self._staging)
            if self._has_plan and not (is_loading and state and state.can_write):
                await (await self.open_replica(name)).delete_cached_blobs(relayed.get(name, ()))

    def _list_held_shards(self, name: str) -> set[int]:
        return {*self._loading.get(name, ()), *self._get_current_shards(name)}

    def _has_memory_for(self, name: str, shards: set[int]) -> bool:
        """Shards of earlier plans stay until their handover, so the plan alone is no bound."""
        if shards <= self._list_held_shards(name):
            return True
        self._update_summaries()
        held_bytes = self._total_held_bytes - self._held_bytes.get(name, 0)
        held_bytes += self._estimate_bytes(name, shards)
        state = self._peers.get_state(self._peers.member)
        overcommit = _HANDOVER_OVERCOMMIT * MAX_DISK_OVERCOMMIT
        if state is not None and held_bytes <= overcommit * state.shard_memory_bytes:
            return True
        if self._assigned_bytes is None:
            self._assigned_bytes = sum(self._estimate_bytes(*i) for i in self._assigned.items())
        return held_bytes <= self._assigned_bytes

    def _estimate_bytes(self, name: str, shards: Collection[int]) -> int:
        if not shards or (head := self._catalog.heads.get(name)) is None:
            return 0
        part_type, count = self._catalog.part_types[name], self._catalog.count_served_banks(name)
        return Demand(part_type, head.row_count, 0, bank_count=count).shard_bytes * len(shards)

    async def _open_cached_stores(self) -> dict[str, BlobStore]:
        names = await asyncio.to_thread(self._archives.list_cached_names)
        return {name: (await self._archives.open_archive(name)).store.blobs for name in names}

    async def _measure_disk(self) -> bool:
        """Return False if the last measurement is recent."""
        seconds = len(self._disk_usage.stored_bytes) / _MEASURED_BANKS_PER_SECOND
        if time.monotonic() - self._disk_measured_at <= max(seconds, _DISK_MEASUREMENT_SECONDS):
            return False
        stores = await self._open_cached_stores()
        self._disk_usage = await asyncio.to_thread(
            measure_disk_usage,
            self._data_directory,
            {name: blobs.directory for name, blobs in stores.items()},
        )
        self._disk_measured_at = time.monotonic()
        return True

    def _estimate_cached_shard_bytes(self, name: str) -> int:
        """The banks of this node's storage group are on its disk anyway."""
        if (part_type := self._catalog.part_types[name]).group == self._peers.member.group:
            return 0
        row_count = self._catalog.heads[name].row_count // part_type.shard_count + 1
        return estimate_base_bytes(row_count, part_type.dimension)

    def _update_shard_limits(self) -> None:
        part_types, group = self._catalog.part_types, self._peers.member.group
        names = [name for name in self._catalog.heads if part_types[name].group != group]
        shard_bytes = {name: self._estimate_cached_shard_bytes(name) for name in names}
        held_counts = {name: len(self._list_held_shards(name)) for name in shard_bytes}
        now, usage = time.monotonic(), self._disk_usage
        reserved_bytes = self.count_reserved_bytes(now)
        reserved_bytes += min(CACHE_RESERVE_BYTES, max(shard_bytes.values(), default=0) // 2)
        usage = DiskUsage(usage.free_bytes - reserved_bytes, usage.stored_bytes)
        limits = compute_shard_limits(usage, shard_bytes, held_counts)
        self._disk_slack_bytes = min(
            ((limits[n] - part_types[n].shard_count) * size for n, size in shard_bytes.items()),
            default=0,
        )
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
        started_at = time.monotonic()
        self._unsettled_names.add(name)
        try:
            async with self._load_slots:
                started_at = self._loading_since[name] = time.monotonic()
                replica, shards = await self.open_replica(name), self._loading[name]
                targets = self._list_targets(name)
                await replica.follow_head(self._catalog.heads[name], shards)
            self._load_failures.record_success(name)
        except InsufficientSpaceError:  # Only this bank moves to another node.
            self._declined_at[name] = time.monotonic()
            self._update_shard_limits()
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
            del self._loading[name]
            self._loading_since.pop(name, None)
            self._outdated_names.add(name)
        if self.replicas.get(name) is not replica or targets != self._list_targets(name):
            self._update_bank(name)
        elif (
            shards == set(self._assigned.get(name, ()))
            and not self._catalog.part_types[name].settings.pinned_versions
        ):
            self._unsettled_names.discard(name)

    def _list_targets(self, name: str) -> tuple[object, ...]:
        catalog = self._catalog
        return catalog.part_types.get(name), catalog.heads.get(name), catalog.channels.get(name)

    def _apply_plan(self, plan: dict[str, Assignment], names: set[str]) -> None:
        """Add the banks whose assignment has changed to `names`, and hand over surplus shards."""
        names.update(list_changed_keys(self._plan, plan), self._stored_counts or ())
        self._plan, self._has_plan, self._stored_counts = plan, True, {}
        for name in names:
            self._assigned.pop(name, None)
            if assigned := plan.get(name, {}).get(self._peers.member, ()):
                self._assigned[name] = assigned
            surplus = set(self._get_current_shards(name)).difference(assigned)
            if surplus and (name not in plan or self._placement.is_loaded(name, plan[name])):
                self._surplus_since.setdefault(name, time.monotonic())
            else:
                self._surplus_since.pop(name, None)
            if name in self.replicas and (
                self._get_surplus_seconds(name) > _HANDOVER_SECONDS
                or (
                    self._unplaced_names
                    and self._placement.is_served_elsewhere(name, surplus, plan.get(name, {}))
                )
            ):
                self.replicas[name].release_shards(assigned)

    def _select_shards(self, name: str) -> set[int]:
        """Return the shards to serve, without further ones that lack room."""
        shards, held = self._list_served_shards(name), self._list_held_shards(name)
        added_bytes = len(shards - held) * self._estimate_cached_shard_bytes(name)
        if added_bytes > max(self._disk_slack_bytes, 0) and name not in self.shard_limits:
            self._update_shard_limits()
        fits_disk = len(shards) <= self.shard_limits.get(name, len(shards))
        if fits_disk and self._has_memory_for(name, shards):
            return shards
        self._unplaced_names.add(name)
        return held

    def _update_bank(self, name: str) -> None:
        self._outdated_names.add(name)
        self._unplaced_names.discard(name)
        shards = self._select_shards(name) if name in self._catalog.heads else set()
        if name in self._loading or name in self._unplaced_names:
            self._unsettled_names.add(name)
        else:
            self._unsettled_names.discard(name)
        if shards and name in self.replicas:
            self.replicas[name].adopt_head(self._catalog.heads[name], shards)
        if shards and name not in self._loading:
            added_count = len(shards - self._list_held_shards(name))
            self._loading[name] = shards
            self._outdated_names.add(name)
            if added_bytes := added_count * self._estimate_cached_shard_bytes(name):
                self._disk_slack_bytes -= added_bytes
                if self._disk_slack_bytes < 0:
                    self._update_shard_limits()
            start_background_task(self._follow_head(name), f"load of {name}")

    async def follow_changes(self) -> None:
        """Call it after each change of the catalog."""
        state = self._peers.get_state(self._peers.member)
        if state is None or not state.can_score or self._stored_counts is None:
            return
        is_trusted = self._peers.has_current_view or not self._has_plan
        plan = self._placement.get_own_plan() if is_trusted else None
        names, self._assigned_bytes = self._changes.take_names(), None
        if plan is not None:
            self._apply_plan(plan, names)
        if self._residencies.is_due:
            served = {name: self._list_served_shards(name) for name in self._catalog.heads}
            self._residencies.update_residencies(self.replicas, served, state.shard_memory_bytes)
        for name in sorted(names):
            self._update_bank(name)

    async def update_shards(self) -> None:
        """Call it about once a second."""
        if self._stored_counts is None:
            self._stored_counts = {
                name: await (await self.open_replica(name)).count_stored_shards()
                for name in await self._open_cached_stores()
            }
            self._outdated_names.update(self._stored_counts)
        if await self._measure_disk() or len(self._catalog.heads) <= _SWEPT_BANK_COUNT:
            self._update_shard_limits()
        self._changes.add_names(self._unsettled_names - self._loading.keys())
        self._changes.add_names(self._surplus_since)
        self._changes.add_names(self._sweep.take_names(self._catalog.heads))
        await self.follow_changes()
        if (now := time.monotonic()) - self._checked_at < len(
            self.replicas
        ) // _CHECKED_BANKS_PER_SECOND:
            return
        self._checked_at = now
        for name, replica in self.replicas.items():
            if replica.has_other_versions or replica.files.damaged_digests:
                replica.unload_unused_versions()
                replica.start_repair()
                self._outdated_names.add(name)
