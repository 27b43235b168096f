"""Simulates how a node splits a slow search over its threads.

Each camera probes two nodes. Defective parts cost twice as much as normal ones, and each further
slice adds `SLICE_OVERHEAD` to a search's CPU time.
Usage: python experiments/split_policies.py; see journal/scoring-queue.md.
"""

import numpy as np
from dispatch_policies import LINE_SIZE, schedule_triggers

SEARCH_MS = 60
THREAD_COUNT = 4
SLICE_OVERHEAD = 0.06
TRIGGER_COUNT = 5000
# Each returns the slice count from the node's idle threads and its backlog, in searches a thread.
POLICIES = {
    "never": lambda idle_count, backlog: 1,
    "over idle threads": lambda idle_count, backlog: max(idle_count, 1),
    "always 2": lambda idle_count, backlog: 2,
    "always 4": lambda idle_count, backlog: 4,
    "2 below backlog 1": lambda idle_count, backlog: 2 if backlog < 1 else 1,
    "2 below backlog 3": lambda idle_count, backlog: 2 if backlog < 3 else 1,
    "4 below backlog 1": lambda idle_count, backlog: 4 if backlog < 1 else 1,
    "idle threads, at least 2": lambda idle_count, backlog: max(idle_count, 2),
}


def simulate_policy(count_slices, node_count, utilization):
    """Return the p50 and p99 latency, and the CPU time relative to unsplit searches."""
    rng, free_times = np.random.default_rng(0), np.zeros((node_count, THREAD_COUNT))
    latencies, costs = [], []
    for now in schedule_triggers(rng, utilization * free_times.size / SEARCH_MS)[:TRIGGER_COUNT]:
        probed_backlogs = np.maximum(free_times - now, 0).sum(axis=1)
        for camera in range(LINE_SIZE):
            times = free_times[min(rng.permutation(node_count)[:2], key=probed_backlogs.item)]
            backlog = np.maximum(times - now, 0).mean() / SEARCH_MS
            slice_count = count_slices(np.count_nonzero(times <= now), backlog)
            costs.append(1 + SLICE_OVERHEAD * (slice_count - 1))
            search_ms = rng.gamma(50, SEARCH_MS / 50) * (1 + camera % 2) / 1.5
            for _ in range(slice_count):
                end = max(now, times.min()) + search_ms * costs[-1] / slice_count
                times[times.argmin()] = end
            latencies.append(end - now)
    return *np.quantile(latencies, [0.5, 0.99]), np.mean(costs)


def main():
    print("policy | 5 nodes at 70%: p50, p99, CPU | 4 nodes at 87.5%")
    for name, policy in POLICIES.items():
        results = [simulate_policy(policy, *load) for load in [(5, 0.7), (4, 0.875)]]
        print(name, *("{:.0f}, {:.0f}, {:.2f}".format(*result) for result in results), sep=" | ")


if __name__ == "__main__":
    main()
