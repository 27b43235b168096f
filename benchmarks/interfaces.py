"""Times one caller through each interface on a local cluster, with and without TLS.

Every answer is compared with that of the Python client. Usage: python benchmarks/interfaces.py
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
from refbank.testing import LocalCluster
from refbank.testing.mixture import Mixture

PART_TYPE = "door-panel"
INTERFACES = ("Client", "AsyncClient", "HTTP", "CLI")
REPETITIONS_BY_PATCH_COUNT = {1: 100, 800: 100, 60_000: 2}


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

    def score_patches(self, interface, patches):
        if interface == "Client":
            return self._client.score_patches(PART_TYPE, patches).distances
        if interface == "AsyncClient":
            call = self._async_client.score_patches(PART_TYPE, patches)
            return self._loop.run_until_complete(call).distances
        input_path, output_path = self._directory / "part.npy", self._directory / "distances.npy"
        if interface == "HTTP":
            headers = {"Authorization": f"Bearer {self._cluster.admin_token}"}
            path = f"/v1/part-types/{PART_TYPE}/scores"
            self._connection.request("POST", path, input_path.read_bytes(), headers)
            return np.load(io.BytesIO(self._connection.getresponse().read()))["distance"]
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


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=200_000)
    parser.add_argument("--round-count", type=int, default=3)
    arguments = parser.parse_args()
    mixture, callers, rows = Mixture("clustered", 0), {}, []
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as resources:
        directory, bank = Path(name), mixture.sample_patches(arguments.row_count, 0, 0)
        for scheme in ("http", "https"):
            cluster = LocalCluster(directory / scheme, 2, tls=scheme == "https")
            client = resources.enter_context(cluster).create_client()
            client.create_part_type(PART_TYPE)
            client.wait_until_published(
                client.submit_contribution(PART_TYPE, bank, station_id="s1", sequence=1)
            )
            callers[scheme] = Caller(cluster, directory, resources)
        for patch_count, repetition_count in REPETITIONS_BY_PATCH_COUNT.items():
            patches = mixture.sample_patches(patch_count, 0, 1)
            np.save(directory / "part.npy", patches)
            expected = callers["http"].score_patches("Client", patches)
            for interface in INTERFACES:
                count = 2 if interface == "CLI" else repetition_count
                results = {scheme: [] for scheme in callers}
                for _ in range(arguments.round_count):  # The two clusters alternate.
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
    print_table(["Patches", "Interface", "ms", "Server CPU ms", "TLS ms", "TLS CPU ms"], rows)


if __name__ == "__main__":
    main()
