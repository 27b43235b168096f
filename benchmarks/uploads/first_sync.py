"""Time a station's first sync into an empty bank, and check the order of its selection.

    taskset -c 0-3 python -m benchmarks.uploads.first_sync FEATURES.npy

FEATURES.npy has the shape (image_count, patch_count, dimension). The node runs in another process,
so the CPU time and the peak resident size are the station's.
"""

import argparse
import json
import resource
import tempfile
import time
from pathlib import Path

import numpy as np

from refbank import Station
from refbank.coreset import select_greedy
from refbank.search import compile_kernels
from refbank.testing import LocalCluster
from refbank.vectors import compute_vectors_digest


def add_images(station, path):
    """Map the file for each image, so that it does not count as the station's memory."""
    for index in range(len(np.load(path, mmap_mode="r"))):
        station.add_approved_patches(np.load(path, mmap_mode="r")[index])


def measure_sync(station):
    started_at, cpu_started_at = time.perf_counter(), time.process_time()
    receipts = station.sync_contributions(timeout_seconds=300)
    return receipts, {
        "sync_seconds": round(time.perf_counter() - started_at, 1),
        "cpu_seconds": round(time.process_time() - cpu_started_at, 1),
        "peak_resident_gb": round(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024e-9, 2),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("features", type=Path)
    parser.add_argument("--row-count", type=int, default=16_000, help="the upload budget")
    parser.add_argument("--skip-check", action="store_true")
    options = parser.parse_args()
    features = np.load(options.features, mmap_mode="r")
    compile_kernels()
    with tempfile.TemporaryDirectory() as name, LocalCluster(Path(name, "cluster"), 1) as cluster:
        client = cluster.create_client()
        client.create_part_type("part", dimension=features.shape[2], capacity=options.row_count)
        with Station(
            client,
            "part",
            station_id="s",
            state_directory=Path(name, "s"),
            upload_vectors_per_hour=options.row_count,
        ) as station:
            add_images(station, options.features)
            (receipt,), report = measure_sync(station)
        record = client.get_contribution("part", receipt.contribution_id)
    report["residual_radius"] = round(record.residual_radius, 3)
    if not options.skip_check:
        rows = features.reshape(-1, features.shape[2])
        expected = rows[select_greedy(rows, options.row_count, thread_count=4)]
        report["is_farthest_first"] = receipt.digest == compute_vectors_digest(expected)
    print(json.dumps(report))


if __name__ == "__main__":
    main()
