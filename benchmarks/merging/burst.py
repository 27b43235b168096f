"""Where the time goes when many stations upload to one part type at once, until all is published.

    python -m benchmarks.merging.burst [--features bank.npy] [--shape 5x4] [--upload-counts 2400]
    python -m benchmarks.merging.burst --shape 1x16 --capacity 10000000 --upload-counts 3000 1 1 1
    python -m benchmarks.merging.burst --config client.toml --part-type NEW_NAME

A shape is NODESxCORES. Each of `--upload-counts` is one burst, which starts when the last one is
published. Each upload comes from a new client. The script checks that the last version lists each
upload once. For its own nodes, it also prints their merge steps, CPU time and largest worker.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import multiprocessing
import os
import re
import sys
import tempfile
import threading
import time
from collections import Counter
from datetime import datetime
from pathlib import Path

import msgspec
import numpy as np
import psutil

from benchmarks.merging.scaling import CORES, TIMEOUT_SECONDS, create_upload_source, measure_peak_gb
from benchmarks.uploads.pinned_cluster import create_tokens, measure_cpu_seconds
from refbank import AsyncClient, Client
from refbank.errors import RefbankError
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.simulation.mixture import PROFILES
from refbank.testing import LocalCluster

MAX_PROCESS_COUNT = 8
SAMPLE_SECONDS = 1.0
MIN_PRINTED_STEP_SECONDS = 1.0
CPU_KINDS = ("loops", "threads", "etcd", "workers")


async def send_uploads(options, config, stations, concurrency):
    """Return the end, the duration and the receipt or error of each upload."""
    create_upload, slots = create_upload_source(options), asyncio.Semaphore(concurrency)

    async def send_upload(index, token):
        async with slots, AsyncClient(**config | {"token": token}) as client:
            rows, started_at = await asyncio.to_thread(create_upload, index), time.time()
            try:
                outcome = await client.submit_contribution(
                    options.part_type,
                    rows,
                    station_id=f"s{index}",
                    sequence=1,
                    timeout_seconds=options.max_seconds,
                )
            except RefbankError as error:
                outcome = f"{type(error).__name__}: {error!s:.90}"
            return time.time(), time.time() - started_at, outcome

    return await asyncio.gather(*(send_upload(*station) for station in stations))


def run_uploader(*arguments):
    return asyncio.run(send_uploads(*arguments))


@contextlib.contextmanager
def record_usage(cluster):
    """Yield a list that gets the time, the CPU seconds, the written bytes and the peak memory."""
    samples, is_done = [], threading.Event()

    def take_samples():
        while True:
            is_last = is_done.is_set()
            with contextlib.suppress(psutil.Error):
                disk = psutil.disk_io_counters()
                usage = measure_cpu_seconds(cluster), disk.write_bytes if disk else 0
                samples.append((time.time(), *usage, measure_peak_gb(cluster)))
            if is_last:
                return
            is_done.wait(SAMPLE_SECONDS)

    thread = threading.Thread(target=take_samples)
    thread.start()
    try:
        yield samples
    finally:
        is_done.set()
        thread.join()


def print_usage(samples, step_count=8):
    print("  seconds: cores of", *CPU_KINDS, "| MB/s to disk")
    bounds = np.unique(np.linspace(0, len(samples) - 1, step_count + 1).astype(int))
    for first, last in [*itertools.pairwise(bounds), (0, -1)]:
        (start, old, old_bytes, _), (end, new, new_bytes, _) = samples[first], samples[last]
        print(
            f"  {start - samples[0][0]:.0f}-{end - samples[0][0]:.0f}:",
            *(f"{(new[kind] - old[kind]) / (end - start):.1f}" for kind in CPU_KINDS),
            f"| {(new_bytes - old_bytes) / (end - start) / 1e6:.0f}",
        )
    print(f"  largest worker {max(sample[3] for sample in samples):.1f} GB")


def print_steps(cluster, started_at):
    """Print each long step of a merge with its node, and count the other log messages."""
    steps, counts, samplings = [], Counter(), []
    for index in range(cluster.node_count):
        for line in cluster.get_log_path(index).read_text().splitlines():
            entry = json.loads(line) if line.startswith('{"time"') else None
            if entry and (end := datetime.fromisoformat(entry["time"]).timestamp()) > started_at:
                if "version" in entry and entry.get("seconds", 0) >= MIN_PRINTED_STEP_SECONDS:
                    steps.append((end - started_at, index, entry))
                elif "pair_seconds" in entry:
                    samplings.append((entry["seconds"], entry["pair_seconds"]))
                elif entry["level"] != "info" or re.search("late|reassign", entry["message"]):
                    counts[entry["message"][:60]] += 1
    for end, index, entry in sorted(steps, key=lambda step: step[0]):
        rows = f" of {entry['row_count']} rows" if "row_count" in entry else ""
        print(
            f"  {end - entry['seconds']:.0f}-{end:.0f} n{index} v{entry['version']} "
            f"{entry['message']}{rows}"
        )
    if samplings:
        seconds, pair_seconds = np.array(samplings).T
        print(
            f"  a node sampled for {seconds.sum() / cluster.node_count:.0f} s, at most "
            f"{seconds.max():.1f} s at once; a pair took {1e9 * np.median(pair_seconds):.3f} ns"
        )
    if counts:
        print("  logged:", dict(counts.most_common(4)))


def run_burst(options, config, uploaders, stations):
    count = min(MAX_PROCESS_COUNT, len(stations))
    concurrency = max(options.concurrency // count, 1)
    started_at = time.time()
    calls = [(options, config, stations[index::count], concurrency) for index in range(count)]
    outcomes = [item for part in uploaders.starmap(run_uploader, calls) for item in part]
    if errors := Counter(outcome for _, _, outcome in outcomes if isinstance(outcome, str)):
        print(f"  {errors.total()} errors:", dict(errors.most_common(2)))
    ends, latencies, receipts = zip(
        *(o for o in outcomes if not isinstance(o[2], str)), strict=True
    )
    print(
        "  half, 90% and all acknowledged after {:.1f}, {:.1f} and {:.1f} s; p50 {:.2f} s, "
        "p99 {:.2f} s".format(
            *np.percentile(ends, [50, 90, 100]) - started_at, *np.percentile(latencies, [50, 99])
        )
    )
    with Client(**config) as client:
        last = receipts[int(np.argmax(ends))]
        version = client.wait_until_published(last, timeout_seconds=options.max_seconds)
        seconds, manifest = time.time() - started_at, client.get_manifest(last.part_type, version)
        listed = Counter(r.receipt for r in client.list_contributions(last.part_type, version))
    assert all(listed[receipt] == 1 for receipt in receipts)
    print(
        f"{len(receipts)} uploads published after {seconds:.1f} s, in version {version}: "
        f"{manifest.row_count} rows, radius {manifest.coverage_radius:.5f}"
    )


@contextlib.contextmanager
def open_cluster(options):
    node_count, core_count = map(int, options.shape.split("x"))

    def pin_node(index):
        cores = CORES[index * core_count :][:core_count] or CORES
        return ["taskset", "-c", ",".join(map(str, cores))]

    with (
        tempfile.TemporaryDirectory(prefix="refbank-benchmark-") as directory,
        LocalCluster(directory, node_count, "etcd", tls=True, command_prefix=pin_node) as cluster,
    ):
        os.sched_setaffinity(0, CORES[node_count * core_count :] or CORES)
        yield cluster


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--profile", choices=PROFILES, default="overlapping")
    parser.add_argument("--features", help="a .npy file of rows, which replaces the profile")
    parser.add_argument("--shape", default="5x4")
    parser.add_argument("--config", type=Path, help="an administrator's; it replaces --shape")
    parser.add_argument("--part-type", default="panel", help="a name that the cluster lacks")
    parser.add_argument("--capacity", type=int, default=2_000_000)
    parser.add_argument("--row-count", type=int, default=4000, help="of an upload")
    parser.add_argument("--upload-counts", type=int, nargs="+", default=[2400])
    parser.add_argument("--concurrency", type=int, default=64, help="of the uploads")
    parser.add_argument("--max-seconds", type=float, default=TIMEOUT_SECONDS, help="of each call")
    return parser.parse_args()


def main():
    sys.stdout.reconfigure(line_buffering=True)
    options, cluster = parse_options(), None
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    with contextlib.ExitStack() as stack:
        if options.config:
            config = msgspec.structs.asdict(read_config_file(options.config, ClientConfig))
            tokens = [config["token"]] * sum(options.upload_counts)
        else:
            cluster = stack.enter_context(open_cluster(options))
            config = {"endpoints": cluster.endpoints, "token": cluster.admin_token}
            config["ca_certificate"] = cluster.ca_certificate
            tokens = create_tokens(cluster, sum(options.upload_counts))
        uploaders = stack.enter_context(
            multiprocessing.get_context("spawn").Pool(MAX_PROCESS_COUNT)
        )
        with Client(**config) as client:
            dimension = create_upload_source(options)(0).shape[1]
            client.create_part_type(options.part_type, dimension, options.capacity)
        uploaders.map(time.sleep, [1.0] * MAX_PROCESS_COUNT, 1)  # Their imports are not timed.
        for stations in np.split(np.arange(len(tokens)), np.cumsum(options.upload_counts)[:-1]):
            samples, started_at = [], time.time()
            try:
                with record_usage(cluster) if cluster else contextlib.nullcontext() as samples:
                    run_burst(options, config, uploaders, [(int(i), tokens[i]) for i in stations])
            finally:
                if cluster:
                    print_steps(cluster, started_at)
                    print_usage(samples, 8 if len(stations) > MAX_PROCESS_COUNT else 0)


if __name__ == "__main__":
    main()
