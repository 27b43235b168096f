"""Latency, CPU, memory, traffic and restart time of a station that scores on its own replica.

    python -m benchmarks.replicas.station [--profile clustered] [--row-count 2000000]

One node builds the bank. The station has a process and the first 4 cores to itself, and inspects
2 parts a second, open loop, with all distances. Memory is in multiples of B, the size of the
float32 rows, and excludes the page cache. The phases:

1. steady: the station and the bare search on resident rows take turns at each part;
2. restart: the station is killed and started again;
3. updates: contributions arrive, far more often than hourly, through a compaction and a new router
   in 6% of growth. With --full-bank, each replaces 1.5% of the rows, up to a compaction;
4. sync: another thread of the station approves and uploads an hour's patches, three times;
5. outage: the node is paused, and the station keeps inspecting;
6. modes: the options of inspect_part that skip distances take turns with the full search;
7. service: `refbank station serve` replaces the station, and gets the parts by HTTP.

With only 4 cores, the node is paused while a part is due, so that it takes none of their time.
At 2M rows it needs about 12 GB for the cluster's directory and 6 GB for the station's. Linux only.
"""

import argparse
import contextlib
import itertools
import json
import multiprocessing
import os
import re
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import psutil

from benchmarks.replicas.station_bank import (
    PART_TYPE,
    TIMEOUT_SECONDS,
    Bank,
    add_bank_options,
    create_workload,
    open_cluster,
    run_service,
)
from benchmarks.replicas.station_line import run_line, summarize_line
from benchmarks.verdicts.service import ServiceCaller
from refbank import Client, Station
from refbank.banks.compaction import needs_compaction
from refbank.banks.row_changes import read_row_changes
from refbank.banks.shards import load_shard
from refbank.search import prepare_indexes, search_indexes
from refbank.storage.blobs import BlobStore
from refbank.system.cgroups import list_cgroup_directories

THREAD_COUNT = 4
MAX_PART_COUNT = 120  # A longer run repeats its parts.
MIN_VERSION_COUNT = 4
BUSY_CORE_SHARE = 0.2  # A part is "during an update" if the station used this much before it.
PHASES = ("steady", "restart", "updates", "sync", "outage", "modes", "service")
MODES = {
    "all": {},
    "above_70_percent": {"exact_above_share": 0.7},
    "top": {"top_count": 1},
    "threshold": {"above_threshold_only": True},
}

worker = SimpleNamespace(hour=0)  # the state of a worker process


def get_start_time():
    """Return a time at which a worker has generated its parts."""
    return time.monotonic() + 3.0


def prepare_worker(options, cgroup):
    if cgroup is not None:
        (cgroup / "cgroup.procs").write_text(str(os.getpid()))
    worker.workload, worker.options = create_workload(options), options


def open_station(options, endpoints, token, directory):
    """Return the process ID, and the seconds from the constructor to the first verdict."""
    part, started_at = worker.workload.sample_part(1), time.perf_counter()
    client = Client(endpoints, token, site="plant")
    settings = {"station_id": "s", "scoring": "local", "thread_count": THREAD_COUNT}
    settings["clock"] = lambda: time.time() + 3600 * worker.hour
    if options.replica_memory_bytes:
        settings["replica_memory_bytes"] = options.replica_memory_bytes
    worker.station = Station(client, PART_TYPE, state_directory=directory, **settings)
    worker.station.wait_until_ready(TIMEOUT_SECONDS)
    assert worker.station.inspect_part(part).score is not None
    return os.getpid(), time.perf_counter() - started_at


def stop_pausing_node():
    """The line would resume the node after each part."""
    worker.options.paused_group_id = None


def calibrate_station():
    parts = (worker.workload.sample_part(10**8 + i) for i in range(99))
    worker.station.calibrate_threshold(parts, allow_young_bank=True)


def inspect_part(part):
    return worker.station.inspect_part(part)


def compare_modes(part_count):
    """Return the median and the p99 in milliseconds by mode."""
    seconds = {name: [] for name in MODES}
    for index in range(part_count):
        part, outcomes = worker.workload.sample_part(5 * 10**9 + index), set()
        for name, options in MODES.items():
            started_at = time.perf_counter()
            outcomes.add(worker.station.inspect_part(part, **options).outcome)
            seconds[name].append(time.perf_counter() - started_at)
        assert len(outcomes) == 1, outcomes
    return {k: (1000 * np.quantile(v, [0.5, 0.99])).round(1).tolist() for k, v in seconds.items()}


