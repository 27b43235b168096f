"""Times one caller through each interface, beside the bare search on as many threads.

    python -m benchmarks.scoring.interfaces --full-bank [--features-directory BANK]

The interfaces take turns, and each sees the same parts in another order. Every answer is compared
with that of the bare search. `Station` and its service score on a replica, and `Station, cluster`
on the node. All processes share this one's cores. Linux only.
"""

import argparse
import contextlib
import io
import os
import ssl
import subprocess
import sys
import tempfile
import time
from http.client import HTTPConnection, HTTPSConnection
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import uvloop

from benchmarks.replicas.station_bank import (
    PART_TYPE,
    TIMEOUT_SECONDS,
    add_bank_options,
    create_workload,
    open_cluster,
    run_service,
)
from benchmarks.verdicts.service import ServiceCaller
from refbank import Station
from refbank.banks.shards import load_shard
from refbank.cli.output import print_table
from refbank.search import prepare_indexes, search_indexes
from refbank.storage.blobs import BlobStore

CALIBRATION_PART_COUNT, FALSE_REJECT_RATE = 19, 0.05
WARM_UP_PART_COUNT = 3
MAX_CLI_PART_COUNT = 8
PAUSE_SECONDS = 0.02  # for the work that follows an answer


class Interfaces:
    """Each `open_*` method returns a function from a part to its distances."""

    def __init__(self, cluster, workload, directory, resources):
        self._cluster, self._workload = cluster, workload
        self._directory, self._resources = directory, resources
        self._cores = sorted(os.sched_getaffinity(0))

    def open_bare_search(self):
        (directory,) = self._cluster.get_data_directory(0).glob("part-types/*/blobs")
        shards, count = (
            self._cluster.create_client().get_manifest(PART_TYPE).shards,
            len(self._cores),
        )
        indexes = [load_shard(BlobStore(directory), s, None, count).index for s in shards]
        prepare_indexes(indexes, thread_count=count)
        return lambda part: search_indexes(indexes, part, thread_count=count)[0]

    def open_client(self):
        client = self._cluster.create_client()
        return lambda part: client.score_patches(PART_TYPE, part).distances

    def open_async_client(self):
        loop = self._resources.enter_context(contextlib.closing(uvloop.new_event_loop()))
        client = self._cluster.create_async_client()
        self._resources.callback(lambda: loop.run_until_complete(client.close()))
        return lambda part: loop.run_until_complete(client.score_patches(PART_TYPE, part)).distances

    def open_http(self):
        url = urlsplit(self._cluster.endpoints[0])
        connection = HTTPConnection(url.netloc)
        if url.scheme == "https":
            context = ssl.create_default_context(cafile=self._cluster.ca_certificate)
            connection = HTTPSConnection(url.netloc, context=context)
        self._resources.callback(connection.close)
        headers = {"Authorization": f"Bearer {self._cluster.admin_token}"}

        def post_part(part):
            np.save(body := io.BytesIO(), part)
            connection.request(
                "POST", f"/v1/part-types/{PART_TYPE}/scores", body.getbuffer(), headers
            )
            return np.load(io.BytesIO(connection.getresponse().read()))["distance"]

        return post_part

    def open_cli(self):
        input_path, output_path = self._directory / "part.npy", self._directory / "distances.npy"
        command = [sys.executable, "-m", "refbank", "score", PART_TYPE, input_path]
        command += ["--output", output_path, "--config", self._cluster.client_config_path]

        def run_command(part):
            np.save(input_path, part)
            subprocess.run(command, check=True, capture_output=True)
            return np.load(output_path)

        return run_command

    def _create_station(self, name, scoring):
        station = Station(
            self._cluster.create_client(),
            PART_TYPE,
            station_id=name,
            state_directory=self._directory / name,
            scoring=scoring,
            thread_count=len(self._cores),
        )
        self._resources.enter_context(station).wait_until_ready(TIMEOUT_SECONDS)
        parts = (self._workload.sample_part(10**8 + i) for i in range(CALIBRATION_PART_COUNT))
        station.calibrate_threshold(parts, FALSE_REJECT_RATE, allow_young_bank=True)
        return station

    def open_station(self, scoring="local"):
        station = self._create_station(scoring, scoring)
        return lambda part: station.inspect_part(part).distances

    def open_cluster_station(self):
        return self.open_station("cluster")

    def open_service(self):
        self._create_station("service", "local").close()
        settings = f"station_id = 'service'\nthread_count = {len(self._cores)}"
        running = run_service(self._cluster, self._directory / "service", settings, self._cores)
        service = ServiceCaller(*self._resources.enter_context(running))
        service.send_request("GET", "/v1/ready?timeout_seconds=600")

        def post_part(part):
            path = "/v1/inspect?include_distances=true&shape={},{}".format(*part.shape)
            return service.send_request("POST", path, part.data.cast("B"))["distances"]

        return post_part


OPENERS = {
    "bare": Interfaces.open_bare_search,
    "Station": Interfaces.open_station,
    "service": Interfaces.open_service,
    "Station, cluster": Interfaces.open_cluster_station,
    "Client": Interfaces.open_client,
    "AsyncClient": Interfaces.open_async_client,
    "HTTP": Interfaces.open_http,
    "CLI": Interfaces.open_cli,
}


def measure_calls(functions, parts, expected):
    """Return the milliseconds of each call by interface, and the index of its part."""
    results = {name: [] for name in functions}
    for turn in range(-WARM_UP_PART_COUNT, len(parts)):
        for offset, (name, function) in enumerate(functions.items()):
            if name == "CLI" and not 0 <= turn < MAX_CLI_PART_COUNT:
                continue
            index = (turn + offset) % len(parts)
            time.sleep(PAUSE_SECONDS)
            started_at = time.perf_counter()
            distances = function(parts[index])
            if turn >= 0:
                results[name].append((1000 * (time.perf_counter() - started_at), index))
            np.testing.assert_array_equal(np.float32(distances), expected[index], name)
    return {name: np.transpose(values) for name, values in results.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    add_bank_options(parser)
    parser.add_argument("--interfaces", nargs="+", choices=OPENERS, default=OPENERS)
    parser.add_argument("--part-count", type=int, default=60)
    options = parser.parse_args()
    workload = create_workload(options)
    with contextlib.ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        os.environ["REFBANK_SHARING_DIRECTORY"] = str(directory / "sharing")
        cluster = resources.enter_context(open_cluster(directory, options))
        interfaces = Interfaces(cluster, workload, directory, resources)
        names = dict.fromkeys(["bare", *options.interfaces])
        functions = {name: OPENERS[name](interfaces) for name in names}
        parts = list(map(workload.sample_part, range(options.part_count)))
        expected = [np.float32(functions["bare"](part)) for part in parts]
        results = measure_calls(functions, parts, expected)
    bare_milliseconds, rows = results["bare"][0], []  # in the order of `parts`
    for name, (milliseconds, indices) in results.items():
        gap = np.median(milliseconds - bare_milliseconds[indices.astype(int)])
        rows.append([name, *(f"{v:.1f}" for v in (*np.quantile(milliseconds, [0.5, 0.99]), gap))])
    print_table(["Interface", "Median ms", "p99 ms", "Median ms over the bare search"], rows)


if __name__ == "__main__":
    main()
