"""What the guard of listed near copies stops, and what it costs good parts, on the real tiles.

    python -m benchmarks.verdicts.near_copies FEATURE_DIRECTORY [--seeds 0 1 2]

FEATURE_DIRECTORY is the output of benchmarks/verdicts/tile_features.py. The exposures of one tile
are spread over the stations, so each removal has near copies. No held-out part shows such a tile.
"""

import argparse
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.verdicts.promotion_gate import Bank, Tiles
from refbank.testing import LocalCluster

STATION_COUNT, PARTS_PER_UPLOAD, DEFECT_COUNT, NOISE_SHARE = 6, 20, 8, 0.02


def score_parts(bank, parts, **options):
    results = (
        bank.client.score_patches(bank.name, p, timeout_seconds=120, **options) for p in parts
    )
    return np.array([result.distances.max() for result in results])


def run_seed(cluster, tiles, seed):
    uploads = np.split(tiles.approved[: 2 * STATION_COUNT * PARTS_PER_UPLOAD], 2 * STATION_COUNT)
    bank = Bank(cluster, f"tiles-{seed}", 100_000, uploads[0])
    client, name = bank.client, bank.name
    healthy = [bank.submit_parts(p, f"s{i % STATION_COUNT}") for i, p in enumerate(uploads[1:])]
    client.wait_until_published(healthy[-1])
    threshold = np.quantile(score_parts(bank, tiles.good), 0.99)
    candidates = tiles.rng.permutation(tiles.defective)[:100]
    defects = candidates[score_parts(bank, candidates) > threshold][:DEFECT_COUNT]
    noise = NOISE_SHARE * defects.std() * tiles.rng.standard_normal(defects.shape, np.float32)
    bank.submit_parts(defects + noise, "s0")
    faulty = bank.submit_parts(defects, "s1")
    client.wait_until_published(faulty)
    for label, receipts in ("defects", [faulty]), ("one", healthy[:1]), ("half", healthy[1:6]):
        ids = [receipt.contribution_id for receipt in receipts]
        client.retract_contributions(name, ids, reason="benchmark")
        client.wait_until_retracted(name, ids)
        started_at = time.monotonic()
        copies = client.list_near_copies(name, timeout_seconds=900)
        seconds = time.monotonic() - started_at
        time.sleep(2)
        counts = [
            int((score_parts(bank, parts, without_removed_rows=is_guarded) <= threshold).sum())
            for parts in (tiles.good, defects)
            for is_guarded in (False, True)
        ]
        print(
            f"{seed=} retracted={label}: {len(copies)} copies after {seconds:.1f} s; without and "
            f"with their guard, {counts[0]} and {counts[1]} of {len(tiles.good)} good parts pass, "
            f"and {counts[2]} and {counts[3]} of {len(defects)} defects",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("feature_directory", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, LocalCluster(directory, 1) as cluster:
        for seed in arguments.seeds:
            run_seed(cluster, Tiles(arguments.feature_directory, seed), seed)


if __name__ == "__main__":
    main()
