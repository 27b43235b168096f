"""Time a station's sync hour after hour, while its uploads evict rows from a full bank.

    python -m benchmarks.uploads.hourly_sync BANK.npy --dimension 1536 --image-count 4

BANK.npy holds real features, 784 rows for each image. A row of a larger `--dimension` concatenates
neighboring patches. A part has `--image-count` images, so 4 gives 3,136 patches. The station's
clock is simulated, and the node runs in another process, so the CPU time is the station's.
The last line has the CPU time of the last hour over that of the first.
"""

import argparse
import json
import logging
import tempfile
import time
from pathlib import Path

import numpy as np

from refbank import Station
from refbank.search import compile_kernels
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

PART_TYPE = "part"
IMAGE_PATCH_COUNT = 784
NEIGHBOR_SHIFTS = (0, 1, 28, 29, 2, 30)
TIMEOUT_SECONDS = 1800.0
SAMPLE_STRIDE = 97  # of the approved patches whose distance to the bank is measured


class ImageSource:
    """Returns each image once, in a random order."""

    def __init__(self, path, dimension):
        rows = np.load(path, mmap_mode="r")
        count = len(rows) // IMAGE_PATCH_COUNT
        self._images = rows[: count * IMAGE_PATCH_COUNT].reshape(count, IMAGE_PATCH_COUNT, -1)
        self._shifts = NEIGHBOR_SHIFTS[: dimension // rows.shape[1]]
        self._indices = iter(np.random.default_rng(0).permutation(count))

    def take_patches(self, image_count):
        images = self._images[[next(self._indices) for _ in range(image_count)]]
        rows = np.concatenate([np.roll(images, -shift, axis=1) for shift in self._shifts], axis=2)
        return rows.reshape(image_count * IMAGE_PATCH_COUNT, -1)


def fill_bank(client, images, options):
    client.create_part_type(PART_TYPE, options.dimension, options.capacity)
    for index in range(-(-options.capacity // (8 * IMAGE_PATCH_COUNT))):
        receipt = client.submit_contribution(
            PART_TYPE,
            images.take_patches(8),
            station_id=f"other-{index}",
            sequence=1,
            skip_review=True,
            timeout_seconds=TIMEOUT_SECONDS,
        )
    client.wait_until_published(receipt, TIMEOUT_SECONDS)


def measure_sync(client, station):
    started_at, cpu_started_at = time.perf_counter(), time.process_time()
    receipts = station.sync_contributions(timeout_seconds=TIMEOUT_SECONDS)
    report = {
        "seconds": round(time.perf_counter() - started_at, 1),
        "cpu_seconds": round(time.process_time() - cpu_started_at, 1),
        "sent_count": sum(receipt.row_count for receipt in receipts),
    }
    state = station.get_state()
    assert state.last_sync_error is None and not state.held_uploads, state
    if receipts:
        version = client.wait_until_published(receipts[-1], TIMEOUT_SECONDS)
        wait_until(lambda: station.get_state().replica_version >= version, TIMEOUT_SECONDS)
        record = client.get_contribution(PART_TYPE, receipts[-1].contribution_id)
        report["residual_radius"] = round(record.residual_radius, 3)
    return report | {
        "waiting_count": state.waiting_patch_count,
        "used_gb": round(state.used_disk_bytes / 1e9, 2),
        "next_threshold": round(client.get_manifest(PART_TYPE).filter_threshold, 3),
    }


def measure_coverage(station, samples):
    """Return quantiles of the distances from a sample of all approved patches to the bank."""
    verdict = station.inspect_part(np.concatenate(samples), timeout_seconds=TIMEOUT_SECONDS)
    return [round(float(value), 3) for value in np.quantile(verdict.distances, [0.5, 0.99, 1])]


def run_hours(client, directory, images, options):
    hour, samples, cpu_seconds = 0, [], []
    names = "upload_vectors_per_hour", "disk_budget_bytes"
    with Station(
        client,
        PART_TYPE,
        station_id="station",
        state_directory=directory,
        scoring="local",
        clock=lambda: time.time() + 3600 * hour,
        **{name: value for name in names if (value := getattr(options, name))},
    ) as station:
        station.wait_until_ready(TIMEOUT_SECONDS)
        for hour in range(1, options.hour_count + options.idle_hour_count + 1):
            for _ in range(options.part_count * (hour <= options.hour_count)):
                part = images.take_patches(options.image_count)
                station.add_approved_patches(part)
                samples.append(part[::SAMPLE_STRIDE].copy())
            report = measure_sync(client, station)
            report["p50_p99_max_distance"] = measure_coverage(station, samples)
            cpu_seconds.append(report["cpu_seconds"])
            print(json.dumps({"hour": hour} | report), flush=True)
    ratio = cpu_seconds[options.hour_count - 1] / cpu_seconds[0]
    print(f"CPU seconds {cpu_seconds}; hour {options.hour_count} over hour 1: {ratio:.2f}")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("features", type=Path)
    parser.add_argument("--dimension", type=int, default=256)
    parser.add_argument("--image-count", type=int, default=1, help="in each part")
    parser.add_argument("--part-count", type=int, default=72, help="approved in each hour")
    parser.add_argument("--capacity", type=int, default=200_000)
    parser.add_argument("--hour-count", type=int, default=6)
    parser.add_argument("--idle-hour-count", type=int, default=0, help="later, without approvals")
    parser.add_argument("--upload-vectors-per-hour", type=int)
    parser.add_argument("--disk-budget-bytes", type=int)
    return parser.parse_args()


def main():
    options = parse_options()
    logging.disable(logging.WARNING)
    images = ImageSource(options.features, options.dimension)
    compile_kernels()
    with tempfile.TemporaryDirectory() as name, LocalCluster(Path(name, "cluster"), 1) as cluster:
        client = cluster.create_client()
        fill_bank(client, images, options)
        run_hours(client, Path(name, "station"), images, options)


if __name__ == "__main__":
    main()
