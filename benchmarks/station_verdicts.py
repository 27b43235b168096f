"""False-reject and detection rates of a station's verdicts on real features, through a cluster.

    python benchmarks/station_verdicts.py NORMAL.npy DEFECTIVE.npy

Both files have the shape (images, patches, dimension). Each split divides the normal images at
random into approved, held-out and live ones.
"""

import argparse
import json
import tempfile
from pathlib import Path

import numpy as np

from refbank import Station
from refbank.testing import LocalCluster

APPROVED_COUNT, HELD_OUT_COUNT, CAPACITY = 350, 299, 30_000
PARTS_PER_SYNC = 70
FALSE_REJECT_RATES = (0.01, 0.05, 0.1)


def compute_scores(station, parts):
    verdicts = [station.inspect_part(part, top_count=1, timeout_seconds=120) for part in parts]
    assert {verdict.outcome for verdict in verdicts} <= {"pass", "fail"}
    return np.array([verdict.score for verdict in verdicts])


def measure_split(client, station, normal, defective, seed):
    order = np.random.default_rng(seed).permutation(len(normal))
    approved, held_out, live = np.split(order, [APPROVED_COUNT, APPROVED_COUNT + HELD_OUT_COUNT])
    for indices in approved.reshape(-1, PARTS_PER_SYNC):
        for index in indices:
            station.add_approved_patches(normal[index])
        for receipt in station.sync_contributions(timeout_seconds=300):
            client.wait_until_published(receipt)
    thresholds = {
        rate: station.calibrate_threshold((normal[index] for index in held_out), rate).threshold
        for rate in FALSE_REJECT_RATES
    }
    normal_scores = compute_scores(station, (normal[index] for index in live))
    defective_scores = compute_scores(station, defective)
    report = {"seed": seed, "auroc": np.mean(defective_scores[:, None] > normal_scores).round(4)}
    for rate, threshold in thresholds.items():
        report[rate] = {
            "false_reject_rate": np.mean(normal_scores > threshold).round(4),
            "detection_rate": np.mean(defective_scores > threshold).round(4),
        }
    return report


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("normal", type=Path)
    parser.add_argument("defective", type=Path)
    parser.add_argument("--split-count", type=int, default=3)
    options = parser.parse_args()
    normal, defective = (np.load(path, "r") for path in (options.normal, options.defective))
    with tempfile.TemporaryDirectory() as name, LocalCluster(Path(name, "cluster")) as cluster:
        client = cluster.create_client()
        for seed in range(options.split_count):
            part_type = client.create_part_type(f"split-{seed}", normal.shape[-1], CAPACITY)
            with Station(
                client,
                part_type.name,
                station_id="s1",
                state_directory=Path(name, part_type.name),
                upload_vectors_per_hour=APPROVED_COUNT * normal.shape[1],
            ) as station:
                report = measure_split(client, station, normal, defective, seed)
            print(json.dumps(report), flush=True)


if __name__ == "__main__":
    main()
