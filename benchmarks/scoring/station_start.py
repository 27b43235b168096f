"""Stations that all start at once, each with its first part: refusals, latency and TLS handshakes.

    python -m benchmarks.scoring.station_start [--station-count 384] [--node-source DIRECTORY]

Each node is pinned to one core, and the stations run on the remaining ones. The parts and the bank
are small, so that the connections are the load. To compare clients on the same nodes, keep
`--node-source` and change PYTHONPATH.
"""

import argparse
import asyncio
import multiprocessing
import os
import random
import tempfile
import time
from collections import Counter

import numpy as np
import psutil

from refbank import AsyncClient
from refbank.concurrency import log_loop_error, run_coroutine
from refbank.errors import RefbankError
from refbank.protocol import transport
from refbank.protocol.messages import PartTypeSettings
from refbank.station.station import INSPECTION_TIMEOUT_SECONDS
from refbank.testing import LocalCluster

PART = np.random.default_rng(0).normal(size=(20, 256)).astype(np.float32)
PART_INTERVAL_SECONDS, PART_COUNT = 0.5, 24


async def run_stations(config_path, station_count, start_time):
    """Return each part's latency, infinite for a refusal, and the process's totals."""
    addresses, create_socket, latencies = [], transport.create_keepalive_socket, []
    transport.create_keepalive_socket = lambda a: addresses.append(a) or create_socket(a)
    reasons = Counter()
    asyncio.get_running_loop().set_exception_handler(log_loop_error)

    async def score_part(client, due_time):
        await asyncio.sleep(due_time - time.time())
        try:
            options = {"timeout_seconds": INSPECTION_TIMEOUT_SECONDS, "fail_fast": True}
            await client.score_patches("part", PART, **options)
            latencies.append((due_time - start_time, time.time() - due_time))
        except RefbankError as error:
            reasons[str(error)[:24]] += 1
            latencies.append((due_time - start_time, np.inf))

    async def run_station(client):
        first_time = start_time + random.uniform(0, PART_INTERVAL_SECONDS)
        await asyncio.sleep(first_time - time.time())
        await client.prepare_scoring("part")
        times = first_time + PART_INTERVAL_SECONDS * np.arange(PART_COUNT)
        await asyncio.gather(*(score_part(client, due_time) for due_time in times))

    clients = [AsyncClient.from_config(config_path) for _ in range(station_count)]
    await asyncio.gather(*map(run_station, clients))
    await asyncio.gather(*(client.close() for client in clients))
    return latencies, len(addresses), time.process_time(), reasons


def run_process(*arguments):
    return run_coroutine(run_stations(*arguments))


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--station-count", type=int, default=384)
    parser.add_argument("--node-count", type=int, default=3)
    parser.add_argument("--node-source", help="the directory of the refbank package that nodes run")
    options = parser.parse_args()
    cores, node_count = sorted(os.sched_getaffinity(0)), options.node_count
    if not (load_cores := cores[node_count:]):
        parser.error(f"the nodes need {node_count} of the {len(cores)} available cores")
    node_options = {
        "command_prefix": lambda index: ["taskset", "-c", str(cores[index])],
        "environment": {"PYTHONPATH": options.node_source} if options.node_source else None,
    }
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(directory, node_count, tls=True, **node_options) as cluster,
    ):
        client = cluster.create_client()
        client.create_part_type("part", 256, 1000)
        client.configure_part_type("part", PartTypeSettings(replica_count=node_count))
        receipt = client.submit_contribution("part", PART, station_id="loader", sequence=1)
        client.wait_until_published(receipt)
        while not all("part" in node.loaded_shards for node in client.get_status().nodes):
            time.sleep(0.2)
        nodes = psutil.Process().children()
        os.sched_setaffinity(0, load_cores)
        count = options.station_count // len(load_cores)
        node_seconds = -sum(sum(node.cpu_times()[:2]) for node in nodes)
        with multiprocessing.get_context("spawn").Pool(len(load_cores)) as pool:
            arguments = (cluster.client_config_path, count, time.time() + 8.0)
            results = pool.starmap(run_process, [arguments] * len(load_cores), chunksize=1)
        node_seconds += sum(sum(node.cpu_times()[:2]) for node in nodes)
    latencies, connection_counts, load_seconds, reasons = zip(*results, strict=True)
    times, latencies = np.concatenate(latencies).T
    print(
        f"{np.isinf(latencies).sum()} of {len(latencies)} parts refused; slowest answer "
        f"{latencies[np.isfinite(latencies)].max(initial=0):.1f} s; last part above 0.2 s at "
        f"{times[latencies > 0.2].max(initial=0):.1f} s; "
        f"{sum(connection_counts) / count / len(load_cores):.1f} connections a station; "
        f"CPU of the nodes {node_seconds:.0f} s, of the stations {sum(load_seconds):.0f} s",
        *sum(reasons, Counter()).items(),
    )


if __name__ == "__main__":
    main()