def run_line_on_service(port, token_path, part_count):
    service = ServiceCaller(port, token_path)
    service.send_request("GET", "/v1/ready?timeout_seconds=600")

    def send_part(part):
        path = "/v1/inspect?shape={},{}".format(*part.shape)
        return SimpleNamespace(**service.send_request("POST", path, part.data.cast("B")))

    run_parts(send_part, 0, 10, time.monotonic())  # The replica loads its rows meanwhile.
    return run_parts(send_part, 6 * 10**9, part_count, get_start_time())


def load_bare_search(blob_directory, manifest):
    blobs = BlobStore(blob_directory)
    worker.indexes = [load_shard(blobs, s, None, THREAD_COUNT).index for s in manifest.shards]
    prepare_indexes(worker.indexes)
    search_part(worker.workload.sample_part(1))


def search_part(part):
    distances, _ = search_indexes(worker.indexes, part, thread_count=THREAD_COUNT)
    return SimpleNamespace(score=distances.max(), version=1)


def run_parts(function, first_index, part_count, started_at, stop_path=None):
    """The parts exist beforehand: beside other threads, their generator would wait for the GIL."""
    indices = range(first_index, first_index + min(part_count or MAX_PART_COUNT, MAX_PART_COUNT))
    parts = itertools.cycle(list(map(worker.workload.sample_part, indices)))
    due_times = itertools.islice(
        itertools.count(started_at, 1 / worker.options.part_rate), part_count
    )
    if stop_path is not None:
        due_times = itertools.takewhile(lambda _: not stop_path.exists(), due_times)
    return run_line(function, parts, due_times, worker.options.paused_group_id)


def run_line_beside_syncs(stop_path):
    """Return the line's records, and the Unix times at which each sync started and ended."""
    parts = [worker.workload.sample_approved_part(3 * 10**9 + 20 * i + 1) for i in range(216)]
    intervals = []

    def run_syncs():
        try:
            for hour_parts in (parts[:72], parts[72:144], parts[144:]):
                time.sleep(5.0)
                started_at, worker.hour = time.time(), worker.hour + 1
                for part in hour_parts:
                    worker.station.confirm_batch(worker.station.add_approved_patches(part))
                worker.station.sync_contributions(timeout_seconds=TIMEOUT_SECONDS)
                intervals.append((started_at, time.time()))
        finally:
            stop_path.touch()

    threading.Thread(target=run_syncs).start()
    return run_parts(inspect_part, 4 * 10**9, None, get_start_time(), stop_path), intervals


def print_result(name, **values):
    print(json.dumps({name: values, "load": round(os.getloadavg()[0])}), flush=True)


@contextlib.contextmanager
def limit_memory(limit_bytes):
    """Yield a control group of version 1 below this process's. It counts the page cache too."""
    directory = list_cgroup_directories("memory")[0] / f"refbank-benchmark-{os.getpid()}"
    directory.mkdir()
    try:
        (directory / "memory.limit_in_bytes").write_text(str(limit_bytes))
        yield directory
    finally:
        directory.rmdir()


