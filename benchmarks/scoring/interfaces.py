"""Times one caller through each interface on a local cluster, with and without TLS.

Every answer is compared with that of the Python client.
"""

import argparse
import contextlib
import io
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
from http.client import HTTPConnection, HTTPSConnection
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import psutil
import uvloop

from refbank.cli.output import print_table
from refbank.protocol.limits import MAX_SCORE_BYTES
from refbank.simulation.mixture import DIMENSION, Mixture
from refbank.testing import LocalCluster

PART_TYPE = "door-panel"
SCHEMES = ("http", "https")
INTERFACES = ("Client", "AsyncClient", "HTTP", "CLI")
REPETITIONS_BY_PATCH_COUNT = {1: 100, 800: 100, 64 * 800: 2}
CONTRIBUTION_BYTES = 2**26


class Caller:
    """Scores an array, which is also in `directory`/part.npy, through each interface."""

    def __init__(self, cluster, directory, resources):
        self._cluster, self._directory = cluster, directory
        self._client = cluster.create_client()
        self._loop = resources.enter_context(contextlib.closing(uvloop.new_event_loop()))
        self._async_client = cluster.create_async_client()
        resources.callback(lambda: self._loop.run_until_complete(self._async_client.close()))
        url = urlsplit(cluster.endpoints[0])
        self._connection = HTTPConnection(url.netloc)
        if url.scheme == "https":
            context = ssl.create_default_context(cafile=cluster.ca_certificate)
            self._connection = HTTPSConnection(url.netloc, context=context)
        resources.callback(self._connection.close)
        self._nodes = [psutil.Process(cluster.get_process_id(i)) for i in range(cluster.node_count)]

    def read_server_cpu_seconds(self):
        return sum(sum(node.cpu_times()[:2]) for node in self._nodes)

    def _post_patches(self, patches):
        np.save(body := io.BytesIO(), patches)
        headers = {"Authorization": f"Bearer {self._cluster.admin_token}"}
        path = f"/v1/part-types/{PART_TYPE}/scores"
        self._connection.request("POST", path, body.getbuffer(), headers)
        return np.load(io.BytesIO(self._connection.getresponse().read()))["distance"]

    def score_patches(self, interface, patches):
        if interface == "Client":
            return self._client.score_patches(PART_TYPE, patches).distances
        if interface == "AsyncClient":
            call = self._async_client.score_patches(PART_TYPE, patches)
            return self._loop.run_until_complete(call).distances
        if interface == "HTTP":
            batches = np.array_split(patches, patches.nbytes // MAX_SCORE_BYTES + 1)
            return np.concatenate([self._post_patches(batch) for batch in batches])
        input_path, output_path = self._directory / "part.npy", self._directory / "distances.npy"
        command = [sys.executable, "-m", "refbank", "score", PART_TYPE, input_path]
        command += ["--output", output_path, "--config", self._cluster.client_config_path]
        subprocess.run(command, check=True, capture_output=True)
        return np.load(output_path)


def measure_calls(caller, interface, patches, expected, repetition_count):
    """Return the median wall time, and the mean CPU time of all nodes, in milliseconds."""
    cpu_seconds, durations = caller.read_server_cpu_seconds(), []
    for _ in range(repetition_count):
        started_at = time.perf_counter()
        distances = caller.score_patches(interface, patches)
        durations.append(time.perf_counter() - started_at)
        np.testing.assert_array_equal(distances, expected)
    cpu_seconds = (caller.read_server_cpu_seconds() - cpu_seconds) / repetition_count
    return 1000 * statistics.median(durations), 1000 * cpu_seconds


def sample_patches(count, dimension, stream_index):
    """Return `clustered` patches; a fixed random matrix maps them to another `dimension`."""
    patches = Mixture("clustered", 0).sample_patches(count, 0, stream_index)
    if dimension == DIMENSION:
        return patches
    return patches @ np.random.default_rng(0).standard_normal((DIMENSION, dimension), np.float32)


def publish_bank(client, row_count, dimension):
    client.create_part_type(PART_TYPE, dimension)
    batch_size = CONTRIBUTION_BYTES // (4 * dimension)
    for start in range(0, row_count, batch_size):
        vectors = sample_patches(min(batch_size, row_count - start), dimension, 2 + start)
        receipt = client.submit_contribution(
            PART_TYPE, vectors, station_id="s1", sequence=start, timeout_seconds=900
        )
    client.wait_until_published(receipt)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=200_000)
    parser.add_argument("--dimension", type=int, default=DIMENSION)
    parser.add_argument("--node-count", type=int, default=2)
    parser.add_argument("--schemes", nargs="+", choices=SCHEMES, default=SCHEMES)
    parser.add_argument("--round-count", type=int, default=3)
    arguments = parser.parse_args()
    callers, rows = {}, []
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as resources:
        directory = Path(name)
        for scheme in arguments.schemes:
            cluster = LocalCluster(directory / scheme, arguments.node_count, tls=scheme == "https")
            client = resources.enter_context(cluster).create_client()
            publish_bank(client, arguments.row_count, arguments.dimension)
            callers[scheme] = Caller(cluster, directory, resources)
        for patch_count, repetition_count in REPETITIONS_BY_PATCH_COUNT.items():
            patches = sample_patches(patch_count, arguments.dimension, 1)
            np.save(directory / "part.npy", patches)
            expected = callers[arguments.schemes[0]].score_patches("Client", patches)
            for interface in INTERFACES:
                count = 2 if interface == "CLI" else repetition_count
                results = {scheme: [] for scheme in callers}
                for _ in range(arguments.round_count):  # The clusters alternate.
                    for scheme, caller in callers.items():
                        results[scheme].append(
                            measure_calls(caller, interface, patches, expected, count)
                        )
                ranges = [
                    f"{min(values):.1f}-{max(values):.1f}"
                    for scheme in callers
                    for values in zip(*results[scheme], strict=True)
                ]
                rows.append([patch_count, interface, *ranges])
    columns = [f"{scheme} {unit}" for scheme in callers for unit in ("ms", "server CPU ms")]
    print_table(["Patches", "Interface", *columns], rows)


if __name__ == "__main__":
    main()
