"""The control plane with many small part types, on three nodes with etcd and TLS.

    python -m benchmarks.control.part_types [--count 3000] [--features bank.npy]

It creates the part types, uploads once to each, and then measures an idle node, the status, the
metrics, single publications, new credentials, a restart and deletions. It uses only the public
interface, so it also runs on earlier releases. The last line holds all figures.
"""

import argparse
import asyncio
import contextlib
import ssl
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from pathlib import Path

import numpy as np
import psutil

from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.testing import LocalCluster

NODE_COUNT = 3
UPLOAD_CONCURRENCY = 16
OUTAGE_KINDS = {"no_quorum", "node_down", "node_not_reporting", "group_without_majority"}


def format_name(index):
    return f"part-{index:05}"


def measure_usage(cluster):
    """Return the mean CPU seconds and resident bytes of a node, by kind of process."""
    cpu_seconds, resident_bytes = Counter(), Counter()
    for index in range(NODE_COUNT):
        node = psutil.Process(cluster.get_process_id(index))
        cpu_seconds["worker"] += sum(node.cpu_times()[2:4]) / NODE_COUNT
        for process in (node, *node.children(recursive=True)):
            with contextlib.suppress(psutil.NoSuchProcess):
                kind = "node" if process == node else process.name()
                kind = kind if kind in ("node", "etcd") else "worker"
                cpu_seconds[kind] += sum(process.cpu_times()[:2]) / NODE_COUNT
                resident_bytes[kind] += process.memory_info().rss / NODE_COUNT
    return cpu_seconds, resident_bytes


def time_calls(function, arguments):
    seconds = []
    for argument in arguments:
        started_at = time.monotonic()
        function(argument)
        seconds.append(time.monotonic() - started_at)
    return seconds


def count_outage_logs(cluster):
    logs = (cluster.get_log_path(index).read_text() for index in range(NODE_COUNT))
    return sum(log.count(" is unreachable") for log in logs)


