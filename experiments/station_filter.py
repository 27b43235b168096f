"""Filter policies of the station, simulated in one process on the product's repair step.

    PYTHONPATH=benchmarks python experiments/station_filter.py WORKLOAD POLICY ...

A policy is SCALE[,SHARE[,SECOND]]. Stations send, farthest first, the patches beyond the
separation s. They continue down to SCALE * s, until SHARE of their new patches is sent (default:
no limit). With SECOND, they also send each patch whose second nearest row is beyond SECOND * s, if
its nearest row is an endpoint of a pair within 1.1 * s. See journal/station-filter.md.
"""

import json
import sys

import numpy as np
from station_coverage import compute_distances, create_patches, reduce_greedily

from refbank.coreset import ArraySource, CoverageState, extend_greedy, repair_bank
from refbank.search import ExactIndex, search_indexes

CAPACITY, ROUND_COUNT, STATION_COUNT, BATCH_SIZE = 4000, 60, 8, 250


def compute_greedy_radii(patches):
    """Return the pooled greedy radius of each round, interpolated between six of them."""
    rounds, radii = [2, 4, 8, 16, 32, ROUND_COUNT - 1], []
    for index in rounds:
        pooled = patches[: index + 1].reshape(-1, patches.shape[-1])
        radii.append(compute_distances(reduce_greedily(pooled, CAPACITY), pooled).max())
    return np.interp(np.log(np.arange(ROUND_COUNT) + 1), np.log(np.add(rounds, 1)), radii)


class Simulation:
    def __init__(self, patches, scale, share=np.inf, second=None):
        self.patches = patches.reshape(-1, patches.shape[-1])
        self.scale, self.share, self.second = scale, share, second
        self.stations = np.arange(len(self.patches)) // BATCH_SIZE % STATION_COUNT
        self.distances = np.full(len(self.patches), np.inf)
        self.nearest_ids = np.full(len(self.patches), -1)
        self.is_sent = np.zeros(len(self.patches), bool)
        self.sent = np.empty(0, np.int64)
        self.state, self.indexes, self.threshold = CoverageState.create_empty(), [], 0.0

    def update_distances(self, count):
        """Rescore the patches that a station would, and return the exact radius."""
        is_stale = ~np.isin(self.nearest_ids[:count], self.state.get_member_ids())
        rows = np.flatnonzero(is_stale | (self.distances[:count] > self.scale * self.threshold))
        if len(rows):
            found = search_indexes(self.indexes, self.patches[rows])
            self.distances[rows], self.nearest_ids[rows] = found
        return self.distances[:count].max()

    def find_exposed(self, count):
        """Return the patches that one likely eviction would leave far from the bank."""
        ids = self.state.get_member_ids()
        gaps = search_indexes(self.indexes, self.patches[self.sent[ids]], excluded_row_ids=ids)[0]
        is_at_risk = np.isin(self.nearest_ids[:count], ids[gaps < 1.1 * self.threshold])
        rows = np.flatnonzero(is_at_risk & ~self.is_sent[:count])
        rows = rows[self.distances[rows] > (self.second - 1.1) * self.threshold]
        excluded = self.nearest_ids[rows]
        seconds = search_indexes(self.indexes, self.patches[rows], excluded_row_ids=excluded)[0]
        return rows[seconds > self.second * self.threshold]

    def run_round(self, count):
        self.update_distances(count)
        is_candidate = ~self.is_sent[:count] & (
            self.distances[:count] > self.scale * self.threshold
        )
        selected = [self.find_exposed(count)] if self.second and self.threshold else []
        for station in range(STATION_COUNT):
            rows = np.flatnonzero(is_candidate & (self.stations[:count] == station))
            result = extend_greedy(
                self.patches[rows], self.distances[rows], len(rows), self.scale * self.threshold
            )
            is_required = result.selection_distances > self.threshold
            is_allowed = np.arange(len(is_required)) < self.share * BATCH_SIZE
            selected.append(rows[result.selected_indices[is_required | is_allowed]])
        new = np.unique(np.concatenate(selected))
        self.is_sent[new], self.sent = True, np.concatenate([self.sent, new])
        if len(new):
            source = ArraySource(self.patches[self.sent])
            found = search_indexes(self.indexes, self.patches[new])
            result = repair_bank(
                self.state, self.indexes, source, *found, None, capacity=CAPACITY, epsilon=0.01
            )
            self.state, ids = result.state, result.state.get_member_ids()
            self.indexes = [ExactIndex.build(self.patches[self.sent[ids]], row_ids=ids)]
            self.threshold = result.separation if len(ids) == CAPACITY else 0.0
        return len(new), self.update_distances(count)


def main():
    workload, *policies = sys.argv[1:]
    patches, _ = create_patches(workload, ROUND_COUNT, STATION_COUNT, BATCH_SIZE)
    greedy_radii, round_size = compute_greedy_radii(patches), STATION_COUNT * BATCH_SIZE
    for policy in policies:
        simulation = Simulation(patches, *map(float, policy.split(",")))
        rounds = [simulation.run_round((index + 1) * round_size) for index in range(ROUND_COUNT)]
        counts, radii = np.transpose(rounds)
        ratios = (radii / greedy_radii)[2:]
        report = {
            "workload": workload.split("/")[-1],
            "policy": policy,
            "worst_ratio": round(ratios.max(), 3),
            "median_ratio": round(np.median(ratios), 3),
            "rounds_above_1.25": np.add(np.flatnonzero(ratios > 1.25), 3).tolist(),
            "steady_upload_share": round(counts[-20:].mean() / round_size, 4),
        }
        print(json.dumps(report), flush=True)


if __name__ == "__main__":
    main()
