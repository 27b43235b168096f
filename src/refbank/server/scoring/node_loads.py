"""How busy each node is with the replicas that it holds. See journal/busy-banks.md."""

from __future__ import annotations

import math
from collections.abc import Mapping, Sequence

from refbank.protocol.messages import Member
from refbank.server.scoring.plan_inputs import GIL_SECONDS_PER_PART, Demand, Host

# Of a node's cores for searches, or of its GIL. A machine holds 100 ms up to about half of its
# cores. TLS and networking double the searches' share, as does the failure of the other replica.
MAX_UTILIZATION = 0.125
MIN_UTILIZATION = 0.08  # a part type that takes less of a busy node is not worth another replica
SATURATED_UTILIZATION = 2 * MAX_UTILIZATION  # A full link counts as this.
_FULL_UTILIZATION = 0.6  # TLS and networking take the rest of the cores.
_UNBALANCED_RATIO, _SATURATED_RATIO = 1.15, 2.0  # of a node's utilization to the pool's mean


class NodeLoads:
    """Beside a node of release 0.6.0, which ignores load when it places or drops a configured
    replica, no node counts as unbalanced or saturated. Otherwise the plans would differ."""

    def __init__(
        self,
        hosts: Mapping[Member, Host],
        busy_demands: Sequence[Demand],
        holders: Mapping[str, Sequence[Member]],
    ) -> None:
        self._hosts, self._replica_counts = hosts, dict[str, float]()
        self.smallest_host = min(hosts.values(), key=lambda host: host.core_count)
        core_count = sum(host.core_count for host in hosts.values())
        mean = sum(
            max(d.core_count / core_count, d.parts_per_second * GIL_SECONDS_PER_PART / len(hosts))
            for d in busy_demands
        )
        self.is_upgraded = all(host.is_upgraded for host in hosts.values())
        # In a pool that is busy everywhere, a replica adds no capacity. It only spreads the load,
        # for which larger shares suffice. One excessive demand must not take other banks' replicas.
        self.min_added_share = max(MIN_UTILIZATION, mean / 2, mean - _FULL_UTILIZATION / 2)
        self.is_overloaded = mean > _FULL_UTILIZATION
        self.min_kept_share = MIN_UTILIZATION
        if self.is_upgraded:
            self.min_kept_share = min(max(MIN_UTILIZATION, mean / 2.5), 2 * MIN_UTILIZATION)
        # Each holder counts with the share that it has once loads have ended and surplus has gone.
        self.utilizations = dict.fromkeys(hosts, 0.0)
        current_utilizations = dict.fromkeys(hosts, 0.0)  # by the replicas that serve now
        for demand in busy_demands:
            name, part_type = demand.name, demand.part_type
            held = {m: hosts[m].loaded_counts[name] / part_type.shard_count for m in holders[name]}
            useful_count = demand.compute_utilization(self.smallest_host) / self.min_kept_share
            # A bank without holders is about to get all of its replicas.
            count = min(sum(held.values()) or len(hosts), math.ceil(useful_count))
            self._replica_counts[name] = max(
                count, min(part_type.settings.replica_count, len(hosts))
            )
            serving_count = sum(n for m, n in held.items() if name not in hosts[m].loading_names)
            for member, fraction in held.items():
                self.add_replica(demand, member, fraction)
                if name not in hosts[member].loading_names:
                    utilization = demand.compute_utilization(hosts[member])
                    current_utilizations[member] += fraction * utilization / max(serving_count, 1)
        if not self.is_upgraded:
            mean = math.inf
        self.balanced_utilization = max(MAX_UTILIZATION, _UNBALANCED_RATIO * mean)  # at most
        limit = max(SATURATED_UTILIZATION, _SATURATED_RATIO * mean)
        self.saturated_members = {m for m, value in current_utilizations.items() if value > limit}

    def compute_share(self, demand: Demand, member: Member) -> float:
        if (replica_count := self._replica_counts.get(demand.name)) is None:
            return 0.0
        return demand.compute_utilization(self._hosts[member]) / replica_count

    def add_replica(self, demand: Demand, member: Member, fraction: float) -> None:
        """`fraction` of the bank's shards is negative for a dropped replica."""
        self.utilizations[member] += fraction * self.compute_share(demand, member)

    def rate_holder(self, demand: Demand, member: Member) -> tuple[bool, float]:
        """Return a key that is higher on a node that should rather drop its replica."""
        utilization = self.utilizations[member] if demand.is_busy else 0.0
        return member in self.saturated_members, max(utilization, self.balanced_utilization)

    def sort_candidates(self, demand: Demand, ranking: list[Member]) -> list[Member]:
        """Return `ranking` with the nodes last that a new replica would overload."""
        if not (demand.is_busy or self.saturated_members):
            return ranking

        def rate_candidate(member: Member) -> tuple[bool, float]:
            utilization = self.utilizations[member] if demand.is_busy else 0.0
            utilization += self.compute_share(demand, member)
            return member in self.saturated_members, max(utilization, self.balanced_utilization)

        return sorted(ranking, key=rate_candidate)
