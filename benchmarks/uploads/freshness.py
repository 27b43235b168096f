"""The time from an approval to a verdict of another station, while a part type is busy.

    python -m benchmarks.uploads.freshness [--capacity 100000] [--interval-seconds 1.5]

The bank is full. By default it gets 4,000 rows every 1.5 s, as from 2,400 stations that sync
hourly. Stations approve a part and sync at random moments, and another one judges parts on its own
replica. The time ends with its first verdict in a version that lists the approval. For an idle part
type, pass `--interval-seconds 0 --writer-count 1`.
"""

import argparse
import itertools
import random
import re
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.uploads.pinned_cluster import (
    NODE_COUNT,
    add_cluster_options,
    create_rows,
    create_seed_rows,
    open_pinned_cluster,
)
from refbank import Station
from refbank.simulation.mixture import DIMENSION

UPLOAD_ROW_COUNT, PATCH_COUNT, FILL_ROW_COUNT = 4000, 800, 48_000
WARMUP_SECONDS = 15.0


def fill_bank(client, options):
    client.create_part_type("part", DIMENSION, options.capacity)
    rows = create_seed_rows(options, 0, options.capacity + FILL_ROW_COUNT)
    for index, part in enumerate(np.array_split(rows, len(rows) // FILL_ROW_COUNT)):
        receipt = client.submit_contribution(
            "part", part, station_id=f"seed{index}", sequence=1, timeout_seconds=900
        )
    client.wait_until_published(receipt)


def send_uploads(client, options, stream_indices, stopped):
    """Return the time that each acknowledgement took."""

    def send_upload(index):
        rows, started_at = create_rows(options, 0, UPLOAD_ROW_COUNT, index), time.monotonic()
        client.submit_contribution("part", rows, station_id=f"load{index}", sequence=1)
        return time.monotonic() - started_at

    with ThreadPoolExecutor(64) as pool:
        futures = []
        while options.interval_seconds and not stopped.wait(options.interval_seconds):
            futures.append(pool.submit(send_upload, next(stream_indices)))
    return [future.result() for future in futures]


def run_trials(cluster, options, directory):
    client, stream_indices, stopped = cluster.create_client(), itertools.count(), threading.Event()
    fill_bank(client, options)

    def open_station(name, **settings):
        settings |= {"station_id": name, "state_directory": directory / name}
        return Station(cluster.create_client(), "part", **settings)

    def create_part():
        return create_rows(options, 0, PATCH_COUNT, next(stream_indices))

    def approve_parts(index):
        durations, rng = [], random.Random(index)
        with open_station(f"writer{index}", thread_count=2) as writer:
            time.sleep(WARMUP_SECONDS)
            for _ in range(options.trial_count // options.writer_count):
                time.sleep(rng.uniform(0, 8))
                approved, judged, started_at = create_part(), create_part(), time.monotonic()
                writer.add_approved_patches(approved)
                receipt, times = writer.sync_contributions()[0], [started_at, time.monotonic()]
                version = client.wait_until_published(receipt)
                times.append(time.monotonic())
                while (reader.get_state().replica_version or 0) < version:
                    time.sleep(0.02)
                verdict = reader.inspect_part(judged)
                assert (verdict.version >= version, verdict.scoring) == (True, "local"), verdict
                durations.append(np.diff([*times, time.monotonic()]))
        return durations

    with open_station("reader", thread_count=4, scoring="local") as reader:
        reader.wait_until_ready()
        reader.calibrate_threshold([create_part() for _ in range(99)], allow_young_bank=True)
        with ThreadPoolExecutor(options.writer_count + 1) as pool:
            load = pool.submit(send_uploads, client, options, stream_indices, stopped)
            try:
                steps = np.concatenate(list(pool.map(approve_parts, range(options.writer_count))))
            finally:
                stopped.set()
    logs = [cluster.get_log_path(index).read_text() for index in range(NODE_COUNT)]
    seconds = [float(s) for log in logs for s in re.findall(r'"merge_seconds":([0-9.]+)', log)]
    print(f"{len(seconds)} versions, whose merges took a median of {np.median(seconds):.2f} s")
    if latencies := load.result():
        print(f"acknowledgements: median {np.median(latencies):.1f} s, max {max(latencies):.1f} s")
    print("median s of the sync, the publication and the replica:", np.median(steps, 0).round(1))
    print("their longest:", steps.max(axis=0).round(1))
    durations = steps.sum(axis=1)
    print(
        f"approval to verdict, {len(durations)} trials: median {np.median(durations):.2f} s, "
        f"max {durations.max():.2f} s"
    )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_cluster_options(parser)
    parser.set_defaults(profile="overlapping")
    parser.add_argument("--capacity", type=int, default=100_000)
    parser.add_argument("--interval-seconds", type=float, default=1.5, help="0: no other uploads")
    parser.add_argument("--trial-count", type=int, default=12)
    parser.add_argument("--writer-count", type=int, default=4, help="stations that approve")
    options = parser.parse_args()
    with open_pinned_cluster(options) as (cluster, _), tempfile.TemporaryDirectory() as directory:
        run_trials(cluster, options, Path(directory))


if __name__ == "__main__":
    main()
