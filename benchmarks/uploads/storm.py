"""Stations that all connect and upload at once, beside live parts on the same nodes.

    python -m benchmarks.uploads.storm [--station-count 7200] [--cores-per-node 4]

Three nodes with etcd and TLS are pinned to their own cores. One further core scores live parts,
open-loop, and the rest run the stations. Each station has its own credential and a new client. The
script checks every receipt and every distance. To mix releases, pass the other one's directory of
the refbank package as `--node-source` or `--station-source`.
"""

import argparse
import asyncio
import multiprocessing
import sys
import time
from collections import Counter

import numpy as np

from benchmarks.uploads.pinned_cluster import (
    NODE_COUNT,
    add_cluster_options,
    create_rows,
    create_seed_rows,
    create_tokens,
    measure_cpu_seconds,
    open_pinned_cluster,
    run_process,
)
from refbank import AsyncClient
from refbank.concurrency import log_loop_error
from refbank.errors import RefbankError
from refbank.protocol import transport
from refbank.protocol.messages import PartTypeSettings
from refbank.simulation.mixture import DIMENSION, Mixture
from refbank.vectors import compute_vectors_digest

LIVE_ROW_COUNT, SEED_ROW_COUNT, CAPACITY = 20_000, 2000, 8000
LIVE_STATION_COUNT, PART_INTERVAL_SECONDS = 20, 0.5
QUIET_SECONDS = 15.0
OUTAGE_MESSAGES = ("no quorum", "is unreachable")


def create_live_rows():
    return Mixture("clustered", 999).sample_patches(LIVE_ROW_COUNT, 0, 0)


async def run_stations(options, addresses, stations, barrier):
    """Return each upload's duration and outcome, and the number of connections."""
    asyncio.get_running_loop().set_exception_handler(log_loop_error)
    connections, create_socket = [], transport.create_keepalive_socket
    transport.create_keepalive_socket = lambda a: connections.append(a) or create_socket(a)
    endpoints, ca_certificate = addresses

    async def upload_rows(client, index, rows):
        try:
            receipt = await client.submit_contribution(
                f"part-{index % options.part_type_count}",
                rows,
                station_id=f"s{index}",
                sequence=1,
                timeout_seconds=options.timeout_seconds,
            )
        except RefbankError as error:
            return time.monotonic() - started_at, f"{type(error).__name__}: {error!s:.50}"
        assert (receipt.station_id, receipt.digest) == (f"s{index}", compute_vectors_digest(rows))
        return time.monotonic() - started_at, None

    calls = [
        (
            AsyncClient(endpoints, token, ca_certificate=ca_certificate),
            index,
            create_rows(options, index % options.part_type_count, options.row_count, index),
        )
        for index, token in stations
    ]
    barrier.wait()  # All processes are ready.
    barrier.wait()  # The quiet period has ended.
    started_at = time.monotonic()
    outcomes = await asyncio.gather(*(upload_rows(*call) for call in calls))
    await asyncio.gather(*(client.close() for client, _, _ in calls))
    return outcomes, len(connections)


async def run_live_stations(addresses, tokens, barrier, stopped):
    """Return the due time and the latency of each part. A refusal's latency is infinite."""
    asyncio.get_running_loop().set_exception_handler(log_loop_error)
    part, rows = Mixture("clustered", 999).sample_image(0, 1, 0), create_live_rows()
    expected = [np.linalg.norm(rows.astype(np.float64) - p, axis=1).min() for p in part[:16]]
    clients = [AsyncClient(addresses[0], token, ca_certificate=addresses[1]) for token in tokens]
    samples, tasks = [], []

    async def score_part(client, due_at):
        try:
            result = await client.score_patches("live", part, timeout_seconds=10, fail_fast=True)
        except RefbankError:
            samples.append((due_at, np.inf))
        else:
            samples.append((due_at, time.time() - due_at))
            assert np.allclose(result.distances[:16], expected, rtol=1e-6)

    for client in clients:
        await client.prepare_scoring("live")
        await client.score_patches("live", part)
    await asyncio.to_thread(barrier.wait)
    due_at = time.time()
    while not stopped.is_set():
        due_at += PART_INTERVAL_SECONDS / len(clients)
        await asyncio.sleep(due_at - time.time())
        tasks.append(asyncio.create_task(score_part(clients[len(tasks) % len(clients)], due_at)))
    await asyncio.gather(*tasks)
    await asyncio.gather(*(client.close() for client in clients))
    return samples


