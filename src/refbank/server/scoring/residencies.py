"""Keeps the rows of a node's busiest banks in memory, and those of the others on its disk."""

from __future__ import annotations

import logging
import time
from collections.abc import Collection, Mapping

from refbank.errors import UnavailableError
from refbank.replication.residency import (
    RANKS,
    BankMemory,
    compute_usable_bytes,
    estimate_row_bytes,
    plan_residencies,
)
from refbank.search import Residency
from refbank.server.cluster.catalog import Catalog
from refbank.server.concurrency import SingleFlight
from refbank.server.scoring.replica import BankReplica
from refbank.system.memory import read_available_memory_bytes, read_total_memory_bytes

_DEMAND_HALF_LIFE_SECONDS = 120.0
_PLAN_INTERVAL_SECONDS = 1.0
_MAX_PROMPT_BANK_COUNT, _BANKS_PER_SECOND = 64, 200

logger = logging.getLogger(__name__)


class ResidencyManager:
    def __init__(self, catalog: Catalog) -> None:
        self._catalog, self._changes = catalog, SingleFlight()
        self.plan: dict[str, Residency] = {}
        self._demands: dict[str, float] = {}
        self._has_changes = False
        self._planned_at = time.monotonic()

    @property
    def is_due(self) -> bool:
        """A plan visits every bank, so a node with many plans less often, unless memory moves."""
        if len(self.plan) <= _MAX_PROMPT_BANK_COUNT:
            return True
        seconds = 0.0 if self._has_changes else len(self.plan) / _BANKS_PER_SECOND
        return time.monotonic() - self._planned_at >= max(seconds, _PLAN_INTERVAL_SECONDS)

    def _measure_bank(
        self, name: str, shards: Collection[int], replica: BankReplica | None
    ) -> BankMemory:
        """Shards that are not loaded yet are estimated."""
        part_type, head = self._catalog.part_types[name], self._catalog.heads[name]
        loaded = replica.current.shards if replica and replica.current else {}
        row_count = head.row_count / part_type.shard_count
        byte_counts = {
            residency: sum(
                loaded[shard].byte_counts[residency]
                if shard in loaded
                else row_count * estimate_row_bytes(residency, part_type.dimension)
                for shard in shards
            )
            for residency in RANKS
        }
        for shard in replica.list_unshared_shards() if replica else ():
            if all(shard is not other for other in loaded.values()):  # Only `stable` has its base.
                byte_counts = {r: count + shard.byte_counts[r] for r, count in byte_counts.items()}
        return BankMemory(byte_counts, self.plan.get(name, "codes"), self._demands.get(name, 0.0))

    def update_residencies(
        self,
        replicas: Mapping[str, BankReplica],
        served_shards: Mapping[str, Collection[int]],
        budget_bytes: int,
    ) -> None:
        """Plan for the shards that this node serves or is about to, and start one change."""
        names = [name for name, shards in served_shards.items() if shards]
        elapsed_seconds = time.monotonic() - self._planned_at
        if elapsed_seconds < _PLAN_INTERVAL_SECONDS and self.plan.keys() == set(names):
            return
        self._planned_at, decay = (
            time.monotonic(),
            0.5 ** (elapsed_seconds / _DEMAND_HALF_LIFE_SECONDS),
        )
        self._demands = {name: decay * self._demands.get(name, 0.0) for name in replicas}
        for name, replica in replicas.items():
            self._demands[name] += replica.selection_count
            replica.selection_count = 0
        usable_bytes = compute_usable_bytes(
            sum(replica.count_bytes() for replica in replicas.values()),
            read_available_memory_bytes(),
            read_total_memory_bytes(),
        )
        banks = [self._measure_bank(n, served_shards[n], replicas.get(n)) for n in names]
        residencies = plan_residencies(banks, min(budget_bytes, usable_bytes))
        self.plan = dict(zip(names, residencies, strict=True))
        changes = []
        for name in self.plan.keys() & replicas.keys():
            replica = replicas[name]
            replica.planned_residency = residency = self.plan[name]
            shards = [shard for _, shard in replica.list_served_shards()]
            if steps := {RANKS[residency] - RANKS[s.index.residency] for s in shards} - {0}:
                changes.append((min(steps) > 0, -self._demands[name], name))
        self._has_changes = bool(changes)
        if changes:
            ordered = [replicas[name] for *_, name in sorted(changes)]
            self._changes.start_task("changing a residency", lambda: _change_first(ordered))


async def _change_first(replicas: list[BankReplica]) -> None:
    """Those that free memory come first. One bank's failure does not hold up the others."""
    for replica in replicas:
        try:
            if await replica.change_residency(replica.planned_residency):
                return
        except UnavailableError as error:
            logger.warning("the rows of part_type=%r stay on disk: %s", replica.archive.name, error)
