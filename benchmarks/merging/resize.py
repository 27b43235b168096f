"""Times a change of capacity, and compares the bank with one that is built for that capacity."""

import argparse
import time

import numpy as np

from refbank.coreset import ArraySource, CoverageState, repair_bank
from refbank.search import ExactIndex
from refbank.simulation.mixture import PROFILES, Mixture

EPSILON = 0.002


def certify_bank(vectors, state, capacity, held_out, thread_count, name):
    """Return the state of a certified bank. An empty `state` takes all of `vectors` as new."""
    ids, new_count = state.get_member_ids(), len(vectors) - state.vector_count
    indexes = [ExactIndex.build(vectors[ids], row_ids=ids)] if len(ids) else []
    started_at = time.perf_counter()
    result = repair_bank(
        *(state, indexes, ArraySource(vectors)),
        *(np.full(new_count, np.inf), np.full(new_count, -1), None),
        capacity=capacity,
        epsilon=EPSILON,
        thread_count=thread_count,
    )
    seconds, new_ids = time.perf_counter() - started_at, result.state.get_member_ids()
    distances, _ = ExactIndex.build(vectors[new_ids]).search(held_out)
    print(
        f"{name:18} {capacity:9} rows {seconds:7.1f} s  radius {result.coverage_radius:.4f}  "
        f"factor {result.certified_factor:.4f}  held-out mean {distances.mean():.4f}  "
        f"new rows {np.isin(new_ids, ids, invert=True).mean():.0%}",
        flush=True,
    )
    return result.state


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--capacity", type=int, default=100_000)
    parser.add_argument("--profile", choices=PROFILES, default="clustered")
    parser.add_argument("--thread-count", type=int, default=2)
    options = parser.parse_args()
    mixture, capacity = Mixture(options.profile, 0), options.capacity
    vectors = np.concatenate([mixture.sample_patches(capacity // 8, i, 0) for i in range(24)])
    arguments = mixture.sample_patches(8000, 0, 1), options.thread_count
    empty = CoverageState.create_empty()
    state = certify_bank(vectors, empty, capacity, *arguments, "built")
    for new_capacity in (capacity // 2, 2 * capacity):
        certify_bank(vectors, state, new_capacity, *arguments, "resized")
        certify_bank(vectors, empty, new_capacity, *arguments, "built")


if __name__ == "__main__":
    main()
