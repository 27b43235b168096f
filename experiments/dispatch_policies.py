"""Simulates how clients choose a replica, to compare policies before building one.

Lines of 6 cameras trigger together. Every node is a replica and serves its queue in order, on one
thread a part. Usage: python experiments/dispatch_policies.py; see journal/replica-choice.md.
"""

import heapq

import numpy as np

LINE_SIZE = 6
LINE_PERIOD_MS = 500
PART_COUNT = 60_000
# Name: (nodes asked, whether a node counts the simultaneous probes of other cameras).
POLICIES = {
    "random": (1, False),
    "probe 2": (2, False),
    "probe 3": (3, False),
    "probe 2, counted": (2, True),
    "probe 3, counted": (3, True),
    "one shared queue": (None, False),
}


def schedule_triggers(rng, parts_per_ms):
    line_count = max(round(parts_per_ms * LINE_PERIOD_MS / LINE_SIZE), 1)
    period = line_count * LINE_SIZE / parts_per_ms
    intervals = rng.gamma(100, period / 100, (line_count, PART_COUNT // LINE_SIZE // line_count))
    return np.sort((rng.uniform(0, period, (line_count, 1)) + intervals.cumsum(axis=1)).ravel())


def simulate_p99(policy, node_count, thread_count, search_ms, utilization):
    rng, (probe_count, counts_probes) = np.random.default_rng(0), POLICIES[policy]
    free_times = [[0.0] * thread_count for _ in range(node_count)]
    latencies = []
    for now in schedule_triggers(rng, utilization * node_count * thread_count / search_ms):
        backlogs = [sum(max(time - now, 0) for time in times) for times in free_times]
        for _ in range(LINE_SIZE):
            if probe_count is None:
                node = min(range(node_count), key=lambda node: free_times[node][0])
            else:
                probed = rng.permutation(node_count)[:probe_count].tolist()
                node = min(probed, key=backlogs.__getitem__)
                for other in probed:
                    backlogs[other] += counts_probes * search_ms / probe_count
            end = max(now, free_times[node][0]) + rng.gamma(16, search_ms / 16)
            heapq.heapreplace(free_times[node], end)
            latencies.append(end - now)
    return np.quantile(latencies, 0.99)


def main():
    print("nodes x threads", "search ms", "utilization", *POLICIES, sep=" | ")
    for search_ms in (4, 45):
        for nodes, threads, utilization in [(5, 2, 0.7), (4, 2, 0.875), (5, 4, 0.7), (4, 4, 0.875)]:
            p99s = [simulate_p99(name, nodes, threads, search_ms, utilization) for name in POLICIES]
            print(f"{nodes} x {threads}", search_ms, utilization, *map(round, p99s), sep=" | ")


if __name__ == "__main__":
    main()
