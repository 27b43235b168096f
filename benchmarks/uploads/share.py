"""How much of the approved patches stations upload, as a bank matures.

    python -m benchmarks.uploads.share [WORKLOAD ...] [--drift 1] [--features-directory D]

A scale model with real syncs: amounts are in capacities, and a year of 24 stations that approve
57,600 patches an hour is 6,000 capacities of 2M. A workload is a profile name, or `tile`, which
ends with its images. `--drift` moves all patches by that distance in every 1,000 capacities, each
time in a new direction; the patches of one component are about 1 from its center.
"""

import argparse
import contextlib
import itertools
import json
import tempfile
from pathlib import Path

import numpy as np

from refbank import Station
from refbank.simulation.mixture import DIMENSION, Mixture
from refbank.testing import LocalCluster

STATION_COUNT = 4
HOURLY_CAPACITIES = 0.69
ROUND_GROWTH, MAX_ROUND_CAPACITIES = 0.05, 40  # A later round stands for many hours.
DRIFT_PERIOD_CAPACITIES = 1000


def create_sampler(workload, options):
    """Return a function of a patch count, a station, a round and the capacities so far."""
    if workload == "tile":
        images = np.load(options.features_directory / "tile_normal.npy", mmap_mode="r")
        tile_ids = np.load(options.features_directory / "tile_normal_sources.npy")[0]
        ranks = np.random.default_rng(0).permutation(tile_ids.max() + 1)[tile_ids]
        patches = itertools.chain.from_iterable(images[i] for i in np.argsort(ranks))
        return lambda count, *_: np.array(list(itertools.islice(patches, count)))
    mixture = Mixture(workload, 0)
    directions = np.random.default_rng(0).standard_normal((100, DIMENSION)) / DIMENSION**0.5

    def sample_patches(count, station_index, round_index, age):
        steps = np.clip(age / DRIFT_PERIOD_CAPACITIES - np.arange(len(directions)), 0, 1)
        offset = (options.drift * steps @ directions).astype(np.float32)
        return mixture.sample_patches(count, station_index, round_index) + offset

    return sample_patches


def sync_station(client, station):
    """Return the receipts of one sync. Screening may hold drifted patches, which are approved."""
    receipts = station.sync_contributions(timeout_seconds=300)
    while held_uploads := station.get_state().held_uploads:
        for upload in held_uploads:
            client.approve_contribution(station.part_type, upload.contribution_id)
        receipts += station.sync_contributions(timeout_seconds=300)
    return receipts


def measure_workload(client, workload, directory, options):
    capacity, sample_patches = options.capacity, create_sampler(workload, options)
    client.create_part_type(workload, DIMENSION, capacity)
    approved = uploaded = reported_approved = reported_uploaded = 0.0
    with contextlib.ExitStack() as stack:
        stations = [
            stack.enter_context(
                Station(
                    client,
                    workload,
                    station_id=f"s{index}",
                    state_directory=directory / f"{workload}-{index}",
                    scoring="cluster",
                    upload_vectors_per_hour=10**9,
                    disk_budget_bytes=options.disk_budget_bytes,
                )
            )
            for index in range(STATION_COUNT)
        ]
        for round_index in itertools.count():
            size = np.clip(ROUND_GROWTH * approved, HOURLY_CAPACITIES, MAX_ROUND_CAPACITIES)
            count, receipts, is_last = int(size * capacity / STATION_COUNT), [], False
            for index, station in enumerate(stations):
                if len(patches := sample_patches(count, index, round_index, approved)):
                    station.add_approved_patches(patches)
                approved, is_last = approved + len(patches) / capacity, len(patches) < count
                receipts += sync_station(client, station)
            for receipt in receipts:
                client.wait_until_published(receipt)
            uploaded += sum(receipt.row_count for receipt in receipts) / capacity
            is_last |= approved >= options.capacities
            if is_last or approved >= max(2 * reported_approved, 8):
                share = (uploaded - reported_uploaded) / (approved - reported_approved)
                report = {
                    "workload": workload,
                    "approved": round(approved),
                    "uploaded": round(uploaded, 1),
                    "recent_share": round(share, 5),
                    "radius": round(client.get_manifest(workload).coverage_radius, 3),
                }
                print(json.dumps(report), flush=True)
                reported_approved, reported_uploaded = approved, uploaded
            if is_last:
                return


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("workloads", nargs="*", default=["clustered", "overlapping"])
    parser.add_argument("--capacity", type=int, default=1000)
    parser.add_argument("--capacities", type=int, default=6000, help="of approved patches")
    parser.add_argument("--drift", type=float, default=0.0)
    parser.add_argument("--disk-budget-bytes", type=int, default=2**27, help="of each station")
    parser.add_argument("--features-directory", type=Path, help="from tile_features.py")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory, "cluster"), 1) as cluster,
    ):
        for workload in options.workloads:
            measure_workload(cluster.create_client(), workload, Path(directory), options)


if __name__ == "__main__":
    main()
