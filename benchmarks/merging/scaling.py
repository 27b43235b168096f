"""How one part type's merge scales with cores and nodes. Each node is pinned to its own cores.

    python -m benchmarks.merging.scaling [--features bank.npy] [--shapes 1x1 1x8 5x1]
    python -m benchmarks.merging.scaling --shapes 5x4 --capacity 2000000 --upload-counts 2400 \\
        --merge-during-uploads
    python -m benchmarks.merging.scaling --shapes 1x16 --capacity 10000000 --profile clustered \\
        --upload-counts 3000 1 1 1 --merge-during-uploads

A shape is NODESxCORES. Each of `--upload-counts` is one batch of uploads, and its time ends when
all of them are published. By default, merges wait for the batch's last acknowledgement, and the
time starts there. The exit status is 1 if that gives different banks for different shapes.
"""

import argparse
import contextlib
import functools
import os
import re
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

from refbank import failpoints
from refbank.errors import RefbankError
from refbank.simulation.mixture import PROFILES, Mixture
from refbank.testing import LocalCluster

PART_TYPE = "panel"
CORES = sorted(os.sched_getaffinity(0))
UPLOAD_THREAD_COUNT = 8
TIMEOUT_SECONDS = 3600
PATCH_COUNT, IDLE_SECONDS = 800, 10


