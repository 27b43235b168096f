"""Assigns shards to nodes. A pure function, so nodes with the same view agree without a quorum."""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

from refbank.protocol.messages import Member, PartType
from refbank.server.cluster.peers import rank_members

Assignment = dict[Member, tuple[int, ...]]

_RESIDENT_BYTES_PER_VALUE = 5  # float32 rows and their index
# One part type takes at most this share of a replica's cores, also after losing one replica.
_REPLICA_UTILIZATION = 0.3
# The only replica of a shard may exceed a node's budget, by default half of its memory.
_MAX_OVERCOMMIT = 1.6


@dataclass(frozen=True)
class Host:
    member: Member
    core_count: int
    memory_bytes: int


@dataclass(frozen=True)
class Demand:
    part_type: PartType
    row_count: int
    core_count: float  # in use for scoring

    @property
    def shard_bytes(self) -> int:
        # Rounded up to a power of two, so that a growing bank seldom moves.
        row_count = min(self.part_type.capacity, 1 << max(self.row_count - 1, 0).bit_length())
        total_bytes = row_count * self.part_type.dimension * _RESIDENT_BYTES_PER_VALUE
        return total_bytes // self.part_type.shard_count + 1


def _count_replicas(demand: Demand, hosts: Sequence[Host]) -> int:
    mean_core_count = sum(host.core_count for host in hosts) / len(hosts)
    needed = math.ceil(demand.core_count / (_REPLICA_UTILIZATION * mean_core_count)) + 1
    return min(max(needed, demand.part_type.settings.replica_count), len(hosts))


def plan_placement(hosts: Sequence[Host], demands: Sequence[Demand]) -> Mapping[str, Assignment]:
    """Place replicas by rendezvous hashing with bounded memory and load.

    The shards of one replica share a node if they fit, because a query then crosses the network
    once. Every part type gets two replicas before any gets more; the busiest gets more first.
    """
    plan: dict[str, Assignment] = {demand.part_type.name: {} for demand in demands}
    if not hosts:
        return plan
    # If the full banks fit, they get their room from the start, and never move as they grow.
    full_demands = [replace(demand, row_count=demand.part_type.capacity) for demand in demands]
    full_bytes = [demand.shard_bytes * demand.part_type.shard_count for demand in full_demands]
    memory_bytes = [host.memory_bytes for host in hosts]
    if 2 * sum(full_bytes) <= sum(memory_bytes) and max(full_bytes, default=0) <= max(memory_bytes):
        demands = full_demands
    by_member = {host.member: host for host in hosts}
    used_bytes: Counter[Member] = Counter()
    used_cores = dict.fromkeys(by_member, 0.0)
    mean_utilization = sum(d.core_count for d in demands) / sum(h.core_count for h in hosts)
    max_utilization = max(1.25 * mean_utilization, _REPLICA_UTILIZATION)

    def place_replica(demand: Demand, replica_count: int, overcommit: float) -> bool:
        part_type, assignment = demand.part_type, plan[demand.part_type.name]
        cores = demand.core_count / replica_count
        limit = part_type.settings.max_shards_per_node or part_type.shard_count

        def count_free_shards(member: Member) -> int:
            free_bytes = by_member[member].memory_bytes * overcommit - used_bytes[member]
            return max(int(free_bytes // demand.shard_bytes), 0)

        remaining = list(range(part_type.shard_count))
        additions: Assignment = {}
        candidates = sorted(
            rank_members(by_member, part_type.name),
            key=lambda member: (
                len(assignment.get(member, ())),
                count_free_shards(member) < min(limit, part_type.shard_count),
                max((used_cores[member] + cores) / by_member[member].core_count, max_utilization),
            ),
        )
        for member in candidates:
            absent = [shard for shard in remaining if shard not in assignment.get(member, ())]
            if shards := tuple(absent[: min(limit, count_free_shards(member))]):
                additions[member] = shards
                remaining = [shard for shard in remaining if shard not in shards]
        if remaining and limit < part_type.shard_count and len(additions) == len(hosts):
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
            used_bytes[member] += len(shards) * demand.shard_bytes
            used_cores[member] += cores * len(shards) / part_type.shard_count
        return True

    requests = [
        (min(index, 2), -demand.core_count / (index + 1), demand.part_type.name, count, demand)
        for demand in demands
        for count in [_count_replicas(demand, hosts)]
        for index in range(count)
    ]
    for round_index, _, _, count, demand in sorted(requests, key=lambda request: request[:3]):
        if not place_replica(demand, count, 1.0) and round_index == 0:
            place_replica(demand, count, _MAX_OVERCOMMIT)
    return plan
