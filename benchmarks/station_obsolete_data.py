"""Detection after obsolete data is retracted, while the station's held-out parts are obsolete too.

    python benchmarks/station_obsolete_data.py NORMAL.npy DEFECTIVE.npy

Both files have the shape (images, patches, dimension). The old lighting is the same features plus a
constant vector. The bank holds both lightings, and the station calibrates under the old one.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path

import numpy as np

from refbank import Station
from refbank.testing import LocalCluster

APPROVED_COUNT, HELD_OUT_COUNT, LIVE_COUNT, CAPACITY = 60, 199, 200, 20_000
FALSE_REJECT_RATE = 0.01


def measure_verdicts(station, live, defective):
    def compute_scores(parts):
        return np.array(
            [station.inspect_part(p, top_count=1, timeout_seconds=120).score for p in parts]
        )

    normal_scores, defective_scores = compute_scores(live), compute_scores(defective)
    while (state := station.get_state()).calibration.version < state.floor_version:
        time.sleep(0.1)
    report = {"needs_recalibration": state.needs_recalibration}
    for name in ("threshold", "uncapped_threshold"):
        threshold = getattr(state.calibration, name)
        report[name] = {
            "value": round(threshold, 3),
            "detected_count": int((defective_scores > threshold).sum()),
            "false_reject_count": int((normal_scores > threshold).sum()),
        }
    return report


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("normal", type=Path)
    parser.add_argument("defective", type=Path)
    parser.add_argument("--shift", type=float, default=1.0, help="in RMS radii of the features")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    normal, defective = (np.load(path, "r") for path in (options.normal, options.defective))
    rng, dimension = np.random.default_rng(options.seed), normal.shape[-1]
    counts = np.cumsum([APPROVED_COUNT, APPROVED_COUNT, HELD_OUT_COUNT, LIVE_COUNT])
    old, new, held_out, live, _ = np.split(rng.permutation(len(normal)), counts)
    radius = np.sqrt(normal[old].reshape(-1, dimension).var(axis=0).sum())
    shift = np.float32(options.shift * radius / np.sqrt(dimension))
    with tempfile.TemporaryDirectory() as name, LocalCluster(Path(name, "cluster"), 1) as cluster:
        client = cluster.create_client()
        client.create_part_type("tile", dimension, CAPACITY)
        receipts = [
            client.submit_contribution("tile", rows, station_id="x", sequence=i, skip_review=True)
            for i, rows in enumerate([normal[old] + shift, normal[new]])
        ]
        client.wait_until_published(receipts[-1])
        with Station(
            client, "tile", station_id="s1", state_directory=Path(name, "s1"), scoring="cluster"
        ) as station:
            station.calibrate_threshold((normal[i] + shift for i in held_out), FALSE_REJECT_RATE)
            print(json.dumps({"before": measure_verdicts(station, normal[live], defective)}))
            client.retract_contribution("tile", receipts[0].contribution_id, reason="obsolete")
            client.wait_until_retracted("tile", receipts[0].contribution_id)
            print(json.dumps({"after": measure_verdicts(station, normal[live], defective)}))


if __name__ == "__main__":
    main()
