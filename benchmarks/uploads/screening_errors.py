"""Both error rates of the screening rule and of its alternatives, without a cluster.

Six stations sync in each round, and six of a new plant join at half time. Their features drift,
and some syncs hold a rare mode or duplicates. A held healthy upload is approved at once.
"""

import argparse
import collections
import contextlib
import itertools
from concurrent.futures import ProcessPoolExecutor
from unittest import mock

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.uploads.screening_workloads import FAULTS, WORKLOAD_NAMES, create_workload
from refbank.banks.contributions import CONTRIBUTION_DTYPE
from refbank.coreset import extend_greedy
from refbank.search import ExactIndex
from refbank.server.review import outliers, screening_rule
from refbank.server.review.screening_rule import (
    AcceptedRows,
    ScreeningState,
    assess_upload,
    charge_upload,
)

CAPACITIES = {"small": 2000, "full": 20_000, "filling": 2_000_000}
RULES = {
    "default": {},
    "distance only": {"_NORM_FACTOR": 0.0, "_MINOR_SHARE_FACTOR": np.inf},
    "norm only": {"_FAR_FACTOR": 0.0, "_MINOR_SHARE_FACTOR": np.inf},
    "noise from 1.3": {"_NOISE_FACTOR": 1.3},
    "no noise test": {"_MINOR_SHARE_FACTOR": np.inf},
    "not whitened": {"_SHRINKAGE": 100.0},
    "never preliminary": {"_PRELIMINARY_ROW_COUNT": 0},
    "no margin": {"_MARGIN": 0.0},
    "no tolerated share": {"_TOLERATED_SHARE": 0.0},
    "one vote": {"_VOTE_COUNT": 1},
}


class Ledger:
    def __init__(self, capacity):
        self.capacity, self._rows, self._entries = capacity, np.empty((2**21, 256), "f4"), []
        self._row_count = 0

    def add_upload(self, station_index, vectors):
        self._entries.append((self._row_count, len(vectors), station_index))
        self._rows[self._row_count :][: len(vectors)] = vectors
        self._row_count += len(vectors)

    def get_accepted(self):
        table = np.zeros(len(self._entries), CONTRIBUTION_DTYPE)
        table[["first_vector_id", "row_count", "station_index"]] = self._entries
        return AcceptedRows(table, self._rows.__getitem__, self.capacity)

    @contextlib.contextmanager
    def undo_uploads(self):
        saved = list(self._entries), self._row_count
        yield
        self._entries, self._row_count = saved


class Screen:
    """Screens as a node does, under one rule. The reference is refitted for each version."""

    def __init__(self, ledger, rule):
        self._ledger, self._rule, self._reference = ledger, rule, None
        self.states = collections.defaultdict(ScreeningState)

    @contextlib.contextmanager
    def _apply_rule(self):
        with contextlib.ExitStack() as stack:
            for name, value in RULES[self._rule].items():
                module = outliers if hasattr(outliers, name) else screening_rule
                stack.enter_context(mock.patch.object(module, name, value))
            yield

    def refit_reference(self):
        with self._apply_rule():
            self._reference = self._ledger.get_accepted().fit_reference()

    def find_hold_reason(self, station_index, vectors):
        if self._reference is None:
            return None
        state, accepted = self.states[station_index], self._ledger.get_accepted()
        with self._apply_rule():
            assessment = assess_upload(self._reference, vectors, vectors[:0], state)
            if assessment.cost > 0:
                own_rows = accepted.sample_station(station_index)
                assessment = assess_upload(self._reference, vectors, own_rows, state)
        outcome = charge_upload(state, assessment, vectors.data.hex()[:64], accepted.cost_limit)
        if isinstance(outcome, str):
            return outcome
        self.states[station_index] = outcome
        return None


def sample_sync(workload, rng, station_index, progress, drift):
    patches = workload.sample_parts(station_index, workload.images_per_sync).reshape(-1, 256)
    kind = rng.choice(["plain", "rare mode", "duplicates"], p=[0.8, 0.1, 0.1])
    if kind == "rare mode":
        patches = np.concatenate([patches, workload.sample_rare_mode(rng, rng.integers(1, 100))])
    elif kind == "duplicates":
        patches = np.tile(patches[:400], (4, 1))
    return kind, patches * np.float32(1 + 0.2 * progress) + np.float32(progress) * drift