def create_upload_source(options):
    """Return a function from an upload's index to its rows, which no other upload has."""
    count = options.row_count
    if options.features is None:
        mixture = Mixture(options.profile, 0)
        return lambda index: mixture.sample_patches(count, index % 720, index)
    rows = np.load(options.features, mmap_mode="r")
    rows = rows.reshape(-1, rows.shape[-1])
    if sum(options.upload_counts) * count > len(rows):
        sys.exit(f"{options.features} has {len(rows)} rows, too few for --upload-counts")
    order = np.random.default_rng(0).permutation(len(rows) // count)
    return lambda index: np.array(rows[order[index] * count :][:count])


def list_workers(cluster):
    nodes = [psutil.Process(cluster.get_process_id(i)) for i in range(cluster.node_count)]
    return [child for node in nodes for child in node.children() if child.name() != "etcd"]


def measure_peak_gb(cluster):
    """Return the largest peak of resident memory among the running workers."""
    peaks = [0]
    for worker in list_workers(cluster):
        with contextlib.suppress(OSError):
            status = Path(f"/proc/{worker.pid}/status").read_text()
            peaks += map(int, re.findall(r"VmHWM:\s*(\d+)", status))
    return max(peaks) * 1024 / 1e9


def measure_cpu_seconds(client):
    return sum(node.cpu_seconds for node in client.get_status().nodes)


@contextlib.contextmanager
def score_parts(client, part, rate, label):
    """Score `part` open-loop during the block, and print the latencies. Failures are slow."""
    latencies, is_done = [], threading.Event()

    def score_part(due_at):
        try:
            client.score_patches(PART_TYPE, part, timeout_seconds=5)
            latencies.append(time.monotonic() - due_at)
        except RefbankError:
            latencies.append(np.inf)

    def send_parts():
        due_at = time.monotonic()
        while not is_done.wait((due_at := due_at + 1 / rate) - time.monotonic()):
            threads.submit(score_part, due_at)

    with ThreadPoolExecutor(32) as threads:
        threads.submit(send_parts)
        try:
            yield
        finally:
            is_done.set()
    p50, p99 = 1000 * np.quantile(latencies, [0.5, 0.99], method="higher")
    print(f"  {label}: {len(latencies)} parts, p50 {p50:.0f} ms, p99 {p99:.0f} ms")


def publish_batch(cluster, directory, create_upload, indices, options):
    """Return the seconds and core-seconds until `indices` are published, and the manifest."""
    client = cluster.create_client()

    def submit_upload(index):
        return client.submit_contribution(
            PART_TYPE,
            create_upload(index),
            station_id=f"s{index}",
            sequence=1,
            timeout_seconds=TIMEOUT_SECONDS,
        )

    load = contextlib.nullcontext
    if options.parts_per_second and indices.start:
        part = create_upload(indices.start)[:PATCH_COUNT]
        load = functools.partial(score_parts, client, part, options.parts_per_second)
        for label in "warm-up", "before the merge":
            with load(label):
                time.sleep(IDLE_SECONDS)
    started_at, cpu_seconds = time.monotonic(), measure_cpu_seconds(client)
    if options.merge_during_uploads:
        with ThreadPoolExecutor(UPLOAD_THREAD_COUNT) as threads:
            receipts = list(threads.map(submit_upload, indices))
        print(f"  acknowledged after {time.monotonic() - started_at:.1f} s")
    else:
        with failpoints.hold_failpoint(directory, "merge-lease"):
            receipts = list(map(submit_upload, indices))  # The order determines the vector IDs.
            cpu_seconds = measure_cpu_seconds(client)
        started_at = time.monotonic()
    last = max(receipts, key=lambda receipt: receipt.acknowledged_at)
    with load("during the merge"):
        version = client.wait_until_published(last, timeout_seconds=TIMEOUT_SECONDS)
        seconds = time.monotonic() - started_at
    return (
        seconds,
        measure_cpu_seconds(client) - cpu_seconds,
        client.get_manifest(PART_TYPE, version),
    )


def measure_shape(shape, options):
    """Return the seconds of each batch, and the digests of the rows after each."""
    node_count, core_count = map(int, shape.split("x"))
    if node_count * core_count > len(CORES):
        sys.exit(f"shape={shape} needs more than the {len(CORES)} available cores")

    def get_prefix(index):
        return ["taskset", "-c", ",".join(map(str, CORES[index * core_count :][:core_count]))]

    create_upload, durations, digests = create_upload_source(options), [], []
    with (
        tempfile.TemporaryDirectory(prefix="refbank-benchmark-") as name,
        LocalCluster(
            Path(name, "cluster"),
            node_count,
            "etcd",
            tls=True,
            command_prefix=get_prefix,
            environment={failpoints.FAILPOINT_DIRECTORY_VARIABLE: name},
        ) as cluster,
    ):
        dimension = create_upload(0).shape[1]
        cluster.create_client().create_part_type(PART_TYPE, dimension, options.capacity)
        for stop, count in zip(
            np.cumsum(options.upload_counts), options.upload_counts, strict=True
        ):
            seconds, cpu_seconds, manifest = publish_batch(
                cluster, Path(name), create_upload, range(stop - count, stop), options
            )
            durations.append(seconds)
            digests.append(manifest.rows_digest)
            print(
                f"{shape}: {count} uploads in {seconds:.1f} s, {cpu_seconds:.0f} core-s; version "
                f"{manifest.version}, radius {manifest.coverage_radius:.5f}, largest worker "
                f"{measure_peak_gb(cluster):.1f} GB"
            )
        if options.log_directory:
            options.log_directory.mkdir(parents=True, exist_ok=True)
            for index in range(node_count):
                path = options.log_directory / f"{shape}-{index}.log"
                path.write_bytes(cluster.get_log_path(index).read_bytes())
    return np.array(durations), tuple(digests)


def main():
    sys.stdout.reconfigure(line_buffering=True)
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--profile", choices=PROFILES, default="overlapping")
    parser.add_argument("--features", help="a .npy file of rows, which replaces the profile")
    parser.add_argument("--shapes", nargs="+", default=["1x1", "1x8", "5x1"])
    parser.add_argument("--capacity", type=int, default=700_000)
    parser.add_argument("--row-count", type=int, default=4000, help="of an upload")
    parser.add_argument("--upload-counts", type=int, nargs="+", default=[250, 125])
    parser.add_argument("--merge-during-uploads", action="store_true")
    parser.add_argument("--parts-per-second", type=float, help="to score during later batches")
    parser.add_argument("--log-directory", type=Path, help="keep the nodes' logs here")
    options = parser.parse_args()
    results = [measure_shape(shape, options) for shape in options.shapes]
    for shape, (durations, _) in zip(options.shapes[1:], results[1:], strict=True):
        print(f"{shape} over {options.shapes[0]}: {np.round(results[0][0] / durations, 2)}")
    if not options.merge_during_uploads and len({digests for _, digests in results}) > 1:
        sys.exit("the shapes gave different banks")


if __name__ == "__main__":
    main()
