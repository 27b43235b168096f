"""Assigns shards to nodes. A pure function, so nodes with the same view agree without a quorum."""

from __future__ import annotations

import itertools
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace

from refbank.protocol.messages import Member, PartType
from refbank.server.cluster.peers import rank_members

Assignment = dict[Member, tuple[int, ...]]

_RESIDENT_BYTES_PER_VALUE = 5  # float32 rows and their index
_GIL_SECONDS_PER_PART = 0.001  # with TLS; all workers of a node share one interpreter lock
# Of a node's cores for searches, or of its GIL. The kernel's networking takes about as much
# again, and the failure of a part type's other replica doubles both.
_MAX_UTILIZATION = 0.2
_MIN_UTILIZATION = 0.08  # a part type that takes less of a busy node is not worth another replica
# The only replica of a shard may exceed a node's budget, which is a part of its memory.
_MAX_OVERCOMMIT = 1.6
# A node that can leave rows on its disk takes more than its budget holds as resident rows. The
# least sufficient step spreads that evenly. At the last one, codes nearly fill the budget.
_DISK_OVERCOMMITS = (1.0, 1.25, 1.5, 2.0, 2.5, 3.0, 3.5)
MAX_DISK_OVERCOMMIT = _DISK_OVERCOMMITS[-1]
_MAX_FILL = 0.9  # Whole banks do not fill a node exactly.
_LOAD_OVERCOMMIT = 1.5  # A busy bank's added replica moves idle banks' rows to the disk.
# Added replicas that are not loaded yet. Each finished load can move the others.
_MAX_PENDING_COUNT = 4


@dataclass(frozen=True)
class Host:
    member: Member
    core_count: int
    memory_bytes: int
    loaded_counts: Mapping[str, int] = field(default_factory=dict)  # shards, by part type
    reads_rows_from_disk: bool = False
    shard_limits: Mapping[str, int] = field(default_factory=dict)  # by its disk; see disk_budget.py


@dataclass(frozen=True)
class Demand:
    part_type: PartType
    row_count: int
    core_count: float  # in use for scoring
    parts_per_second: float = 0.0

    def compute_utilization(self, host: Host) -> float:
        """Return how busy `host` would be as the only replica."""
        gil_utilization = self.parts_per_second * _GIL_SECONDS_PER_PART
        return max(self.core_count / host.core_count, gil_utilization)

    @property
    def name(self) -> str:
        return self.part_type.name

    @property
    def shard_bytes(self) -> int:
        # Rounded up to a power of two, so that a growing bank seldom moves.
        row_count = min(self.part_type.capacity, 1 << max(self.row_count - 1, 0).bit_length())
        total_bytes = row_count * self.part_type.dimension * _RESIDENT_BYTES_PER_VALUE
        return total_bytes // self.part_type.shard_count + 1


