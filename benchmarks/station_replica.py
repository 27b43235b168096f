"""Latency, CPU, memory and restart time of a station that scores on its own replica.

    python benchmarks/station_replica.py [--profile clustered] [--row-count 2000000]

One node builds the bank. The station has a process and the last 4 cores to itself, and inspects
2 parts a second, open loop, with all distances. The phases:

1. steady: the station and the bare search on private memory alternate, on the same parts;
2. restart: the station is killed and started again while the node is paused;
3. updates: contributions arrive, far more often than hourly, until a compaction has been loaded;
4. outage: the node is paused, and the station keeps inspecting.

At 2M rows it needs about 7 GB for the cluster's directory and 5 GB for the station's.
"""

import argparse
import itertools
import json
import multiprocessing
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import psutil
from threadpoolctl import threadpool_limits

from refbank import Client, Station
from refbank.banks.compaction import MAX_CHANGED_FRACTION, needs_compaction
from refbank.banks.shards import load_shard
from refbank.search import search_indexes
from refbank.simulation.mixture import DIMENSION, PROFILES, Mixture
from refbank.storage.blobs import BlobStore
from refbank.testing import LocalCluster

PART_TYPE = "part"
THREAD_COUNT = 4
PART_INTERVAL_SECONDS = 0.5
UPLOAD_ROW_COUNT = 200_000
TIMEOUT_SECONDS = 3600.0

worker = SimpleNamespace()  # the state of a worker process


def open_station(endpoints, token, directory):
    client = Client(endpoints, token)
    options = {"station_id": "s", "scoring": "local", "thread_count": THREAD_COUNT}
    options["trust_stored_version"] = True  # It restarts without a network.
    worker.station = Station(client, PART_TYPE, state_directory=directory, **options)
    worker.station.wait_until_ready(TIMEOUT_SECONDS)
    return os.getpid()


def calibrate_station(profile):
    mixture = Mixture(profile, 0)
    worker.station.calibrate_threshold(mixture.sample_image(0, 10**5 + i) for i in range(99))


def inspect_part(part):
    return worker.station.inspect_part(part)


def load_bare_search(blob_directory, manifest):
    blobs = BlobStore(blob_directory)
    worker.indexes = [load_shard(blobs, layout).index for layout in manifest.shards]


def search_part(part):
    search_indexes(worker.indexes, part, thread_count=THREAD_COUNT)


def run_line(function, profile, first_index, part_count, stop_path=None):
    """Return each part's latency from its due time, its verdict's version, and the CPU seconds."""
    threadpool_limits(1, "blas")  # The CPU time of the generator's threads would be counted.
    mixture, records, sampling_seconds = Mixture(profile, 0), [], 0.0
    started_at, cpu_started_at = time.perf_counter() + 0.1, time.process_time()
    for index in range(part_count) if part_count else itertools.count():
        if stop_path is not None and stop_path.exists():
            break
        sampling_started_at = time.thread_time()
        part = mixture.sample_image(0, first_index + index, 40 * (index % 20 == 0))
        sampling_seconds += time.thread_time() - sampling_started_at
        due_at = started_at + index * PART_INTERVAL_SECONDS
        time.sleep(max(due_at - time.perf_counter(), 0.0))
        verdict = function(part)
        is_judged = verdict is not None and verdict.outcome != "not_inspected"
        records.append((time.perf_counter() - due_at, verdict.version if is_judged else 0))
    return np.array(records), time.process_time() - cpu_started_at - sampling_seconds


def summarize_line(records, cpu_seconds):
    quantiles = np.quantile(1000 * records[:, 0], [0.5, 0.99, 1]).round(1).tolist()
    cpu_ms = round(1000 * cpu_seconds / len(records), 2)
    return {"part_count": len(records), "p50_p99_max_ms": quantiles, "cpu_ms_per_part": cpu_ms}


def print_result(name, **values):
    print(json.dumps({name: values}), flush=True)


