"""Coverage of all raw approved patches, and the share uploaded, through a real cluster.

    python -m benchmarks.uploads.coverage [WORKLOAD ...] [--threshold-scale 0.9] [--no-recheck]

A workload is a profile name, or a .npy file of shape (images, patches, dimension). In each round,
a simulated hour, every station approves new patches and syncs. Radii are over all patches approved
so far, relative to greedy selection from those patches pooled.
"""

import argparse
import contextlib
import json
import tempfile
from pathlib import Path

import msgspec
import numpy as np

from refbank import Client, Station
from refbank.coreset import select_greedy
from refbank.search import ExactIndex
from refbank.simulation.mixture import PROFILES, Mixture
from refbank.testing import LocalCluster

HELD_OUT_COUNT = 10_000
MAX_SETTLING_ROUND_COUNT = 50
# The greedy radius is recomputed when the input has grown by this factor. It grows with the
# input, so the ratios in between are slightly overstated.
REFERENCE_GROWTH = 1.2


class PolicyClient(Client):
    """Changes what a station learns of the bank, to measure other policies on unchanged code."""

    threshold_scale, rechecks = 1.0, True

    def get_manifest(self, *arguments, **options):
        manifest = super().get_manifest(*arguments, **options)
        threshold = manifest.filter_threshold * self.threshold_scale
        return msgspec.structs.replace(manifest, filter_threshold=threshold)

    def list_removed_vector_ids(self, *arguments, **options):
        removed_ids = super().list_removed_vector_ids(*arguments, **options)
        return removed_ids if self.rechecks else removed_ids[:0]


