"""Assigns shards to nodes. A pure function, so nodes with the same view agree without a quorum."""

from __future__ import annotations

import functools
import heapq
import itertools
import math
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from typing import TypeVar

from refbank.protocol.limits import MAX_PART_TYPE_COUNT
from refbank.protocol.messages import Member
from refbank.server.cluster.peers import rank_members
from refbank.server.scoring.node_loads import (
    MAX_UTILIZATION,
    MIN_UTILIZATION,
    SATURATED_UTILIZATION,
    NodeLoads,
)
from refbank.server.scoring.plan_inputs import Demand as Demand
from refbank.server.scoring.plan_inputs import Host as Host

T = TypeVar("T")
Assignment = dict[Member, tuple[int, ...]]

# The only replica of a shard may exceed a node's budget, which is a part of its memory.
_MAX_OVERCOMMIT = 1.6
# A node that can leave rows on its disk takes more than its budget holds as resident rows. The
# least sufficient step spreads that evenly. At the last one, codes nearly fill the budget.
_DISK_OVERCOMMITS = (1.0, 1.25, 1.5, 2.0, 2.5, 3.0, 3.5)
MAX_DISK_OVERCOMMIT = _DISK_OVERCOMMITS[-1]
_LOAD_OVERCOMMIT = 1.5  # A busy bank's added replica moves idle banks' rows to the disk.
_DISPLACEMENT_RATIO = 3.0  # of that replica's share of the node to theirs
# Of a moved bank's destination, after the move, to its source before it: in memory, or in load.
_MAX_MOVE_RATIO = 0.9
_MAX_LOAD_SLOWDOWN = 1.1  # of a node's largest pending load, by banks that leave saturated nodes
_SMALL_BANK_SHARE = 0.01  # of the bytes on its node
# Unfinished loads, beyond which no replica is moved. Replicas pass a bank on to each other, so for
# those that are added for load, it is the number of banks.
_MAX_PENDING_COUNT = 4
_HOSTS_PER_PENDING_LOAD = 8  # A large cluster adds or moves more replicas for load at once.
_BLOCK_ITEM_COUNT, _PAUSE_SECONDS = 16, 1e-5


def _iterate_with_pauses(items: Iterable[T]) -> Iterator[T]:
    """On a background thread, release the GIL often. A live part needs it several times, and would
    wait 5 ms for each."""
    is_background = threading.current_thread() is not threading.main_thread()
    for index, item in enumerate(items, 1):
        if is_background and index % _BLOCK_ITEM_COUNT == 0:
            time.sleep(_PAUSE_SECONDS)
        yield item


@functools.lru_cache(maxsize=4)
def _get_ranker(members: tuple[Member, ...]) -> Callable[[str], list[Member]]:
    """Return `rank_members` of a part type's name. Its results outlast a plan, and are shared."""
    return functools.lru_cache(MAX_PART_TYPE_COUNT)(functools.partial(rank_members, members))