class Benchmark:
    def __init__(self, cluster, directory, options):
        self.cluster, self.directory, self.options = cluster, directory, options
        self.client, self.mixture = cluster.create_client(), Mixture(options.profile, 0)
        self.sequences, self.workers = itertools.count(1), []
        self.cores = sorted(os.sched_getaffinity(0))

    def start_worker(self):
        context, cores = multiprocessing.get_context("spawn"), self.cores[-THREAD_COUNT:]
        self.workers.append(ProcessPoolExecutor(1, context, os.sched_setaffinity, (0, cores)))
        return self.workers[-1]

    def publish_rows(self, row_count):
        for start in range(0, row_count, UPLOAD_ROW_COUNT):
            sequence, count = next(self.sequences), min(UPLOAD_ROW_COUNT, row_count - start)
            rows = [self.mixture.sample_patches(count // 8, i, sequence) for i in range(8)]
            receipt = self.client.submit_contribution(
                PART_TYPE,
                np.concatenate(rows),
                station_id=f"s{sequence}",
                sequence=1,
                skip_review=True,
                timeout_seconds=TIMEOUT_SECONDS,
            )
        self.client.wait_until_published(receipt, TIMEOUT_SECONDS)
        return self.client.get_manifest(PART_TYPE)

    def wait_for_compaction(self):
        """Only a new version adopts the bases."""
        while needs_compaction(head := self.client.get_manifest(PART_TYPE)):
            time.sleep(5.0)
            self.publish_rows(8)
        return head

    def build_bank(self):
        """Stop a few updates short of a compaction, at about the requested size."""
        row_count = self.options.row_count
        self.client.create_part_type(PART_TYPE, DIMENSION, 2 * row_count)
        self.publish_rows(int(row_count / (1 + MAX_CHANGED_FRACTION)))
        shards = self.wait_for_compaction().shards
        room = min(0.18 - shard.changed_row_count / shard.base_row_count for shard in shards)
        if (count := int(room * sum(shard.base_row_count for shard in shards))) >= 8:
            self.publish_rows(count)
        # From here on the cluster leaves the station's cores alone, if there are others.
        node = psutil.Process(self.cluster.get_process_id(0))
        for process in [psutil.Process(), node, *node.children(recursive=True)]:
            for thread in process.threads():
                os.sched_setaffinity(thread.id, self.cores[:-THREAD_COUNT] or self.cores)

    def start_station(self):
        self.station = self.start_worker()
        arguments = self.cluster.endpoints, self.token, self.directory / "station"
        self.process = psutil.Process(self.station.submit(open_station, *arguments).result())

    def measure_memory(self, head):
        """Return the memory over that of the float32 rows. Shared memory counts in full."""
        lines = Path(f"/proc/{self.process.pid}/status").read_text().splitlines()
        byte_count = sum(1024 * int(x.split()[1]) for x in lines if x[:7] in ("RssAnon", "RssFile"))
        for line in Path(f"/proc/{self.process.pid}/maps").read_text().splitlines():
            start, end = (int(address, 16) for address in line.split()[0].split("-"))
            byte_count += (end - start) * ("memfd:refbank" in line)
        return round(byte_count / (4 * DIMENSION * head.row_count), 3)

    def measure_start(self):
        head, started_at = self.wait_for_compaction(), time.perf_counter()
        self.token = self.client.create_credential("station", "s", may_replicate=True).token
        self.start_station()
        loaded_at = time.perf_counter()
        self.station.submit(calibrate_station, self.options.profile).result()
        print_result(
            "start",
            row_count=head.row_count,
            delta_row_count=sum(shard.changed_row_count for shard in head.shards),
            download_and_load_seconds=round(loaded_at - started_at, 1),
            calibration_seconds=round(time.perf_counter() - loaded_at, 1),
        )

    def measure_steady_state(self):
        head, bare = self.client.get_manifest(PART_TYPE), self.start_worker()
        blob_directory = self.directory / "station" / "replica" / "blobs"
        bare.submit(load_bare_search, blob_directory, head).result()
        bare.submit(search_part, self.mixture.sample_image(0, 0)).result()
        for index in range(3):
            arguments = self.options.profile, 10**6 * (index + 1), self.options.part_count
            station_run = self.station.submit(run_line, inspect_part, *arguments).result()
            bare_run = bare.submit(run_line, search_part, *arguments).result()
            print_result(
                "steady",
                station=summarize_line(*station_run),
                bare=summarize_line(*bare_run),
                lost_count=int((station_run[0][:, 1] == 0).sum()),
                memory_factor=self.measure_memory(head),
            )
        bare.shutdown()

    def measure_updates(self):
        stop_path, memory_factors = self.directory / "stop", []
        head = first = self.client.get_manifest(PART_TYPE)
        line = self.station.submit(
            run_line, inspect_part, self.options.profile, 10**7, None, stop_path
        )

        def sample_memory(seconds):
            for _ in range(int(seconds / 0.1)):
                memory_factors.append(self.measure_memory(head))
                wait([line], 0.1)

        threads = ThreadPoolExecutor(1)
        try:
            while any(a.base == b.base for a, b in zip(first.shards, head.shards, strict=True)):
                publication = threads.submit(self.publish_rows, self.options.row_count // 125)
                # Time for the compaction of all due shards, so that one version adopts them.
                sample_memory(15.0)
                if needs_compaction(head := publication.result()):
                    sample_memory(45.0)
            reports = self.client.list_station_reports
            while all(r.report.loaded_version != head.version for r in reports(PART_TYPE)):
                sample_memory(1.0)
            sample_memory(20.0)
        finally:
            stop_path.touch()
        records, cpu_seconds = line.result()
        part = self.mixture.sample_image(0, 1, 40)
        verdict = self.station.submit(inspect_part, part).result()
        expected = self.client.score_patches(PART_TYPE, part, version=verdict.version)
        print_result(
            "updates",
            **summarize_line(records, cpu_seconds),
            lost_count=int((records[:, 1] == 0).sum()),
            version_count=len(set(records[:, 1])),
            row_count=head.row_count,
            peak_memory_factor=max(memory_factors),
            final_memory_factor=memory_factors[-1],
            equals_cluster=verdict.distances.tobytes() == expected.distances.tobytes(),
        )

    def measure_outage(self):
        self.cluster.pause_node(0)
        arguments = self.options.profile, 10**8, int(self.options.outage_seconds * 2)
        records, cpu_seconds = self.station.submit(run_line, inspect_part, *arguments).result()
        lost_count = int((records[:, 1] == 0).sum())
        print_result("outage", **summarize_line(records, cpu_seconds), lost_count=lost_count)
        self.cluster.resume_node(0)

    def measure_restarts(self):
        self.cluster.pause_node(0)
        part, seconds = self.mixture.sample_image(0, 2), []
        for _ in range(3):
            self.process.kill()
            self.station.shutdown()
            started_at = time.perf_counter()
            self.start_station()
            assert self.station.submit(inspect_part, part).result().outcome != "not_inspected"
            seconds.append(round(time.perf_counter() - started_at, 1))
        print_result("restart_without_network", seconds=seconds)
        self.cluster.resume_node(0)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--profile", choices=PROFILES, default="clustered")
    parser.add_argument("--row-count", type=int, default=2_000_000)
    parser.add_argument("--part-count", type=int, default=60, help="in each steady run")
    parser.add_argument("--outage-seconds", type=float, default=600.0)
    parser.add_argument("--station-directory", type=Path, help="holds the station's state")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as cluster_name,
        tempfile.TemporaryDirectory(dir=options.station_directory) as station_name,
        LocalCluster(Path(cluster_name, "cluster"), 1) as cluster,
    ):
        os.environ["REFBANK_SHARING_DIRECTORY"] = os.path.join(station_name, "sharing")
        benchmark = Benchmark(cluster, Path(station_name), options)
        try:
            benchmark.build_bank()
            benchmark.measure_start()
            benchmark.measure_steady_state()
            benchmark.measure_restarts()  # with the largest deltas, which a restart indexes
            benchmark.measure_updates()
            benchmark.measure_outage()
        finally:
            for executor in benchmark.workers:
                executor.shutdown()


if __name__ == "__main__":
    main()