class Benchmark:
    def __init__(self, cluster, directory, cores, cgroup, options):
        self.cluster, self.directory, self.options = cluster, directory, options
        self.cores, self.cgroup, self.workers = cores, cgroup, []
        self.client = cluster.create_client()
        self.bank = Bank(self.client, create_workload(options))
        self.head = self.bank.get_head()
        (self.blob_directory,) = cluster.get_data_directory(0).glob("part-types/*/blobs")
        self.token = self.client.create_credential("station", "s", may_replicate=True).token

    def start_worker(self, cgroup=None):
        context = multiprocessing.get_context("spawn")
        other_cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, self.cores)  # The new process inherits them.
        self.workers.append(ProcessPoolExecutor(1, context, prepare_worker, (self.options, cgroup)))
        self.workers[-1].submit(os.getpid)
        os.sched_setaffinity(0, other_cores)
        return self.workers[-1]

    def start_station(self):
        self.station = self.start_worker(self.cgroup)
        arguments = self.options, self.cluster.endpoints, self.token, self.directory / "station"
        process_id, seconds = self.station.submit(open_station, *arguments).result()
        self.process = psutil.Process(process_id)
        return round(seconds, 1)

    def measure_memory(self):
        """The whole process counts, except mapped files."""
        lines = Path(f"/proc/{self.process.pid}/status").read_text().splitlines()
        byte_count = sum(1024 * int(line.split()[1]) for line in lines if line[:7] == "RssAnon")
        return round(byte_count / (4 * self.head.dimension * self.head.row_count), 3)

    def read_sent_bytes(self):
        """Return what each node has sent to replicas. The first one's bytes cross the link."""
        headers, sizes = {"Authorization": f"Bearer {self.cluster.admin_token}"}, []
        for endpoint in self.cluster.endpoints:
            request = urllib.request.Request(endpoint + "/metrics", headers=headers)
            with urllib.request.urlopen(request, timeout=60) as response:
                text = response.read().decode()
            sizes.append(float(re.search(r"\nrefbank_replica_sent_bytes_total (.*)", text)[1]))
        return np.array(sizes)

    def save_trace(self, name, **arrays):
        if self.options.trace_directory:
            self.options.trace_directory.mkdir(exist_ok=True)
            np.savez(self.options.trace_directory / name, **arrays)

    def measure_start(self):
        seconds = self.start_station()
        self.station.submit(calibrate_station).result()
        print_result(
            "start",
            row_count=self.head.row_count,
            delta_row_count=sum(shard.changed_row_count for shard in self.head.shards),
            download_and_load_seconds=seconds,
        )

    def measure_steady(self):
        # Reading the station's files would cache them outside its memory limit.
        bare = self.start_worker()
        bare.submit(load_bare_search, self.blob_directory, self.head).result()
        for index in range(self.options.run_count):
            arguments = 10**7 * (index + 1), self.options.part_count
            read_bytes = self.process.io_counters().read_bytes
            started_at = get_start_time()
            line = self.station.submit(run_parts, inspect_part, *arguments, started_at)
            started_at += 0.5 / self.options.part_rate
            bare_records = bare.submit(run_parts, search_part, *arguments, started_at).result()
            records = line.result()
            read_bytes = self.process.io_counters().read_bytes - read_bytes
            self.save_trace(f"steady-{index}", parts=records, bare=bare_records)
            print_result(
                "steady",
                station=summarize_line(records),
                bare=summarize_line(bare_records),
                disk_kilobytes_per_part=read_bytes // 1000 // self.options.part_count,
                memory_factor=self.measure_memory(),
            )
        bare.shutdown()

    def measure_restart(self):
        seconds, total_seconds = [], []
        for _ in range(3):
            self.process.kill()
            self.station.shutdown()
            started_at = time.perf_counter()
            seconds.append(self.start_station())
            total_seconds.append(round(time.perf_counter() - started_at, 1))
        print_result("restart", first_verdict_seconds=seconds, with_imports_seconds=total_seconds)
        time.sleep(15.0)

    def publish_updates(self):
        """Return each version's Unix time and kind, and the bytes of its added rows and IDs."""
        versions, changed_bytes = {}, 0
        is_full, is_finished = self.options.full_bank, False
        while len(versions) < MIN_VERSION_COUNT or not is_finished:
            previous, share = self.head, 0.001 if needs_compaction(self.head) else 0.008
            share = 0.015 if is_full else share
            self.head = self.bank.publish_rows(int(share * self.options.row_count))
            bases = [[shard.base for shard in head.shards] for head in (previous, self.head)]
            kind = "delta" if bases[0] == bases[1] else "compaction"
            kind = kind if self.head.router == previous.router else "router"
            is_finished |= kind == "router" or (is_full and kind == "compaction")
            versions[self.head.version] = time.time(), kind
            changes = read_row_changes(BlobStore(self.blob_directory), self.head.row_changes)
            changed_bytes += (4 * self.head.dimension + 8) * len(changes["added"])
            changed_bytes += 8 * len(changes["removed"])
            time.sleep(8.0 if kind == "delta" and not needs_compaction(self.head) else 40.0)
        reports = self.client.list_station_reports
        while all(r.report.loaded_version != self.head.version for r in reports(PART_TYPE)):
            time.sleep(1.0)
        return versions, changed_bytes

    def measure_updates(self):
        stop_path, memory_factors = self.directory / "stop", []
        sent_bytes, started_at = self.read_sent_bytes(), get_start_time()
        line = self.station.submit(run_parts, inspect_part, 10**9, None, started_at, stop_path)

        def sample_memory():
            while not line.done():
                memory_factors.append(self.measure_memory())
                time.sleep(0.1)

        threading.Thread(target=sample_memory, daemon=True).start()
        try:
            versions, changed_bytes = self.publish_updates()
        finally:
            stop_path.touch()
        records, sent_bytes = line.result(), self.read_sent_bytes() - sent_bytes
        is_busy = records["busy_share"] > BUSY_CORE_SHARE
        delays = {}
        for version, (published_at, kind) in versions.items():
            used_at = records["finished_at"][records["version"] >= version].min()
            delays[kind] = max(round(used_at - published_at, 1), delays.get(kind, 0.0))
        self.save_trace("updates", parts=records, memory=memory_factors)
        part = self.bank.workload.sample_part(20)
        verdict = self.station.submit(inspect_part, part).result()
        expected = self.client.score_patches(PART_TYPE, part, version=verdict.version)
        print_result(
            "updates",
            **summarize_line(records),
            quiet=summarize_line(records[~is_busy]),
            during_updates=summarize_line(records[is_busy]),
            version_count=len(versions),
            row_count=self.head.row_count,
            max_seconds_to_use=delays,
            changed_megabytes=changed_bytes // 10**6,
            sent_megabytes=(sent_bytes // 10**6).tolist(),
            link_factor=round(sent_bytes[0] / changed_bytes, 2),
            peak_memory_factor=max(memory_factors),
            final_memory_factor=memory_factors[-1],
            equals_cluster=verdict.distances.tobytes() == expected.distances.tobytes(),
        )

    def measure_sync(self):
        line = self.station.submit(run_line_beside_syncs, self.directory / "synced")
        records, intervals = line.result()
        self.save_trace("sync", parts=records, intervals=intervals)
        is_syncing = np.searchsorted(np.ravel(intervals), records["finished_at"]) % 2 == 1
        print_result(
            "sync",
            quiet=summarize_line(records[~is_syncing & (records["busy_share"] <= BUSY_CORE_SHARE)]),
            during_syncs=summarize_line(records[is_syncing]),
            sync_seconds=np.diff(intervals).round(1).ravel().tolist(),
        )

    def measure_outage(self):
        self.cluster.pause_node(0)
        self.station.submit(stop_pausing_node).result()
        part_count = int(self.options.outage_seconds * self.options.part_rate)
        arguments = 2 * 10**9, part_count, get_start_time()
        records = self.station.submit(run_parts, inspect_part, *arguments).result()
        print_result("outage", **summarize_line(records))
        self.cluster.resume_node(0)

    def measure_modes(self):
        quantiles = self.station.submit(compare_modes, self.options.part_count).result()
        print_result("modes", p50_p99_ms=quantiles)

    def measure_service(self):
        self.process.kill()
        self.station.shutdown()
        settings = f"station_id = 's'\nthread_count = {THREAD_COUNT}"
        with run_service(self.cluster, self.directory / "station", settings, self.cores) as address:
            arguments = *address, self.options.part_count
            records = self.start_worker().submit(run_line_on_service, *arguments).result()
        line = summarize_line(records)
        print_result("service", **{key: line[key] for key in ("p50_p90_p99_max_ms", "lost_count")})


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    add_bank_options(parser)
    parser.add_argument("--phases", nargs="*", choices=PHASES, default=PHASES)
    parser.add_argument("--part-count", type=int, default=200, help="in each steady run")
    parser.add_argument("--run-count", type=int, default=3, help="steady runs")
    parser.add_argument("--outage-seconds", type=float, default=600.0)
    parser.add_argument("--replica-memory-bytes", type=int, help="1 keeps the rows on disk")
    parser.add_argument("--memory-limit-bytes", type=int, help="needs root and cgroups version 1")
    parser.add_argument("--part-rate", type=float, default=2.0, help="parts a second")
    parser.add_argument("--trace-directory", type=Path, help="gets the record of each part")
    return parser.parse_args()


def main():
    options, cores = parse_options(), sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[THREAD_COUNT:] or cores)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        os.environ["REFBANK_SHARING_DIRECTORY"] = str(directory / "sharing")
        cluster, cgroup = stack.enter_context(open_cluster(directory, options)), None
        if not options.phases:
            return
        options.paused_group_id = cluster.get_process_id(0) if len(cores) <= THREAD_COUNT else None
        if options.memory_limit_bytes:
            cgroup = stack.enter_context(limit_memory(options.memory_limit_bytes))
        benchmark = Benchmark(cluster, directory, cores[:THREAD_COUNT], cgroup, options)
        stack.callback(lambda: [executor.shutdown() for executor in benchmark.workers])
        for phase in ("start", *options.phases):
            getattr(benchmark, f"measure_{phase}")()


if __name__ == "__main__":
    main()
