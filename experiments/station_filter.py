"""Filter policies of the station, simulated in one process on the product's repair step.

    python -m experiments.station_filter WORKLOAD POLICY ...

A policy is a JSON object with fields of `Policy`; '{}' sends no others. The product's is like
'{"max_risk": 1.25, "slope": 0.6, "safe_gap": 1.1, "redundancy": 2, "adapts": true}'.
See journal/station-filter.md.
"""

import json
import sys
from dataclasses import dataclass

import numpy as np

from benchmarks.uploads.coverage import compute_distances, create_patches, reduce_greedily
from refbank.coreset import ArraySource, CoverageState, extend_greedy, repair_bank
from refbank.search import ExactIndex, search_indexes

CAPACITY, ROUND_COUNT, STATION_COUNT, BATCH_SIZE = 4000, 60, 8, 250


def compute_greedy_radii(patches):
    """Return the pooled greedy radius of each round, interpolated between six of them."""
    rounds, radii = [2, 3, 4, 6, 8, 12, 16, 32, ROUND_COUNT - 1], []
    for index in rounds:
        pooled = patches[: index + 1].reshape(-1, patches.shape[-1])
        radii.append(compute_distances(reduce_greedily(pooled, CAPACITY), pooled).max())
    return np.interp(np.log(np.arange(ROUND_COUNT) + 1), np.log(np.add(rounds, 1)), radii)


@dataclass
class Policy:
    """Distances are multiples of the separation; d1 and d2 are those to the two nearest rows."""

    scale: float = 1.0  # the filter threshold
    max_risk: float = np.inf  # a patch with a larger min(d2, 1 + slope * d1) is sent
    slope: float = 1e6
    adapts: bool = False  # lower max_risk by the share of the new patches that is required
    safe_gap: float = np.inf  # no such patch has a larger d2 - d1
    max_row_gap: float = np.inf  # no such patch's row is farther from all other rows
    redundancy: int = 10**6  # redundant patches for each required patch, riskiest first


class Simulation:
    def __init__(self, patches, policy):
        self.patches, self.policy = patches.reshape(-1, patches.shape[-1]), policy
        self.stations = np.arange(len(self.patches)) // BATCH_SIZE % STATION_COUNT
        self.distances = np.full((2, len(self.patches)), np.inf)
        self.nearest_ids = np.full((2, len(self.patches)), -1)
        self.is_sent = np.zeros(len(self.patches), bool)
        self.sent = np.empty(0, np.int64)
        self.state, self.indexes, self.threshold = CoverageState.create_empty(), [], 0.0

    def search_bank(self, rows, excluded_ids=None):
        return search_indexes(self.indexes, self.patches[rows], excluded_row_ids=excluded_ids)

    def update_distances(self, count):
        """Rescore the patches that a station would, and return the exact radius."""
        distances, ids = self.distances[:, :count], self.nearest_ids[:, :count]
        is_stale = ~np.isin(ids, self.state.get_member_ids()).all(axis=0)
        rows = np.flatnonzero(is_stale | (distances[0] > self.policy.scale * self.threshold))
        distances[0, rows], ids[0, rows] = self.search_bank(rows)
        distances[1, rows], ids[1, rows] = self.search_bank(rows, ids[0, rows])
        return distances[0].max()

    def estimate_risks(self, count):
        if not self.threshold:
            return np.zeros(count)
        policy, ids, gaps = self.policy, self.state.get_member_ids(), np.zeros(len(self.sent))
        gaps[ids] = self.search_bank(self.sent[ids], ids)[0] / self.threshold
        first, second = self.distances[:, :count] / self.threshold
        is_eligible = (first > 0.2) & (second - first < policy.safe_gap)
        is_eligible &= (gaps[self.nearest_ids[0, :count]] < policy.max_row_gap) | (first > 1)
        return np.minimum(second, 1 + policy.slope * first) * is_eligible

    def run_round(self, count):
        self.update_distances(count)
        policy, risks, selected = self.policy, self.estimate_risks(count), []
        threshold = policy.scale * self.threshold
        for station in range(STATION_COUNT):
            withheld = np.flatnonzero(~self.is_sent[:count] & (self.stations[:count] == station))
            rows = withheld[self.distances[0, withheld] > threshold]
            result = extend_greedy(
                self.patches[rows], self.distances[0, rows], len(rows), threshold
            )
            required = rows[result.selected_indices]
            max_risk = policy.max_risk - policy.adapts * min(len(required) / BATCH_SIZE, 1)
            at_risk = np.setdiff1d(withheld[risks[withheld] > max_risk], required)
            order = np.argsort(-risks[at_risk])[: policy.redundancy * len(required)]
            selected += [required, at_risk[order]]
        new = np.unique(np.concatenate(selected))
        self.is_sent[new], self.sent = True, np.concatenate([self.sent, new])
        if len(new):
            source = ArraySource(self.patches[self.sent])
            found = search_indexes(self.indexes, self.patches[new])
            result = repair_bank(
                self.state, self.indexes, source, *found, None, capacity=CAPACITY, epsilon=0.002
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
        simulation = Simulation(patches, Policy(**json.loads(policy)))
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