class _Planner:
    def __init__(
        self, hosts: Sequence[Host], demands: Sequence[Demand], load_overcommit: float
    ) -> None:
        self._load_overcommit = load_overcommit
        self._hosts, self._demands = {host.member: host for host in hosts}, demands
        self._rankings = {d.name: rank_members(self._hosts, d.name) for d in demands}
        self._holders = {
            d.name: {h.member for h in hosts if d.name in h.loaded_counts} for d in demands
        }
        self._used_bytes: Counter[Member] = Counter()
        self.plan: dict[str, Assignment] = {demand.name: {} for demand in demands}
        # Loaded replicas keep their memory. Otherwise those of a lost node would displace them.
        self._reserved_bytes: dict[Member, dict[str, int]] = {member: {} for member in self._hosts}
        for demand in demands:
            name = demand.name
            holders = rank_members(self._holders[name], name)
            for member in holders[: demand.part_type.settings.replica_count]:
                shard_count = self._hosts[member].loaded_counts[name]
                self._reserved_bytes[member][name] = shard_count * demand.shard_bytes

    def release_reservations(self) -> None:
        for reserved_bytes in self._reserved_bytes.values():
            reserved_bytes.clear()

    def place_replica(
        self, demand: Demand, members: Sequence[Member] | None = None, overcommit: float = 1.0
    ) -> bool:
        """Add a replica of every shard on the first of `members` with room, or change nothing."""
        part_type, assignment = demand.part_type, self.plan[demand.name]
        limit = part_type.settings.max_shards_per_node or part_type.shard_count
        shard_bytes = demand.shard_bytes

        def count_free_shards(member: Member) -> int:
            free_bytes = self._hosts[member].memory_bytes * overcommit - self._used_bytes[member]
            free_bytes -= sum(
                v for k, v in self._reserved_bytes[member].items() if k != demand.name
            )
            disk_limit = self._hosts[member].shard_limits.get(demand.name, part_type.shard_count)
            disk_count = disk_limit - len(assignment.get(member, ()))
            return max(min(int(free_bytes // shard_bytes), disk_count), 0)

        remaining = list(range(part_type.shard_count))
        additions: Assignment = {}
        members = self._rankings[demand.name] if members is None else members
        sufficient = (
            member
            for member in members
            if member not in assignment and min(limit, count_free_shards(member)) >= len(remaining)
        )
        candidates = list(itertools.islice(sufficient, 1)) or sorted(
            members,
            key=lambda member: (
                len(assignment.get(member, ())),
                count_free_shards(member) < min(limit, part_type.shard_count),
            ),
        )
        for member in candidates:
            absent = [shard for shard in remaining if shard not in assignment.get(member, ())]
            if shards := tuple(absent[: min(limit, count_free_shards(member))]):
                additions[member] = shards
                remaining = [shard for shard in remaining if shard not in shards]
        if remaining and limit < part_type.shard_count and len(additions) == len(self._hosts):
            # Too few nodes for `max_shards_per_node`: availability comes first.
            for shard in list(remaining):
                for member in sorted(candidates, key=lambda member: len(additions[member])):
                    fits = count_free_shards(member) > len(additions[member])
                    if fits and shard not in assignment.get(member, ()):
                        additions[member] += (shard,)
                        remaining.remove(shard)
                        break
        if remaining:
            return False
        for member, shards in additions.items():
            assignment[member] = tuple(sorted(assignment.get(member, ()) + shards))
            self._used_bytes[member] += len(shards) * shard_bytes
            self._reserved_bytes[member].pop(demand.name, None)
        return True

    def keep_replica(self, demand: Demand, overcommit: float) -> bool:
        """Add a replica where it is loaded, or change nothing."""
        holders = [m for m in self._rankings[demand.name] if m in self._holders[demand.name]]
        return self.place_replica(demand, holders, overcommit)

    def _count_replicas(self, demand: Demand) -> float:
        return max(sum(map(len, self.plan[demand.name].values())), 1) / demand.part_type.shard_count

    def _compute_share(self, demand: Demand, member: Member) -> float:
        """Return how much of `member` one of the planned replicas takes."""
        return demand.compute_utilization(self._hosts[member]) / self._count_replicas(demand)

    def _compute_utilizations(self) -> dict[Member, float]:
        utilizations = dict.fromkeys(self._hosts, 0.0)
        for demand in self._demands:
            for member, shards in self.plan[demand.name].items():
                fraction = len(shards) / demand.part_type.shard_count
                utilizations[member] += fraction * self._compute_share(demand, member)
        return utilizations

    def _keep_loaded_replicas(self, demand: Demand) -> None:
        """Without this, the loss of one node changes every later choice, and moves many banks."""
        for member in self._rankings[demand.name]:
            if (
                self._hosts[member].loaded_counts.get(demand.name) == demand.part_type.shard_count
                and self._compute_share(demand, member) > _MIN_UTILIZATION
            ):
                self.place_replica(demand, [member], self._load_overcommit)

    def add_replicas_for_load(self) -> None:
        """While a node is too busy, replicate the part type that takes the most of it."""
        demands = [demand for demand in self._demands if demand.core_count]
        for demand in demands:
            self._keep_loaded_replicas(demand)
        utilizations = self._compute_utilizations()
        pending_count, any_member = 0, min(self._hosts, key=lambda member: member.node_id)
        while demands:
            demand = max(demands, key=lambda demand: self._compute_share(demand, any_member))
            previous = set(self.plan[demand.name])
            if self._add_replica_if_busy(demand, utilizations, pending_count < _MAX_PENDING_COUNT):
                pending_count += (
                    not self.plan[demand.name].keys() - previous <= self._holders[demand.name]
                )
                utilizations = self._compute_utilizations()
            else:
                demands.remove(demand)

    def _add_replica_if_busy(
        self, demand: Demand, utilizations: Mapping[Member, float], may_load: bool
    ) -> bool:
        assignment = self.plan[demand.name]
        relieved = [m for m in assignment if self._compute_share(demand, m) > _MIN_UTILIZATION]
        highest = max((utilizations[member] for member in relieved), default=0.0)
        if highest <= _MAX_UTILIZATION:
            return False
        replica_count = self._count_replicas(demand) + 1
        expected = {
            m: utilizations[m] + demand.compute_utilization(self._hosts[m]) / replica_count
            for m in self._rankings[demand.name]
        }
        holders = self._holders[demand.name]
        members = sorted(
            (m for m in expected if m in holders or (may_load and expected[m] < highest)),
            key=lambda member: (member not in holders, max(expected[member], _MAX_UTILIZATION)),
        )
        return self.place_replica(demand, members, self._load_overcommit)


def _select_overcommit(hosts: Sequence[Host], demands: Sequence[Demand], node_count: int) -> float:
    """Return the least one with which `node_count` nodes like `hosts` hold all replicas."""
    capacity_bytes = _MAX_FILL * node_count * sum(host.memory_bytes for host in hosts) / len(hosts)
    needed_bytes = sum(
        d.shard_bytes
        * d.part_type.shard_count
        * min(d.part_type.settings.replica_count, node_count)
        for d in demands
    )
    sufficient = (step for step in _DISK_OVERCOMMITS if step * capacity_bytes >= needed_bytes)
    return next(sufficient, MAX_DISK_OVERCOMMIT)


def plan_placement(
    hosts: Sequence[Host], demands: Sequence[Demand], node_count: int = 0
) -> Mapping[str, Assignment]:
    """Place the configured replicas by rendezvous hashing, then more wherever a node is busy.

    The shards of one replica share a node if they fit, because a query then crosses the network
    once. Load only adds replicas: moving a bank costs gigabytes, just when the nodes are busiest.
    `node_count` is the number of scoring nodes, including those that are down.
    """
    if not hosts:
        return {demand.name: {} for demand in demands}
    # If the full banks fit, they get their room from the start, and never move as they grow.
    full_demands = [replace(demand, row_count=demand.part_type.capacity) for demand in demands]
    full_bytes = [demand.shard_bytes * demand.part_type.shard_count for demand in full_demands]
    memory_bytes = [host.memory_bytes for host in hosts]
    if 2 * sum(full_bytes) <= sum(memory_bytes) and max(full_bytes, default=0) <= max(memory_bytes):
        demands = full_demands
    overcommit, limit, lacks_nodes = 1.0, 1.0, False
    if all(host.reads_rows_from_disk for host in hosts):  # Those of release 0.3.0 must agree.
        overcommit, limit = _select_overcommit(hosts, demands, len(hosts)), MAX_DISK_OVERCOMMIT
        # The room that a node's loss adds on the others must not attract their replicas.
        lacks_nodes = overcommit > _select_overcommit(hosts, demands, max(node_count, len(hosts)))
    planner = _Planner(hosts, demands, min(max(_LOAD_OVERCOMMIT, overcommit), limit))
    requests = [
        (index, demand)
        for demand in demands
        for index in range(min(demand.part_type.settings.replica_count, len(hosts)))
    ]
    for index, demand in sorted(requests, key=lambda request: request[0]):
        if lacks_nodes and planner.keep_replica(demand, overcommit):
            continue
        if planner.place_replica(demand, overcommit=overcommit):
            continue
        planner.release_reservations()
        if not planner.place_replica(demand, overcommit=limit) and index == 0:
            planner.place_replica(demand, overcommit=_MAX_OVERCOMMIT * limit)
    planner.add_replicas_for_load()
    return planner.plan