class Benchmark:
    def __init__(self, cluster, options):
        self._cluster, self._options, self._client = cluster, options, cluster.create_client()
        self._rng = np.random.default_rng(0)
        self._rows = (
            np.load(options.features, mmap_mode="r")
            if options.features
            else self._rng.standard_normal((100_000, 256), np.float32)
        )
        self.figures = {"part_types": options.count}

    def _record_figures(self, **figures):
        figures = {name: round(float(value), 3) for name, value in figures.items()}
        print(time.strftime("%H:%M:%S"), figures)
        self.figures |= figures

    def _sample_rows(self, row_count):
        return self._rows[self._rng.choice(len(self._rows), row_count, replace=False)]

    def create_part_types(self):
        def create_part_type(index):
            dimension, capacity = self._rows.shape[1], self._options.row_count
            self._client.create_part_type(format_name(index), dimension, capacity)

        seconds = time_calls(create_part_type, range(self._options.count))
        self._record_figures(
            first_creation_ms=1000 * np.median(seconds[:30]),
            creation_ms=1000 * np.median(seconds[-30:]),
        )

    async def _upload_to_all(self):
        slots = asyncio.Semaphore(UPLOAD_CONCURRENCY)
        async with self._cluster.create_async_client() as client:

            async def upload_rows(index):
                async with slots:
                    rows = self._sample_rows(self._options.row_count)
                    await client.submit_contribution(
                        format_name(index), rows, station_id="s", sequence=1, timeout_seconds=900
                    )

            await asyncio.gather(*map(upload_rows, range(self._options.count)))

    def publish_all(self):
        outage_count, (cpu_before, _) = (
            count_outage_logs(self._cluster),
            measure_usage(self._cluster),
        )
        started_at = time.time()
        asyncio.run(self._upload_to_all())
        upload_seconds = time.time() - started_at
        while True:
            status = self._client.get_status(timeout_seconds=120)
            outage_count -= sum(problem.kind in OUTAGE_KINDS for problem in status.problems)
            if all(item.version and item.live_replica_count > 1 for item in status.part_types):
                break
            time.sleep(5)
        cpu_seconds = measure_usage(self._cluster)[0] - cpu_before
        self._record_figures(
            upload_seconds=upload_seconds,
            published_seconds=max(item.published_at for item in status.part_types) - started_at,
            false_outages=count_outage_logs(self._cluster) - outage_count,
            **{
                f"{kind}_ms_per_version": 1000 * NODE_COUNT * seconds / self._options.count
                for kind, seconds in cpu_seconds.items()
            },
        )

    def measure_idle_nodes(self, initial_bytes):
        time.sleep(10)
        started_at, (cpu_before, _) = time.monotonic(), measure_usage(self._cluster)
        time.sleep(self._options.idle_seconds)
        cpu_after, resident_bytes = measure_usage(self._cluster)
        cpu_seconds, seconds = cpu_after - cpu_before, time.monotonic() - started_at
        added_bytes = resident_bytes["node"] - initial_bytes
        self._record_figures(
            idle_node_cores=cpu_seconds["node"] / seconds,
            idle_etcd_cores=cpu_seconds["etcd"] / seconds,
            node_kb_per_part_type=added_bytes / self._options.count / 1000,
        )

    def _fetch_metrics(self, _):
        token = read_config_file(self._cluster.client_config_path, ClientConfig).token
        request = urllib.request.Request(
            self._cluster.endpoints[0] + "/metrics", headers={"Authorization": f"Bearer {token}"}
        )
        context = ssl.create_default_context(cafile=self._cluster.ca_certificate)
        with urllib.request.urlopen(request, context=context, timeout=120) as response:
            response.read()

    def _publish_one(self, index):
        name, rows = format_name(index), self._sample_rows(32)
        receipt = self._client.submit_contribution(name, rows, station_id="t", sequence=1)
        self._client.wait_until_published(receipt)

    def _create_credential(self, index):
        self._client.create_credential("station", f"s{index}", part_types=[format_name(0)])

    def measure_requests(self):
        indices = self._rng.choice(self._options.count, 9, replace=False)
        status_seconds = time_calls(lambda _: self._client.get_status(timeout_seconds=60), range(5))
        self._record_figures(
            status_seconds=np.median(status_seconds),
            metrics_seconds=np.median(time_calls(self._fetch_metrics, range(3))),
            publication_seconds=np.median(time_calls(self._publish_one, indices)),
        )
        seconds = time_calls(self._create_credential, range(self._options.credential_count))
        self._record_figures(credential_ms=1000 * np.median(seconds[-30:]))

    def measure_restart(self):
        """Time a node from its start until it has caught up, and serves its banks again."""

        def count_banks():
            node = self._client.get_status(timeout_seconds=60).nodes[-1]
            return len(node.loaded_shards) if node.admitted else 0

        bank_count = count_banks()
        self._cluster.stop_node(NODE_COUNT - 1)
        started_at = time.monotonic()
        self._cluster.start_node(NODE_COUNT - 1)
        self._cluster.wait_until_ready(timeout_seconds=300)
        ready_seconds = time.monotonic() - started_at
        while count_banks() < 0.95 * bank_count:
            time.sleep(1)
        self._record_figures(
            ready_seconds=ready_seconds, loaded_seconds=time.monotonic() - started_at
        )

    def delete_part_types(self):
        seconds = time_calls(self._client.delete_part_type, map(format_name, range(5)))
        self._record_figures(deletion_ms=1000 * np.median(seconds))


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--count", type=int, default=3000, help="of part types; at least 9")
    parser.add_argument("--row-count", type=int, default=256, help="of each bank and upload")
    parser.add_argument("--features", type=Path, help=".npy rows; default: Gaussian ones")
    parser.add_argument("--credential-count", type=int, default=7200)
    parser.add_argument("--idle-seconds", type=float, default=30)
    parser.add_argument("--cores-per-node", type=int, help="default: all processes share the cores")
    return parser.parse_args()


def main():
    sys.stdout.reconfigure(line_buffering=True)
    options, cores = parse_options(), psutil.Process().cpu_affinity()
    core_count = options.cores_per_node or 0

    def get_prefix(index):
        own_cores = cores[index * core_count : (index + 1) * core_count] or cores
        return ["taskset", "-c", ",".join(map(str, own_cores))]

    with (
        tempfile.TemporaryDirectory(prefix="refbank-benchmark-") as directory,
        LocalCluster(directory, NODE_COUNT, "etcd", tls=True, command_prefix=get_prefix) as cluster,
    ):
        psutil.Process().cpu_affinity(cores[NODE_COUNT * core_count :] or cores)
        benchmark, initial_bytes = Benchmark(cluster, options), measure_usage(cluster)[1]["node"]
        benchmark.create_part_types()
        benchmark.publish_all()
        benchmark.measure_idle_nodes(initial_bytes)
        benchmark.measure_requests()
        benchmark.measure_restart()
        benchmark.delete_part_types()
    print("RESULT", *(f"{name}={value}" for name, value in benchmark.figures.items()))


if __name__ == "__main__":
    main()
