"""Simulates how the cameras of a line choose among replicas; see journal/time-in-a-node.md.

    python -m experiments.replica_reservations

A node serves one part at a time on all of its cores. A line's cameras probe at the same moment.
"""

import itertools

import numpy as np

from benchmarks.scoring.rate_load import LINE_SIZE, schedule_lines

CORE_COUNT, PART_SECONDS, DURATION_SECONDS = 16, 0.13, 600


def choose_at_random(backlogs, pairs, seconds):
    return [first for first, _ in pairs]


def choose_shorter(backlogs, pairs, seconds):
    return [min(pair, key=backlogs.__getitem__) for pair in pairs]


def choose_with_reservations(backlogs, pairs, seconds, moved_weight=2):
    choices, first_backlogs = [], []
    for first, _ in pairs:
        first_backlogs.append(backlogs[first])
        backlogs[first] += seconds
    for (first, second), backlog in zip(pairs, first_backlogs, strict=True):
        choices.append(second if backlogs[second] < backlog - 1e-9 else first)
        backlogs[second] += moved_weight * seconds * (choices[-1] == second)
    return choices


def choose_ideally(backlogs, pairs, seconds):
    choices = []
    for _ in pairs:
        choices.append(backlogs.argmin())
        backlogs[choices[-1]] += seconds
    return choices


POLICIES = {
    "random": choose_at_random,
    "shorter of two": choose_shorter,
    "reservations": lambda *arguments: choose_with_reservations(*arguments, moved_weight=1),
    "moved ones count twice": choose_with_reservations,
    "ideal": choose_ideally,
}


def simulate_p99_ms(choose_nodes, node_count, rate):
    rng, seconds = np.random.default_rng(0), PART_SECONDS / CORE_COUNT
    free_times, latencies = np.zeros(node_count), []
    for now in np.sort(np.concatenate(schedule_lines(rate, DURATION_SECONDS, rng))):
        pairs = [rng.permutation(node_count)[:2] for _ in range(LINE_SIZE)]
        for node in choose_nodes(np.maximum(free_times - now, 0), pairs, seconds):
            free_times[node] = max(free_times[node], now) + seconds * rng.gamma(16, 1 / 16)
            latencies.append(1000 * (free_times[node] - now))
    return np.quantile(latencies, 0.99)


if __name__ == "__main__":
    for node_count, core_rate in itertools.product((2, 3, 5), (1.5, 3, 4.5)):
        rate = core_rate * CORE_COUNT * node_count
        p99s = (f"{k}={simulate_p99_ms(v, node_count, rate):.0f}" for k, v in POLICIES.items())
        print(f"{node_count} nodes, {core_rate} parts/s a core:", ", ".join(p99s))