def create_patches(workload, round_count, station_count, batch_size, seed=0):
    """Return the patches as (round, station, patch, dimension), and held-out patches."""
    if workload in PROFILES:
        mixture = Mixture(workload, seed)
        batches = [
            [mixture.sample_patches(batch_size, station, hour) for station in range(station_count)]
            for hour in range(round_count)
        ]
        count = HELD_OUT_COUNT // station_count
        held_out = [mixture.sample_patches(count, s, round_count) for s in range(station_count)]
        return np.array(batches), np.concatenate(held_out)
    images = np.load(workload, mmap_mode="r")
    count = round_count * station_count * batch_size
    image_count = -(-(count + HELD_OUT_COUNT) // images.shape[1]) + 1
    order = np.random.default_rng(seed).permutation(len(images))[:image_count]
    rows = images[order].reshape(-1, images.shape[2]).astype(np.float32)
    return rows[:count].reshape(round_count, station_count, batch_size, -1), rows[-HELD_OUT_COUNT:]


def compute_distances(bank, patches):
    return ExactIndex.build(bank).search(patches)[0]


def reduce_greedily(vectors, capacity):
    return vectors[select_greedy(vectors, min(capacity, len(vectors)))]


def compute_radii(patches, banks):
    """Yield each round's radius over all patches so far. `banks` holds (vectors, vector IDs)."""
    pooled = patches.reshape(-1, patches.shape[-1])
    distances, nearest_ids = np.full(len(pooled), np.inf), np.full(len(pooled), -1)
    previous_ids = []
    for index, (vectors, ids) in enumerate(banks):
        count = (index + 1) * len(pooled) // len(patches)
        is_stale = ~np.isin(nearest_ids[:count], ids)
        distances[:count][is_stale] = np.inf
        for is_patch, is_row in ((is_stale, ids >= 0), (~is_stale, ~np.isin(ids, previous_ids))):
            if is_patch.any() and is_row.any():
                rows = np.flatnonzero(is_patch)
                found, row_indices = ExactIndex.build(vectors[is_row]).search(pooled[rows])
                is_nearer = found < distances[rows]
                distances[rows[is_nearer]] = found[is_nearer]
                nearest_ids[rows[is_nearer]] = ids[is_row][row_indices[is_nearer]]
        previous_ids = ids
        yield distances[:count].max()


class Fleet:
    def __init__(self, stack, client, part_type, station_count):
        self._client, self._hour = client, 0
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.stations = [
            stack.enter_context(
                Station(
                    client,
                    part_type,
                    station_id=f"s{index}",
                    state_directory=directory / str(index),
                    clock=lambda: 3600.0 * self._hour,
                )
            )
            for index in range(station_count)
        ]

    def run_round(self):
        """Sync all stations, wait for the publication, and return the uploaded row count."""
        self._hour += 1
        receipts = []
        for station in self.stations:
            receipts += station.sync_contributions(timeout_seconds=300)
            state = station.get_state()
            assert (state.last_sync_error, state.waiting_patch_count) == (None, 0), state
        for receipt in receipts:
            self._client.wait_until_published(receipt)
        return sum(receipt.row_count for receipt in receipts)


def measure_workload(client, part_type, workload, options):
    patches, held_out = create_patches(
        workload, options.round_count, options.station_count, options.batch_size, options.seed
    )
    dimension, capacity = patches.shape[-1], options.capacity
    client.create_part_type(part_type, dimension=dimension, capacity=capacity)
    upload_counts, banks = [], []
    with contextlib.ExitStack() as stack:
        fleet = Fleet(stack, client, part_type, options.station_count)
        for batches in patches:
            for station, batch in zip(fleet.stations, batches, strict=True):
                station.add_approved_patches(batch)
            upload_counts.append(fleet.run_round())
            banks.append((client.export_vectors(part_type), client.export_vector_ids(part_type)))
        settling_counts = []
        while len(settling_counts) < MAX_SETTLING_ROUND_COUNT and (count := fleet.run_round()):
            settling_counts.append(count)

    ratios, plain_bank, reference_count = [], np.empty((0, dimension), np.float32), 0
    for index, radius in enumerate(compute_radii(patches, banks)):
        pooled = patches[: index + 1].reshape(-1, dimension)
        new_patches = patches[index].reshape(-1, dimension)
        plain_bank = reduce_greedily(np.concatenate([plain_bank, new_patches]), capacity)
        if len(banks[index][0]) == capacity < len(pooled):
            if len(pooled) > REFERENCE_GROWTH * reference_count or index == len(banks) - 1:
                greedy_bank, reference_count = reduce_greedily(pooled, capacity), len(pooled)
                greedy_radius = compute_distances(greedy_bank, pooled).max()
            ratios.append(round(float(radius / greedy_radius), 3))
    final_banks = {
        "settled": client.export_vectors(part_type),
        "greedy": greedy_bank,
        "plain_re_reduction": plain_bank,
        "random": pooled[np.random.default_rng(0).permutation(len(pooled))[:capacity]],
    }
    steady_counts = upload_counts[-(len(upload_counts) // 3) :]
    report = {
        "workload": Path(workload).name,
        "worst_ratio": max(ratios),
        "median_ratio": round(float(np.median(ratios)), 3),
        "steady_upload_share": round(float(np.mean(steady_counts)) / len(new_patches), 4),
        "total_upload_share": round(sum(upload_counts + settling_counts) / len(pooled), 4),
        "settling_upload_counts": settling_counts,
    }
    for name, bank in final_banks.items():
        distances = compute_distances(bank, held_out)
        report[name] = {
            "ratio": round(float(compute_distances(bank, pooled).max() / greedy_radius), 3),
            "held_out_mean": round(float(distances.mean()), 4),
            "held_out_p99.9": round(float(np.quantile(distances, 0.999)), 4),
        }
    return {**report, "ratio_by_round": ratios}


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("workloads", nargs="*", default=list(PROFILES))
    parser.add_argument("--capacity", type=int, default=4000)
    parser.add_argument("--round-count", type=int, default=60)
    parser.add_argument("--station-count", type=int, default=8)
    parser.add_argument("--batch-size", type=int, default=250)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--threshold-scale", type=float, default=1.0)
    parser.add_argument("--no-recheck", action="store_true")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(directory) as cluster,
        PolicyClient.from_config(cluster.client_config_path) as client,
    ):
        client.threshold_scale, client.rechecks = options.threshold_scale, not options.no_recheck
        for index, workload in enumerate(options.workloads):
            print(json.dumps(measure_workload(client, f"p{index}", workload, options)), flush=True)


if __name__ == "__main__":
    main()
