"""Counts the loads that the planner needs, as load arrives and nodes come and go.

Each load takes 10 to 30 simulated seconds, and each node plans on states up to 4 s old.
See journal/fleet-placement.md and journal/busy-banks.md.
"""

from __future__ import annotations

import argparse
import random
import statistics
import time
from collections import Counter, defaultdict
from dataclasses import replace

from refbank.protocol.messages import Member, PartType
from refbank.server.scoring.planning import Demand, Host, plan_placement

SURPLUS_SECONDS = 13  # until a node stops advertising a surplus replica
PLAN_HISTORY_COUNT = 5


def create_demand(name: str, row_count: int) -> Demand:
    part_type = PartType(
        name=name,
        dimension=256,
        capacity=row_count,
        extractor_id=None,
        epsilon=0.01,
        shard_count=2,
        group="main",
    )
    return Demand(part_type, row_count, 0.0)


class Fleet:
    def __init__(self, node_count: int, options: argparse.Namespace, seed: int) -> None:
        self.rng, self.options = random.Random(seed), options
        self.ready_at: dict[Member, dict[str, float]] = {}  # by node and part type
        self.now, self.plan_seconds = 0, list[float]()
        self.banks = [create_demand(f"p{seed}-{i:02}", 2_000_000) for i in range(options.banks)]
        weights = {bank.name: 1 / rank for rank, bank in enumerate(self.banks[:-1], 1)}
        self.rates = {n: options.rate * w / sum(weights.values()) for n, w in weights.items()}
        self.banks += [create_demand(f"s{seed}-{i}", 2000) for i in range(options.small_banks)]
        for index in range(node_count):
            self.add_node(f"n{index}")

    def add_node(self, node_id: str) -> None:
        self.ready_at[Member(node_id=node_id, url=f"http://{node_id}")] = {}

    def create_host(self, member: Member) -> Host:
        banks, core_count = self.ready_at[member], self.options.cores
        loading = frozenset(name for name in banks if banks[name] > self.now)
        counts = dict.fromkeys(banks, 2)
        return Host(member, core_count, int(0.7 * 2**32 * core_count), counts, {}, loading)

    def count_replicas(self) -> Counter[str]:
        return Counter(name for banks in self.ready_at.values() for name in banks)

    def run_until_stable(self, rates: dict[str, float]) -> tuple[float, ...]:
        """Return the values of the columns that `main` prints."""
        demands = [
            replace(bank, core_count=self.options.part_seconds * rate, parts_per_second=rate)
            for bank in self.banks
            for rate in [rates.get(bank.name, 0.0)]
        ]
        started_at, initial_count, load_count = self.now, self.count_replicas().total(), 0
        plans, hosts, changed_at = [], [], float(self.now)
        last_name, last_started_at = self.banks[self.options.banks - 1].name, self.now
        surplus_seconds: dict[tuple[Member, str], int] = defaultdict(int)
        while self.now < min(changed_at + 2 * SURPLUS_SECONDS, started_at + 1800):
            self.now += 1
            previous, hosts = hosts, list(map(self.create_host, self.ready_at))
            if hosts != previous:
                cpu_seconds = time.thread_time()
                plan = plan_placement(hosts, demands)
                self.plan_seconds.append(time.thread_time() - cpu_seconds)
                assigned = defaultdict(list)
                for name, assignment in plan.items():
                    for member in assignment:
                        assigned[member].append(name)
            plans = [*plans[1 - PLAN_HISTORY_COUNT :], (plan, assigned)]
            for member, banks in self.ready_at.items():
                own_plan, own_assigned = self.rng.choice(plans)
                for name in own_assigned[member]:
                    if name not in banks:
                        seconds = self.rng.uniform(10, 30) if name[0] == "p" else 1
                        banks[name], load_count = self.now + seconds, load_count + 1
                        changed_at = max(changed_at, banks[name])
                        last_started_at = self.now if name == last_name else last_started_at
                for name in list(banks):
                    is_surplus = member not in own_plan[name] and all(
                        self.ready_at[m].get(name, 1e9) <= self.now for m in own_plan[name]
                    )
                    surplus_seconds[member, name] = is_surplus * (surplus_seconds[member, name] + 1)
                    if surplus_seconds[member, name] > SURPLUS_SECONDS:
                        del banks[name]
                        changed_at = max(changed_at, self.now)
        counts = self.count_replicas()
        node_rates = [sum(rates.get(n, 0) / counts[n] for n in b) for b in self.ready_at.values()]
        return (
            load_count,
            counts.total() - initial_count,
            changed_at - started_at,
            min(node_rates),
            max(node_rates),
            counts[last_name],
            last_started_at - started_at,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"nodes": 16, "cores": 4, "banks": 30, "small-banks": 0, "seeds": 5}
    for name, value in (defaults | {"rate": 1440.0, "part-seconds": 0.0055}).items():
        parser.add_argument(f"--{name}", type=type(value), default=value)
    options, results, plan_seconds = parser.parse_args(), defaultdict(list), []
    for seed in range(options.seeds):
        fleet = Fleet(options.nodes, options, seed)
        results["start"].append(fleet.run_until_stable({}))
        results["load"].append(fleet.run_until_stable(fleet.rates))
        hot_rates = fleet.rates | {fleet.banks[options.banks - 1].name: 1440}
        results["hot"].append(fleet.run_until_stable(hot_rates))
        results["cold"].append(fleet.run_until_stable(fleet.rates))
        del fleet.ready_at[fleet.rng.choice(list(fleet.ready_at))]
        results["loss"].append(fleet.run_until_stable(fleet.rates))
        fleet.add_node("new")
        results["join"].append(fleet.run_until_stable(fleet.rates))
        plan_seconds += fleet.plan_seconds
    print("Means of: loads, added replicas, seconds, a node's lowest and highest parts/s, replicas")
    print("of the bank that gets 1,440 parts/s in `hot`, seconds until its last load began")
    for event, rows in results.items():
        print(f"{event:5}:", *(f"{statistics.mean(c):7.1f}" for c in zip(*rows, strict=True)))
    print(f"a plan takes {1000 * statistics.median(plan_seconds):.1f} ms")


if __name__ == "__main__":
    main()
