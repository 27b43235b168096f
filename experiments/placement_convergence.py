"""Counts the loads that the planner needs for 30 banks, as load arrives and nodes come and go.

Each load takes 10 to 30 simulated seconds, and each node plans on states up to 2 s old.
See journal/fleet-placement.md.
"""

from __future__ import annotations

import random
import statistics
import time
from collections import defaultdict

from refbank.protocol.messages import Member, PartType
from refbank.server.scoring.planning import Demand, Host, plan_placement

SURPLUS_SECONDS = 13  # until a node stops advertising a surplus replica
WEIGHTS = [1 / rank for rank in range(1, 31)]


class Fleet:
    def __init__(self, node_count: int, core_count: int, seed: int) -> None:
        self.rng, self.core_count, self.seed = random.Random(seed), core_count, seed
        self.ready_at: dict[Member, dict[str, float]] = {}  # by node and part type
        self.now, self.plan_seconds = 0, list[float]()
        for index in range(node_count):
            self.add_node(f"n{index}")

    def add_node(self, node_id: str) -> None:
        self.ready_at[Member(node_id=node_id, url=f"http://{node_id}")] = {}

    def create_demands(self, parts_per_second: float) -> list[Demand]:
        demands = []
        for index, weight in enumerate(WEIGHTS):
            part_type = PartType(
                name=f"p{self.seed}-{index:02}",
                dimension=256,
                capacity=2_000_000,
                extractor_id=None,
                epsilon=0.01,
                shard_count=2,
                group="main",
            )
            rate = parts_per_second * weight / sum(WEIGHTS)
            demands.append(Demand(part_type, 2_000_000, 0.012 * rate, rate))
        return demands

    def create_host(self, member: Member) -> Host:
        banks, memory_bytes = self.ready_at[member], int(0.7 * 2**32 * self.core_count)
        loading = frozenset(name for name in banks if banks[name] > self.now)
        counts = dict.fromkeys(banks, 2)
        return Host(member, self.core_count, memory_bytes, counts, True, {}, loading)

    def run_until_stable(self, parts_per_second: float) -> tuple[float, ...]:
        """Return the loads, the added replicas, the seconds, and the most banks on a node."""
        demands, started_at = self.create_demands(parts_per_second), self.now
        initial_count, load_count = sum(map(len, self.ready_at.values())), 0
        plans, hosts, changed_at = [], [], float(self.now)
        surplus_seconds: dict[tuple[Member, str], int] = defaultdict(int)
        while self.now < min(changed_at + 2 * SURPLUS_SECONDS, started_at + 900):
            self.now += 1
            previous, hosts = hosts, list(map(self.create_host, self.ready_at))
            if hosts != previous:
                cpu_seconds = time.thread_time()
                plan = plan_placement(hosts, demands)
                self.plan_seconds.append(time.thread_time() - cpu_seconds)
            plans = [*plans[-2:], plan]
            for member, banks in self.ready_at.items():
                for name, assignment in self.rng.choice(plans).items():
                    if member in assignment and name not in banks:
                        banks[name] = self.now + self.rng.uniform(10, 30)
                        load_count, changed_at = load_count + 1, max(changed_at, banks[name])
                    is_surplus = name in banks and all(
                        m != member and self.ready_at[m].get(name, 1e9) <= self.now
                        for m in assignment
                    )
                    surplus_seconds[member, name] = is_surplus * (surplus_seconds[member, name] + 1)
                    if surplus_seconds[member, name] > SURPLUS_SECONDS:
                        del banks[name]
        counts = list(map(len, self.ready_at.values()))
        return load_count, sum(counts) - initial_count, changed_at - started_at, max(counts)


def main() -> None:
    print("nodes, event: mean loads, added replicas, seconds, most banks on a node")
    for node_count, core_count in (16, 4), (12, 5), (8, 8), (12, 4):
        results = defaultdict(list)
        for seed in range(5):
            fleet = Fleet(node_count, core_count, seed)
            results["start"].append(fleet.run_until_stable(0))
            results["load"].append(fleet.run_until_stable(1440))
            del fleet.ready_at[fleet.rng.choice(list(fleet.ready_at))]
            results["loss"].append(fleet.run_until_stable(1440))
            fleet.add_node("new")
            results["join"].append(fleet.run_until_stable(1440))
        for event, rows in results.items():
            means = (f"{statistics.mean(column):6.1f}" for column in zip(*rows, strict=True))
            print(f"{node_count:2} x {core_count} cores, {event:5}:", *means)
        print(f"a plan takes {1000 * statistics.median(fleet.plan_seconds):.1f} ms")


if __name__ == "__main__":
    main()