def summarize_patches(patches, index, threshold):
    """Return the uncovered patches in farthest-first order, as a station does."""
    distances = index.search(patches)[0] if threshold else np.full(len(patches), np.inf)
    return patches[extend_greedy(patches, distances, len(patches), threshold).selected_indices]


def count_admitted_faults(ledger, screen, rng, patches, counts):
    """A known and a new station send each fault once whole, and in 40 uploads of 16 rows."""
    for (fault, apply_fault), station_index in itertools.product(FAULTS.items(), (0, 13)):
        faulty_rows = apply_fault(rng, patches)
        state = screen.states.pop(station_index, None)
        counts[fault, "uploads"] += 1
        counts[fault, "passed"] += screen.find_hold_reason(station_index, faulty_rows) is None
        with ledger.undo_uploads():
            for rows in np.split(rng.permutation(faulty_rows)[:640], 40):
                if screen.find_hold_reason(station_index, rows) is None:
                    ledger.add_upload(station_index, rows)
                    counts[fault, "small rows"] += len(rows)
        screen.states[station_index] = state or ScreeningState()


def simulate_bank(job):
    name, state, seed, options = job
    threadpool_limits(1)
    workload = create_workload(name, seed, options.features_directory)
    rng, ledger = np.random.default_rng(seed), Ledger(CAPACITIES[state])
    screens = {rule: Screen(ledger, rule) for rule in options.rules}
    counts = {rule: collections.Counter() for rule in screens}
    bank, index, threshold = np.empty((0, 256), np.float32), None, 0.0
    # By the end, the gain has risen by 20% and the mean has moved by 30% of the spread.
    spread = np.linalg.norm(workload.sample_parts(0, 1)[0].std(axis=0))
    drift = np.float32(rng.standard_normal(256) * 0.3 * spread / 16)
    for round_index in range(options.round_count):
        progress, uploads = round_index / options.round_count, []
        for station_index in range(6 if progress < 0.5 else 12):
            kind, patches = sample_sync(workload, rng, station_index, progress, drift)
            if len(vectors := summarize_patches(patches, index, threshold)) == 0:
                continue
            for rule, screen in screens.items():
                counts[rule]["syncs"] += 1
                if reason := screen.find_hold_reason(station_index, vectors):
                    counts[rule]["held"] += 1
                    screen.states[station_index] = ScreeningState(is_approved=True)
                    if rule == "default":
                        print(f"  {job[:3]} round {round_index}, {kind}, {len(vectors)}: {reason}")
            ledger.add_upload(station_index, vectors)
            uploads.append(vectors)
            for screen in screens.values() if round_index == 0 else ():
                screen.refit_reference()
        if state != "filling":
            bank = np.concatenate([bank, *uploads])
            result = extend_greedy(bank, np.full(len(bank), np.inf), ledger.capacity, 0.0)
            bank = bank[result.selected_indices]
            threshold = float(result.selection_distances[-1]) * (len(bank) == ledger.capacity)
            index = ExactIndex.build(bank)
        for rule, screen in screens.items():
            screen.refit_reference()
            if round_index in (0, options.round_count - 1):
                patches = workload.sample_parts(0, 2).reshape(-1, 256)
                count_admitted_faults(ledger, screen, rng, patches, counts[rule])
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--features-directory", help="output of tile_features.py")
    parser.add_argument("--workloads", nargs="+", choices=WORKLOAD_NAMES)
    parser.add_argument("--rules", nargs="+", choices=RULES, default=["default"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[0])
    parser.add_argument("--round-count", type=int, default=20)
    parser.add_argument("--process-count", type=int, default=2)
    options = parser.parse_args()
    names = options.workloads or WORKLOAD_NAMES[: None if options.features_directory else -1]
    jobs = list(itertools.product(names, CAPACITIES, options.seeds, [options]))
    totals = collections.defaultdict(collections.Counter)
    with ProcessPoolExecutor(options.process_count) as pool:
        for job, counts in zip(jobs, pool.map(simulate_bank, jobs), strict=True):
            for rule in options.rules:
                totals[rule, job[0]].update(counts[rule])
    for rule, name in itertools.product(options.rules, names):
        counts = totals[rule, name]
        print(f"{rule}, {name}: held {counts['held']} of {counts['syncs']} healthy syncs")
        for fault in FAULTS:
            upload_count = counts[fault, "uploads"]
            print(
                f"    {fault}: {counts[fault, 'passed']} of {upload_count} passed; "
                f"{counts[fault, 'small rows'] / upload_count:.0f} of 640 rows in small uploads"
            )


if __name__ == "__main__":
    main()
