"""Keeps one pool's placement current at a cost that follows the change.

A plan is a function of all hosts and all part types. A small one is computed whenever those change.
A large one is computed on another thread, and at a bounded rate, except for a bank that has
suddenly become busy. Meanwhile a new part type is placed by itself beside the others.
See journal/many-part-types.md.
"""

from __future__ import annotations

import asyncio
import time
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import replace

from refbank.protocol.messages import Member
from refbank.server.cluster.catalog import Catalog
from refbank.server.concurrency import Signal, SingleFlight
from refbank.server.mappings import apply_item_changes
from refbank.server.scoring.node_loads import SATURATED_UTILIZATION
from refbank.server.scoring.planning import (
    Assignment,
    Demand,
    Host,
    place_bank,
    plan_with_sizes,
)

CENTRAL_POOL = ""  # the sites that have storage nodes; each other site is a pool of its own
MAX_INLINE_DEMAND_COUNT = 64  # A plan of this many takes a few milliseconds.
_PAUSE_RATIO = 30  # of the pause after a large plan to its CPU time
_MAX_PAUSE_SECONDS = 8.0  # Nodes must agree before one of them stops serving a surplus shard.
_NEGLIGIBLE_MEMORY_SHARE = 0.01  # of a host; a bank below it stays in place when it grows


def _needs_other_plan(old: Demand | None, new: Demand | None) -> bool:
    if old is None or new is None:
        return old is not new
    has_grown = (old.shard_bytes, old.tight_row_count) != (new.shard_bytes, new.tight_row_count)
    return has_grown or old != replace(new, row_count=old.row_count)


def _count_bytes(demand: Demand, assignment: Assignment) -> Counter[Member]:
    return Counter({m: len(shards) * demand.shard_bytes for m, shards in assignment.items()})


def _compute_plan(
    hosts: Sequence[Host], demands: Mapping[str, Demand]
) -> tuple[dict[str, Assignment], Counter[Member]]:
    """Also return the bytes that it assigns to each node."""
    plan, used_bytes = plan_with_sizes(hosts, [demands[name] for name in sorted(demands)])
    return dict(plan), used_bytes


class PoolPlan:
    def __init__(self, pool: str, catalog: Catalog, surge_planned: Signal) -> None:
        self._pool, self._catalog, self._changes = pool, catalog, catalog.watch_part_types()
        # Both mappings are replaced when they change.
        self.assignments: dict[str, Assignment] = {}
        self._demands: dict[str, Demand] = {}
        self._used_bytes = Counter[Member]()
        self._hosts: Sequence[Host] = ()  # as of the last update
        self._planned_inputs: tuple[Sequence[Host], object] | None = None
        self._tasks, self._next_plan_at = SingleFlight(), 0.0
        self._has_surge, self._surge_planned = False, surge_planned  # since the last plan's start

    @property
    def has_current_hosts(self) -> bool:
        """False while a node has joined or left since the plan, or there is no plan yet."""
        planned = self._planned_inputs
        return planned is not None and [h.member for h in planned[0]] == [
            host.member for host in self._hosts
        ]

    def _create_demand(self, name: str) -> Demand | None:
        catalog, pool = self._catalog, self._pool
        part_type, head = catalog.part_types.get(name), catalog.heads.get(name)
        if part_type is None or part_type.is_retired:
            return None
        if pool != CENTRAL_POOL and pool not in part_type.settings.sites:
            return None
        core_count, rate = (
            t.get(name, {}).get(pool, 0.0) for t in (catalog.demands, catalog.rates)
        )
        return Demand(
            part_type,
            head.row_count if head else 0,
            core_count,
            rate,
            catalog.count_served_banks(name),
        )

    def _place_changed_banks(self, names: Sequence[str]) -> None:
        """Add those of `names` that the plan lacks, and remove those that have left the pool."""
        changes: dict[str, Assignment | None] = {}
        for name in names:
            if (demand := self._demands.get(name)) is None:
                changes[name] = None
            elif name not in self.assignments:
                changes[name] = assignment = place_bank(self._hosts, demand, self._used_bytes)
                self._used_bytes += _count_bytes(demand, assignment)
        self.assignments = apply_item_changes(self.assignments, changes)

    async def _plan_in_background(self) -> None:
        inputs = self._hosts, self._demands
        had_surge, self._has_surge = self._has_surge, False

        def compute_timed_plan() -> tuple[dict[str, Assignment], Counter[Member], float]:
            started_at = time.thread_time()
            return *_compute_plan(*inputs), time.thread_time() - started_at

        plan, used_bytes, seconds = await asyncio.to_thread(compute_timed_plan)
        self.assignments, self._used_bytes, self._planned_inputs = plan, used_bytes, inputs
        self._place_changed_banks(sorted(plan.keys() ^ self._demands.keys()))
        self._next_plan_at = time.monotonic() + min(_PAUSE_RATIO * seconds, _MAX_PAUSE_SECONDS)
        if had_surge or self._has_surge:
            self._surge_planned.notify()

    def _is_surge(self, demand: Demand | None) -> bool:
        """Return whether `demand` has risen, and saturates the bank's planned replicas."""
        if demand is None or (previous := self._demands.get(demand.name)) is None:
            return False
        if demand.core_count <= previous.core_count:
            return False
        assignment = self.assignments.get(demand.name, {})
        replica_count = sum(map(len, assignment.values())) / demand.part_type.shard_count
        return any(
            demand.compute_utilization(host) > SATURATED_UTILIZATION * replica_count
            for host in self._hosts
            if host.member in assignment
        )

    def update_plan(self, hosts: Sequence[Host]) -> None:
        demands = {name: self._create_demand(name) for name in sorted(self._changes.take_names())}
        changes = {n: d for n, d in demands.items() if _needs_other_plan(self._demands.get(n), d)}
        self._has_surge |= any(map(self._is_surge, changes.values()))
        self._hosts, self._demands = hosts, apply_item_changes(self._demands, changes)
        inputs = hosts, self._demands
        if inputs == self._planned_inputs:
            return
        if len(self._demands) <= MAX_INLINE_DEMAND_COUNT:
            self.assignments, self._used_bytes = _compute_plan(*inputs)
            self._planned_inputs = inputs
            return
        if self._planned_inputs is not None and len(changes) <= MAX_INLINE_DEMAND_COUNT:
            self._place_changed_banks(list(changes))
        if self._has_surge or not self.has_current_hosts or time.monotonic() >= self._next_plan_at:
            self._tasks.start_task("planning the placement", self._plan_in_background)

    def find_assignment(
        self, name: str, row_count: int | None, hosts: Sequence[Host]
    ) -> Assignment:
        """Return where the bank belongs once it has `row_count` rows, if only `hosts` remain."""
        if (current := self._demands.get(name)) is None:
            return {}
        demand = current if row_count is None else replace(current, row_count=row_count)
        assignment, is_changed = self.assignments.get(name), _needs_other_plan(current, demand)
        if len(self._demands) <= MAX_INLINE_DEMAND_COUNT:
            if is_changed or hosts != self._hosts:
                return _compute_plan(hosts, self._demands | {name: demand})[0][name]
            return assignment or {}
        least_bytes = min((host.memory_bytes for host in hosts), default=0)
        is_changed &= demand.bank_bytes > _NEGLIGIBLE_MEMORY_SHARE * least_bytes
        if assignment and not is_changed and assignment.keys() <= {h.member for h in hosts}:
            return assignment
        return place_bank(hosts, demand, self._used_bytes - _count_bytes(current, assignment or {}))
