"""Detection, false rejects and the whole-part check on real features, through a cluster.

    python -m benchmarks.verdicts.detection FEATURES_DIRECTORY

The directory is the output of tile_features.py or, with camera faults, tile_fault_features.py.
Each split divides the normal images into approved, held-out and live ones by physical tile, so
that no tile's exposures are on both sides. It prints one JSON line for each split.
"""

import argparse
import json
import logging
import tempfile
import time
from pathlib import Path

import numpy as np

from refbank import Station
from refbank.protocol.outlier_rule import find_high_scores
from refbank.station.calibration.part_model import fit_part_model, summarize_part
from refbank.station.calibration.shift_window import ShiftWindow
from refbank.station.calibration.threshold_rule import compute_threshold_rank
from refbank.testing import LocalCluster

APPROVED_TILE_COUNT, HELD_OUT_TILE_COUNT, CAPACITY = 60, 50, 30_000
SYNC_COUNT = 5
FALSE_REJECT_RATES = (0.01, 0.05, 0.1)
STAINED_TILE_INDEX = 47  # exp1_num_114376.jpg, labelled as normal; it is in no split
RESAMPLE_COUNT, RESAMPLE_PART_COUNT = 500, 99


def shuffle_tiles(tile_indices, image_indices, rng):
    """Return `image_indices` as one array for each physical tile, in random order."""
    tiles = tile_indices[image_indices]
    return [image_indices[tiles == tile] for tile in rng.permutation(np.unique(tiles))]


def inspect_parts(station, parts):
    return [station.inspect_part(part, top_count=1, timeout_seconds=120) for part in parts]


def compute_share(values):
    return round(float(np.mean(values)), 4)


def compare_outlier_rules(scores, defective_scores, tile_indices, unused, stained, rng):
    """Return the mean (detection rate, false-reject rate) of many calibrations at a rate of 1%."""
    results = {}
    for _ in range(RESAMPLE_COUNT):
        order = np.concatenate(shuffle_tiles(tile_indices, unused, rng))
        clean = order[:RESAMPLE_PART_COUNT]
        live = order[~np.isin(tile_indices[order], tile_indices[clean])]
        for name, indices in ("clean", clean), ("stained", np.r_[stained, clean[len(stained) :]]):
            values = scores[indices]
            for rule, kept in ("all", values), ("default", values[~find_high_scores(values)]):
                rank = compute_threshold_rank(len(values), 0.01, len(values) - len(kept))
                threshold = np.sort(kept)[-rank]
                rates = np.mean(defective_scores > threshold), np.mean(scores[live] > threshold)
                results.setdefault(f"{name}, {rule}", []).append(rates)
    return {name: np.mean(rates, axis=0).round(4).tolist() for name, rates in results.items()}


def measure_part_check(normal, faults, held_out, healthy):
    """Return the share that is flagged, and after how many parts a shift is reported."""
    model = fit_part_model([summarize_part(normal[i]) for i in held_out], exclude_outliers=True)
    report, window = {}, ShiftWindow(normal.shape[-1])
    seconds, flags, shifts = [], [], []
    for index in healthy:
        part, started_at = np.array(normal[index]), time.thread_time()
        window.add_offset(model.compute_offset(summary := summarize_part(part)))
        flags.append(model.find_difference(summary) is not None)
        seconds.append(time.thread_time() - started_at)
        shifts.append(window.has_shift)
    report["healthy"] = {"flagged": compute_share(flags), "during_shift": compute_share(shifts)}
    report["median_ms"] = round(1000 * float(np.median(seconds)), 3)
    for name, parts in faults.items():
        summaries, window = [summarize_part(p) for p in parts], ShiftWindow(normal.shape[-1])
        for index in healthy[-50:]:
            window.add_offset(model.compute_offset(summarize_part(normal[index])))
        shifts = [bool(window.add_offset(model.compute_offset(item))) for item in summaries]
        report[name] = {
            "flagged": compute_share([bool(model.find_difference(item)) for item in summaries]),
            "parts_until_shift": shifts.index(True) + 1 if any(shifts) else None,
        }
    return report


def measure_split(client, station, directory, seed):
    normal, defective = (np.load(directory / f"tile_{k}.npy", "r") for k in ("normal", "defective"))
    paths = sorted(directory.glob("tile_fault_*.npy"))
    faults = {path.stem.removeprefix("tile_fault_"): np.load(path, "r") for path in paths}
    tile_indices, rng = (
        np.load(directory / "tile_normal_sources.npy")[0],
        np.random.default_rng(seed),
    )
    is_stained = tile_indices == STAINED_TILE_INDEX
    tiles = shuffle_tiles(tile_indices, np.flatnonzero(~is_stained), rng)
    end = APPROVED_TILE_COUNT + HELD_OUT_TILE_COUNT
    approved, held_out, live = map(
        np.concatenate, (tiles[:APPROVED_TILE_COUNT], tiles[APPROVED_TILE_COUNT:end], tiles[end:])
    )
    for indices in np.array_split(approved, SYNC_COUNT):
        for index in indices:
            station.add_approved_patches(normal[index])
        receipts = station.sync_contributions(timeout_seconds=300)
        for upload in station.get_state().held_uploads:
            client.approve_contribution(station.part_type, upload.contribution_id)
        for receipt in receipts + station.sync_contributions(timeout_seconds=300):
            client.wait_until_published(receipt)
    scores, unused = np.zeros(len(normal)), np.r_[held_out, live]
    scored = np.r_[unused, np.flatnonzero(is_stained)]
    scores[scored] = [v.score for v in inspect_parts(station, (normal[i] for i in scored))]
    defective_scores = np.array([v.score for v in inspect_parts(station, defective)])
    report = {"seed": seed, "auroc": compute_share(defective_scores[:, None] > scores[live])}
    for rate in reversed(FALSE_REJECT_RATES):
        parts = (normal[index] for index in held_out)
        calibration = station.calibrate_threshold(parts, rate, timeout_seconds=300)
        report[rate] = {
            "outlier_count": len(calibration.outlier_indices),
            "false_reject_rate": compute_share(scores[live] > calibration.threshold),
            "detection_rate": compute_share(defective_scores > calibration.threshold),
        }
    report["passed_share"] = {
        name: compute_share([v.outcome == "pass" for v in inspect_parts(station, parts[::4])])
        for name, parts in faults.items()
    }
    report["outliers"] = compare_outlier_rules(
        scores, defective_scores, tile_indices, unused, np.flatnonzero(is_stained), rng
    )
    report["whole_parts"] = measure_part_check(
        normal, faults, held_out[:RESAMPLE_PART_COUNT], np.r_[approved, live]
    )
    return report


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("features_directory", type=Path)
    parser.add_argument("--split-count", type=int, default=5)
    parser.add_argument("--first-seed", type=int, default=5, help="0 to 4 chose the constants")
    options = parser.parse_args()
    logging.disable(logging.WARNING)
    dimension = np.load(options.features_directory / "tile_normal.npy", "r").shape[-1]
    with tempfile.TemporaryDirectory() as name, LocalCluster(Path(name, "cluster"), 1) as cluster:
        client = cluster.create_client()
        for seed in range(options.first_seed, options.first_seed + options.split_count):
            part_type = client.create_part_type(f"split-{seed}", dimension, CAPACITY)
            with Station(
                client,
                part_type.name,
                station_id="s1",
                state_directory=Path(name, part_type.name),
                scoring="cluster",
                upload_vectors_per_hour=10**6,
            ) as station:
                report = measure_split(client, station, options.features_directory, seed)
            print(json.dumps(report), flush=True)


if __name__ == "__main__":
    main()