def create_banks(client, options):
    banks = {"live": (create_live_rows(), LIVE_ROW_COUNT)}
    for index in range(options.part_type_count):
        banks[f"part-{index}"] = (create_seed_rows(options, index, SEED_ROW_COUNT), CAPACITY)
    receipts = []
    for name, (rows, capacity) in banks.items():
        client.create_part_type(name, DIMENSION, capacity)
        receipts.append(client.submit_contribution(name, rows, station_id="seed", sequence=1))
    client.configure_part_type("live", PartTypeSettings(replica_count=NODE_COUNT))
    for receipt in receipts:
        client.wait_until_published(receipt)
    while not all("live" in node.loaded_shards for node in client.get_status().nodes):
        time.sleep(0.2)


def count_outage_lines(cluster):
    logs = [cluster.get_log_path(index).read_text() for index in range(NODE_COUNT)]
    return sum(log.count(message) for log in logs for message in OUTAGE_MESSAGES)


def format_latencies(latencies):
    median, tail = 1000 * np.percentile(latencies, [50, 99], method="higher")
    return f"p50 {median:.1f} ms, p99 {tail:.1f} ms, {np.isinf(latencies).sum()} refused"


def run_storm(cluster, options, live_core, load_cores):
    create_banks(cluster.create_client(), options)
    tokens = create_tokens(cluster, options.station_count + LIVE_STATION_COUNT)
    stations = list(enumerate(tokens[: options.station_count]))
    addresses, context = (cluster.endpoints, cluster.ca_certificate), multiprocessing
    ready, stopped = context.Barrier(2), context.Event()
    barrier = context.Barrier(len(load_cores) + 1)
    results, live_results = context.Queue(), context.Queue()
    if options.station_source:
        sys.path.insert(0, options.station_source)  # A new process inherits it.
    processes = [
        ([core], results, run_stations, options, addresses, stations[i :: len(load_cores)], barrier)
        for i, core in enumerate(load_cores)
    ]
    live_arguments = (addresses, tokens[options.station_count :], ready, stopped)
    processes.append(([live_core], live_results, run_live_stations, *live_arguments))
    for arguments in processes:
        context.Process(target=run_process, args=arguments, daemon=True).start()
    barrier.wait(600)
    ready.wait(600)
    time.sleep(QUIET_SECONDS)
    line_count, cpu_seconds = count_outage_lines(cluster), measure_cpu_seconds(cluster)
    barrier.wait()
    started_at = time.time()
    print("the storm begins; the nodes' process IDs are", *map(cluster.get_process_id, range(3)))
    sys.stdout.flush()
    outputs = [results.get(timeout=options.timeout_seconds + 300) for _ in load_cores]
    line_count = count_outage_lines(cluster) - line_count
    cpu_seconds = measure_cpu_seconds(cluster) - cpu_seconds
    stopped.set()
    due_times, latencies = np.array(live_results.get(timeout=60)).T
    outcomes = [outcome for output, _ in outputs for outcome in output]
    times = np.array([seconds for seconds, error in outcomes if error is None])
    last_seconds = max(seconds for seconds, _ in outcomes)
    is_storm = (due_times >= started_at) & (due_times <= started_at + last_seconds)
    print("errors:", dict(Counter(error for _, error in outcomes if error).most_common(4)))
    print("acknowledged in each 10 s:", *np.bincount((times // 10).astype(int)))
    print("quiet parts:", format_latencies(latencies[due_times < started_at - 1]))
    print("storm parts:", format_latencies(latencies[is_storm]))
    print(
        f"{sum(count for _, count in outputs) / len(outcomes):.1f} connections a station; "
        f"{line_count} log lines of a lost node or quorum; CPU s:",
        *(f"{kind} {seconds:.0f}" for kind, seconds in cpu_seconds.items()),
    )
    print(
        f"{len(times)} of {len(outcomes)} acknowledged, the last after {times.max(initial=0):.1f} "
        f"s; {(times <= 60).sum()} within 60 s"
    )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--station-count", type=int, default=7200)
    parser.add_argument("--part-type-count", type=int, default=1)
    parser.add_argument("--row-count", type=int, default=64, help="of each upload")
    parser.add_argument("--timeout-seconds", type=float, default=60.0, help="of each upload")
    parser.add_argument("--station-source")
    add_cluster_options(parser)
    options = parser.parse_args()
    with open_pinned_cluster(options) as (cluster, cores):
        run_storm(cluster, options, cores[0], cores[1:])


if __name__ == "__main__":
    main()