class _Planner:
    def __init__(
        self, hosts: Sequence[Host], demands: Sequence[Demand], used_bytes: Mapping[Member, int]
    ) -> None:
        self._hosts, self._demands = {host.member: host for host in hosts}, demands
        self._rank_hosts = _get_ranker(tuple(self._hosts))
        self._busy_demands = [demand for demand in demands if demand.is_busy]
        self._holders = self._list_holders()
        self._loads = NodeLoads(self._hosts, self._busy_demands, self._holders)
        self._max_pending_count = max(_MAX_PENDING_COUNT, len(hosts) // _HOSTS_PER_PENDING_LOAD)
        self._used_bytes: Counter[Member] = Counter(used_bytes)
        self.plan: dict[str, Assignment] = {demand.name: {} for demand in demands}
        self._kept = self._select_kept_holders()
        # Loaded replicas keep their memory. Otherwise those of a lost node would displace them.
        self._reserved_bytes: dict[Member, dict[str, int]] = {member: {} for member in self._hosts}
        for demand in _iterate_with_pauses(demands):
            name, replica_count = demand.name, demand.part_type.settings.replica_count
            is_complete = len(self._kept[name]) >= replica_count
            for member in self._kept[name] if is_complete else self._holders[name][:replica_count]:
                shard_count = self._hosts[member].loaded_counts[name]
                self._reserved_bytes[member][name] = shard_count * demand.shard_bytes
        self._reserved_totals = Counter(
            {m: sum(r.values()) for m, r in self._reserved_bytes.items()}
        )

    def _list_holders(self) -> dict[str, list[Member]]:
        """Return the nodes that have shards of each bank, by rank."""
        holders: dict[str, list[Member]] = {demand.name: [] for demand in self._demands}
        for member, host in self._hosts.items():
            for name in holders.keys() & host.loaded_counts.keys():
                holders[name].append(member)
        return {name: rank_members(holders[name], name) for name in _iterate_with_pauses(holders)}

    def _accepts_whole_bank(self, member: Member, demand: Demand) -> bool:
        shard_count = demand.part_type.shard_count
        limit = demand.part_type.settings.max_shards_per_node or shard_count
        return min(limit, self._hosts[member].shard_limits.get(demand.name, limit)) >= shard_count

    def _is_worth_another_replica(self, demand: Demand, replica_count: int) -> bool:
        utilization = demand.compute_utilization(self._loads.smallest_host)
        return utilization > self._loads.min_kept_share * replica_count

    def _select_kept_holders(self) -> dict[str, list[Member]]:
        """Return the nodes that keep each whole bank.

        Overloaded nodes drop surplus replicas, and otherwise the fullest ones.
        """
        held_bytes = Counter[Member]()
        for demand in _iterate_with_pauses(self._demands):
            for member in self._holders[demand.name]:
                shard_count = self._hosts[member].loaded_counts[demand.name]
                held_bytes[member] += shard_count * demand.shard_bytes

        def rate_holder(demand: Demand, member: Member) -> tuple[bool, float, float]:
            fill = held_bytes[member] / self._hosts[member].memory_bytes
            return *self._loads.rate_holder(demand, member), fill

        kept = {}
        for demand in _iterate_with_pauses(self._demands):
            kept[demand.name] = holders = [
                member
                for member in self._holders[demand.name]
                if self._hosts[member].loaded_counts[demand.name] == demand.part_type.shard_count
                and self._accepts_whole_bank(member, demand)
            ]
            while len(holders) > demand.part_type.settings.replica_count:
                if self._is_worth_another_replica(demand, len(holders) - 1):
                    break
                dropping = max(reversed(holders), key=functools.partial(rate_holder, demand))
                holders.remove(dropping)
                held_bytes[dropping] -= demand.bank_bytes
                self._loads.add_replica(demand, dropping, -1.0)
        return kept

    def _count_free_shards(self, demand: Demand, overcommit: float, member: Member) -> int:
        host, name = self._hosts[member], demand.name
        if overcommit >= MAX_DISK_OVERCOMMIT:
            overcommit *= demand.copy_factor
        free_bytes = host.memory_bytes * overcommit - self._used_bytes[member]
        free_bytes -= self._reserved_totals[member] - self._reserved_bytes[member].get(name, 0)
        disk_limit = host.shard_limits.get(name, demand.part_type.shard_count)
        disk_count = disk_limit - len(self.plan[name].get(member, ()))
        return max(min(int(free_bytes // demand.shard_bytes), disk_count), 0)

    def _place_replica(self, demand: Demand, members: Sequence[Member], overcommit: float) -> bool:
        """Add a replica of every shard on the first of `members` with room, or change nothing."""
        part_type, assignment = demand.part_type, self.plan[demand.name]
        limit = part_type.settings.max_shards_per_node or part_type.shard_count
        count_free_shards = functools.partial(self._count_free_shards, demand, overcommit)
        remaining = list(range(part_type.shard_count))
        additions: Assignment = {}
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
        # The last nodes may already hold all remaining shards, and then swap with earlier ones.
        for member in candidates if remaining else ():
            room_count, held = min(limit, count_free_shards(member)), assignment.get(member, ())
            for other in [m for m in additions if m != member]:
                taken = [shard for shard in additions[other] if shard not in held]
                given = [shard for shard in remaining if shard not in assignment.get(other, ())]
                if count := min(
                    room_count - len(additions.get(member, ())), len(taken), len(given)
                ):
                    additions[member] = (*additions.get(member, ()), *taken[:count])
                    additions[other] = (*set(additions[other]) - set(taken[:count]), *given[:count])
                    remaining = [shard for shard in remaining if shard not in given[:count]]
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
            self._used_bytes[member] += len(shards) * demand.shard_bytes
            self._reserved_totals[member] -= self._reserved_bytes[member].pop(demand.name, 0)
            if demand.is_busy and demand.name not in self._hosts[member].loaded_counts:
                self._loads.add_replica(demand, member, len(shards) / part_type.shard_count)
        return True

    def _select_whole_hosts(self, demand: Demand, members: Iterable[Member]) -> Iterator[Member]:
        return (
            m
            for m in members
            if self._accepts_whole_bank(m, demand)
            and demand.bank_bytes <= self._hosts[m].memory_bytes
        )

    def _list_candidates(self, demand: Demand) -> list[Member]:
        return self._loads.sort_candidates(demand, self._rank_hosts(demand.name))

    def _place_within_budget(self, demand: Demand) -> bool:
        """Add a whole replica on the first node with room. It seldom looks at more than three."""
        return any(
            self._compute_fill(member, demand.bank_bytes) <= 1
            and self._count_free_shards(demand, 1.0, member) >= demand.part_type.shard_count
            and self._place_replica(demand, [member], 1.0)
            for member in self._select_whole_hosts(demand, self._list_candidates(demand))
        )

    def _place_with_least_overcommit(
        self, demand: Demand, members: Sequence[Member], max_overcommit: float
    ) -> bool:
        """Leaving rows on a disk is better than splitting a bank that one node could hold."""
        overcommits = [step for step in _DISK_OVERCOMMITS if step <= max_overcommit]
        candidates = self._select_whole_hosts(demand, members)
        for step, member in itertools.product(overcommits, candidates):
            if self._count_free_shards(demand, step, member) >= demand.part_type.shard_count:
                return self._place_replica(demand, [member], step)
        return any(self._place_replica(demand, members, step) for step in overcommits)

    def _keep_replica(self, demand: Demand) -> bool:
        """Add a replica where it is loaded, or change nothing."""
        members = [m for m in self._kept[demand.name] if m not in self.plan[demand.name]]
        return any(self._place_replica(demand, [m], MAX_DISK_OVERCOMMIT) for m in members)

    def place_configured_replicas(self) -> None:
        """Every part type gets one replica before any gets two."""
        requests = [
            (index, demand)
            for demand in self._demands
            for index in range(min(demand.part_type.settings.replica_count, len(self._hosts)))
        ]
        for index, demand in _iterate_with_pauses(sorted(requests, key=lambda request: request[0])):
            if self._keep_replica(demand) or self._place_within_budget(demand):
                continue
            members, limit = self._rank_hosts(demand.name), MAX_DISK_OVERCOMMIT
            if any(self._select_whole_hosts(demand, members)):
                # Beyond the budgets, the emptiest node takes it, and not the first.
                members = sorted(
                    members,
                    key=lambda m: max(self._compute_fill(m, demand.bank_bytes), 1),
                )
            if self._place_with_least_overcommit(demand, members, limit):
                continue
            for reserved_bytes in self._reserved_bytes.values():
                reserved_bytes.clear()
            self._reserved_totals.clear()
            if not self._place_replica(demand, members, limit) and index == 0:
                self._place_replica(demand, members, _MAX_OVERCOMMIT * limit)

    def count_unplaced_banks(self) -> int:
        return sum(not assignment for assignment in self.plan.values())

    def get_used_bytes(self) -> Counter[Member]:
        return +self._used_bytes

    def _list_pending_loads(self) -> list[tuple[str, Member]]:
        return [
            (name, host.member)
            for name in (demand.name for demand in self._demands if self._kept[demand.name])
            for host in map(self._hosts.__getitem__, self.plan[name])
            if name in host.loading_names or name not in host.loaded_counts
        ]

    def _count_replicas(self, demand: Demand) -> float:
        return max(sum(map(len, self.plan[demand.name].values())), 1) / demand.part_type.shard_count

    def _compute_share(self, demand: Demand, member: Member) -> float:
        """Return how much of `member` one of the planned replicas takes."""
        return demand.compute_utilization(self._hosts[member]) / self._count_replicas(demand)

    def _compute_utilizations(self) -> dict[Member, float]:
        utilizations = dict.fromkeys(self._hosts, 0.0)
        for demand in _iterate_with_pauses(self._busy_demands):
            for member, shards in self.plan[demand.name].items():
                fraction = len(shards) / demand.part_type.shard_count
                utilizations[member] += fraction * self._compute_share(demand, member)
        return utilizations

    def _get_max_load_fill(self) -> float:
        mean_fill = self._used_bytes.total() / sum(h.memory_bytes for h in self._hosts.values())
        return _LOAD_OVERCOMMIT * max(mean_fill, 1.0)

    def _keeps_busy_rows(self, demand: Demand, member: Member, share: float) -> bool:
        """Return whether a replica on `member` would move only far less busy rows to its disk."""
        memory_bytes = self._hosts[member].memory_bytes
        busy_bytes = demand.bank_bytes if demand.bank_bytes <= memory_bytes else demand.shard_bytes
        if self._compute_fill(member, busy_bytes) <= 1:
            return True
        share = 0.0 if self._loads.is_overloaded else share  # Rows on a disk would cost capacity.
        limit = max(share, MIN_UTILIZATION) / _DISPLACEMENT_RATIO
        for other in self._busy_demands:
            shards = self.plan[other.name].get(member, ())
            if shards and self._compute_share(other, member) > limit:
                busy_bytes += len(shards) * other.shard_bytes
        return busy_bytes <= memory_bytes

    def add_replicas_for_load(self) -> None:
        """While a node is too busy, replicate the part type that takes the most of it.

        A part type gets all of its replicas at once, and waits for no other if it saturates them.
        """
        demands = [demand for demand in self._demands if demand.core_count]
        for demand in demands:
            while self._is_worth_another_replica(demand, len(self.plan[demand.name])):
                if not self._keep_replica(demand):
                    break
        utilizations = self._compute_utilizations()
        pending_counts = Counter(name for name, _ in self._list_pending_loads())
        any_member = min(self._hosts, key=lambda member: member.node_id)
        queue = [(-self._compute_share(d, any_member), index) for index, d in enumerate(demands)]
        heapq.heapify(queue)
        while queue:
            negated_share, index = heapq.heappop(queue)
            demand = demands[index]
            previous = set(self.plan[demand.name])
            may_load = (
                demand.name in pending_counts
                or len(pending_counts) < self._max_pending_count
                or -negated_share > SATURATED_UTILIZATION
            )
            may_older_load = pending_counts.total() < self._max_pending_count
            if self._add_replica_if_busy(demand, utilizations, may_load, may_older_load):
                added = self.plan[demand.name].keys() - previous
                if any(demand.name not in self._hosts[m].loaded_counts for m in added):
                    pending_counts[demand.name] += 1
                utilizations = self._compute_utilizations()
                heapq.heappush(queue, (-self._compute_share(demand, any_member), index))

    def _add_replica_if_busy(
        self,
        demand: Demand,
        utilizations: Mapping[Member, float],
        may_load: bool,
        may_older_load: bool,
    ) -> bool:
        """Nodes of release 0.6.0 come last, since their own plan may choose others."""
        assignment, hosts = self.plan[demand.name], self._hosts
        min_share = self._loads.min_added_share
        relieved = [m for m in assignment if self._compute_share(demand, m) > min_share]
        highest = max((utilizations[member] for member in relieved), default=0.0)
        if highest <= MAX_UTILIZATION:
            return False
        # One more replica may make its node the busiest, although all further ones would help.
        final_count = demand.compute_utilization(self._loads.smallest_host) // min_share
        replica_count = max(self._count_replicas(demand) + 1, min(final_count, len(hosts)))
        expected = {
            m: utilizations[m] + demand.compute_utilization(hosts[m]) / replica_count
            for m in self._rank_hosts(demand.name)
        }
        holders = {m for m in expected if demand.name in hosts[m].loaded_counts}
        members = sorted(
            (
                m
                for m in expected
                if m in holders
                or (
                    expected[m] < highest
                    and (may_load if hosts[m].is_upgraded else may_older_load)
                    and self._keeps_busy_rows(demand, m, self._compute_share(demand, m))
                )
            ),
            key=lambda member: (member not in holders, max(expected[member], MAX_UTILIZATION)),
        )
        preferred = [m for m in members if m in holders or hosts[m].is_upgraded]
        return any(
            self._place_with_least_overcommit(demand, candidates, self._get_max_load_fill())
            for candidates in ([preferred] if preferred == members else [preferred, members])
        )

    def _compute_fill(self, member: Member, added_bytes: int = 0) -> float:
        added_bytes += self._reserved_totals[member]
        return (self._used_bytes[member] + added_bytes) / self._hosts[member].memory_bytes

    def _list_movable_banks(self) -> dict[Member, list[Demand]]:
        """Return each node's whole banks, the least busy first.

        A move adds a replica, and `_select_kept_holders` later drops the surplus one. So a bank
        that is worth another replica cannot move.
        """
        banks: dict[Member, list[Demand]] = {member: [] for member in self._hosts}
        for demand in _iterate_with_pauses(sorted(self._demands, key=lambda d: d.core_count)):
            assignment = self.plan[demand.name]
            if self._kept[demand.name] and not self._is_worth_another_replica(
                demand, len(assignment)
            ):
                for member, shards in assignment.items():
                    if len(shards) == demand.part_type.shard_count:
                        banks[member].append(demand)
        return banks

    def _may_receive(self, demand: Demand, member: Member, max_fill: float) -> bool:
        return (
            member not in self.plan[demand.name]
            and member not in self._loads.saturated_members
            and self._compute_fill(member, demand.bank_bytes) <= min(max_fill, MAX_DISK_OVERCOMMIT)
            and self._accepts_whole_bank(member, demand)
        )

    def _move_replica(self, demand: Demand, source: Member, destination: Member) -> None:
        assignment = self.plan[demand.name]
        assignment[destination] = assignment.pop(source)
        self._used_bytes[source] -= demand.bank_bytes
        self._used_bytes[destination] += demand.bank_bytes

    def move_off_saturated_nodes(self) -> None:
        """Give each bank a replica on a node that is not saturated, the busiest banks first."""
        if not (saturated := self._loads.saturated_members):
            return
        pending, max_fill = self._list_pending_loads(), self._get_max_load_fill()
        pending_names, demands = {name for name, _ in pending}, {d.name: d for d in self._demands}
        pending_sizes: dict[Member, list[int]] = {member: [] for member in self._hosts}
        for name, member in pending:
            pending_sizes[member].append(demands[name].bank_bytes)

        def may_load(demand: Demand, member: Member) -> bool:
            """A small bank hardly delays the load that relieves the saturated nodes."""
            if not (sizes := pending_sizes[member]):
                return len(pending_names) < self._max_pending_count
            return sum(sizes) + demand.bank_bytes <= _MAX_LOAD_SLOWDOWN * max(sizes)

        banks = self._list_movable_banks()
        for source in sorted(saturated, key=lambda member: member.node_id):
            for demand in _iterate_with_pauses(reversed(banks[source])):
                has_no_other_node = self.plan[demand.name].keys() <= saturated
                for member in self._list_candidates(demand) if has_no_other_node else ():
                    if (
                        may_load(demand, member)
                        and self._may_receive(demand, member, max_fill)
                        and self._keeps_busy_rows(demand, member, 0.0)
                    ):
                        self._move_replica(demand, source, member)
                        pending_names.add(demand.name)
                        pending_sizes[member].append(demand.bank_bytes)
                        break

    def balance_load(self) -> None:
        """Move busy banks off the nodes whose utilization is well above the mean."""
        utilizations, max_fill = self._compute_utilizations(), self._get_max_load_fill()
        sources = [m for m in self._hosts if utilizations[m] > self._loads.balanced_utilization]
        if not sources or self._loads.is_overloaded:
            return
        pending = self._list_pending_loads()
        # A node takes part in one move at a time, so that the source stays the busiest holder.
        changing = {member for _, member in pending}
        for demand in self._busy_demands:
            planned, holders = set(self.plan[demand.name]), set(self._holders[demand.name])
            if planned != holders:
                changing |= planned | holders
        pending_count, banks = len(pending), self._list_movable_banks()
        members_by_load = sorted(self._hosts, key=lambda m: (utilizations[m], m.node_id))
        for source in sorted(sources, key=lambda m: (-utilizations[m], m.node_id)):
            if pending_count >= self._max_pending_count:
                return
            moves = []  # with the higher of the two nodes' utilizations afterwards
            for demand in banks[source]:
                if not demand.is_busy or not changing.isdisjoint(self.plan[demand.name]):
                    continue
                members = [
                    m
                    for m in members_by_load
                    if self._may_receive(demand, m, max_fill)
                    and self._keeps_busy_rows(demand, m, self._compute_share(demand, m))
                ]
                if member := next((m for m in members if m not in changing), None):
                    share = self._compute_share(demand, member)
                    remaining = utilizations[source] - self._compute_share(demand, source)
                    highest = max(utilizations[member] + share, remaining)
                    # It waits for a much less busy node that takes part in another move.
                    is_close = utilizations[member] <= utilizations[members[0]] + share
                    if is_close and highest < _MAX_MOVE_RATIO * utilizations[source]:
                        moves.append((highest, demand, member))
            if moves:
                _, demand, destination = min(moves, key=lambda move: move[0])
                changing |= {destination, *self.plan[demand.name]}
                self._move_replica(demand, source, destination)
                pending_count += 1

    def _find_destination(
        self, demand: Demand, source: Member, utilizations: Mapping[Member, float]
    ) -> Member | None:
        """It must stay less full than `source`, and no holder may be overloaded. Otherwise
        `_select_kept_holders` would undo the move."""
        limit = self._loads.balanced_utilization if demand.is_busy else math.inf
        if any(
            utilizations[member] > limit or member in self._loads.saturated_members
            for member in self.plan[demand.name]
        ):
            return None
        ranking, source_fill = self._rank_hosts(demand.name), self._compute_fill(source)
        preferred = ranking[: ranking.index(source)]
        if source_fill <= 1 and limit < math.inf:  # Only the ranking is at stake.
            limit = max(utilizations[source], MAX_UTILIZATION)
        for member in sorted(ranking, key=self._compute_fill) if source_fill > 1 else preferred:
            fill = self._compute_fill(member, demand.bank_bytes)
            wins_tie = fill == source_fill and not self._used_bytes[member] and member in preferred
            if (
                (fill < _MAX_MOVE_RATIO * source_fill or wins_tie)
                and self._may_receive(demand, member, MAX_DISK_OVERCOMMIT)
                and utilizations[member] + self._compute_share(demand, member) <= limit
            ):
                return member
        return None

    def _omit_small_banks(self, demands: list[Demand], source: Member) -> list[Demand]:
        """Each move makes every node plan again, so it must matter to the memory of `source`."""
        used_bytes = self._used_bytes[source]
        large = [d for d in demands if d.bank_bytes > _SMALL_BANK_SHARE * used_bytes]
        small_bytes = sum(d.bank_bytes for d in demands) - sum(d.bank_bytes for d in large)
        is_negligible = small_bytes < (1 - _MAX_MOVE_RATIO) * used_bytes
        return large if is_negligible and self._loads.is_upgraded else demands

    def _move_for_memory(self) -> bool:
        banks, utilizations = self._list_movable_banks(), self._compute_utilizations()
        for source in sorted(self._hosts, key=lambda m: (-self._compute_fill(m), m.node_id)):
            for demand in _iterate_with_pauses(self._omit_small_banks(banks[source], source)):
                if destination := self._find_destination(demand, source, utilizations):
                    self._move_replica(demand, source, destination)
                    return True
        return False

    def balance_memory(self) -> None:
        """Move idle banks off nodes that exceed their budgets, and to new nodes that rank first."""
        while len(self._list_pending_loads()) < _MAX_PENDING_COUNT:
            if not self._move_for_memory():
                break


def plan_placement(hosts: Sequence[Host], demands: Sequence[Demand]) -> Mapping[str, Assignment]:
    """Keep the loaded replicas, place missing ones by rendezvous hashing, and add more for load.

    The shards of one replica share a node if they fit, because a query then crosses the network
    once. Moving a bank costs gigabytes, so load first adds replicas, and moves few at a time.
    """
    return plan_with_sizes(hosts, demands)[0]


def plan_with_sizes(
    hosts: Sequence[Host], demands: Sequence[Demand]
) -> tuple[Mapping[str, Assignment], Counter[Member]]:
    """Like `plan_placement`, and also return the bytes that the plan assigns to each node."""
    if not hosts:
        return {demand.name: {} for demand in demands}, Counter()
    planner = _place_banks(hosts, _size_demands(hosts, demands), demands, {})
    planner.add_replicas_for_load()
    planner.move_off_saturated_nodes()
    planner.balance_load()
    planner.balance_memory()
    return planner.plan, planner.get_used_bytes()


def _place_banks(
    hosts: Sequence[Host],
    sized_demands: Sequence[Demand],
    demands: Sequence[Demand],
    used_bytes: Mapping[Member, int],
) -> _Planner:
    """Use the true sizes of `demands` if those leave fewer banks without a replica."""
    planner = _Planner(hosts, sized_demands, used_bytes)
    planner.place_configured_replicas()
    if planner.count_unplaced_banks():
        tight = _Planner(hosts, [replace(d, is_tight=True) for d in demands], used_bytes)
        tight.place_configured_replicas()
        if tight.count_unplaced_banks() < planner.count_unplaced_banks():
            return tight
    return planner


def _size_demands(hosts: Sequence[Host], demands: Sequence[Demand]) -> Sequence[Demand]:
    """If the full banks fit, they get their room from the start, and never move as they grow."""
    full_demands = [demand.at_capacity for demand in demands]
    full_bytes = [demand.bank_bytes for demand in full_demands]
    memory_bytes = [host.memory_bytes for host in hosts]
    fits_largest = max(full_bytes, default=0) <= max(memory_bytes, default=0)
    return full_demands if 2 * sum(full_bytes) <= sum(memory_bytes) and fits_largest else demands


def place_bank(
    hosts: Sequence[Host], demand: Demand, used_bytes: Mapping[Member, int]
) -> Assignment:
    """Place one bank's configured replicas beside other banks, which take `used_bytes`."""
    if not hosts:
        return {}
    return _place_banks(hosts, [demand], [demand], used_bytes).plan[demand.name]
