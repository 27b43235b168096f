"""Acknowledgements a second of three nodes with etcd and TLS.

    python -m benchmarks.uploads.rate [--cases 1x64x6000 30x64x6000 1x4000x600 30x4000x600]

A case is PART_TYPES x ROWS x UPLOADS, on a new cluster. Each station has its own credential and
client, and sends its next upload once the last is acknowledged. Screening, admission and merges
run as usual. The script checks every receipt, and with `--wait-for-versions` that a version lists
each upload once.
"""

import argparse
import asyncio
import multiprocessing
import time
from collections import Counter

import numpy as np

from benchmarks.uploads.pinned_cluster import (
    NODE_COUNT,
    SEED_STREAM,
    add_cluster_options,
    create_rows,
    create_seed_rows,
    create_tokens,
    measure_cpu_seconds,
    open_pinned_cluster,
    run_process,
)
from refbank import AsyncClient, Client
from refbank.concurrency import log_loop_error
from refbank.errors import RefbankError
from refbank.simulation.mixture import DIMENSION
from refbank.vectors import compute_vectors_digest

SEED_ROW_COUNT = 12_000
MAX_PROCESS_COUNT = 12
BYTES_IN_FLIGHT, MAX_STATION_COUNT = 60 * 4000 * 4 * DIMENSION, 240


async def run_stations(options, case, addresses, stations, barrier):
    """Return the end, the duration and the receipt or error of each upload."""
    asyncio.get_running_loop().set_exception_handler(log_loop_error)
    part_type_count, row_count, count_per_station = case
    outcomes = []

    async def run_station(client, index, uploads):
        for sequence, rows in enumerate(uploads, 1):
            if (sent_at := time.time()) > started_at + options.max_seconds:
                return
            try:
                outcome = await client.submit_contribution(
                    f"part-{index % part_type_count}",
                    rows,
                    station_id=f"s{index}",
                    sequence=sequence,
                )
                assert outcome.digest == compute_vectors_digest(rows)
            except RefbankError as error:
                outcome = f"{type(error).__name__}: {error!s:.70}"
            outcomes.append((time.time(), time.time() - sent_at, outcome))

    calls = []
    for index, token in stations:
        endpoints, ca_certificate = addresses
        if options.one_node_per_part_type:
            endpoints = [endpoints[index % part_type_count % NODE_COUNT]]
        client = AsyncClient(endpoints, token, ca_certificate=ca_certificate)
        await client.get_part_type(f"part-{index % part_type_count}")
        streams = range(index * count_per_station, (index + 1) * count_per_station)
        uploads = [create_rows(options, index % part_type_count, row_count, i) for i in streams]
        calls.append((client, index, uploads))
    await asyncio.to_thread(barrier.wait)
    started_at = time.time()
    await asyncio.gather(*(run_station(*call) for call in calls))
    await asyncio.gather(*(client.close() for client, _, _ in calls))
    return outcomes


def create_banks(client, options, part_type_count):
    receipts = []
    for index in range(part_type_count):
        name, rows = f"part-{index}", create_seed_rows(options, index, SEED_ROW_COUNT)
        client.create_part_type(name, DIMENSION, options.capacity)
        receipts.append(client.submit_contribution(name, rows, station_id="seed", sequence=1))
    for receipt in receipts:
        client.wait_until_published(receipt)


def warm_up(cluster, options, part_type_count):
    """Let each node fit its screening reference of each part type, which it keeps for an hour."""
    receipts = []
    for node_index, url in enumerate(cluster.endpoints):
        with Client([url], cluster.admin_token, ca_certificate=cluster.ca_certificate) as client:
            for index in range(part_type_count):
                rows = create_rows(options, index, 16, 2 * SEED_STREAM + node_index)
                receipts.append(
                    client.submit_contribution(
                        f"part-{index}", rows, station_id=f"first{node_index}", sequence=1
                    )
                )
    check_versions(cluster.create_client(), receipts)


def check_versions(client, receipts):
    for name, last in {r.part_type: r for r in receipts}.items():
        records = client.list_contributions(name, client.wait_until_published(last))
        listed = Counter(record.receipt for record in records)
        assert all(listed[r] == 1 for r in receipts if r.part_type == name)


def run_case(options, case_name):
    part_type_count, row_count, upload_count = map(int, case_name.split("x"))
    station_count = options.station_count or min(
        BYTES_IN_FLIGHT // (4 * DIMENSION * row_count), MAX_STATION_COUNT
    )
    case = (part_type_count, row_count, max(upload_count // station_count, 1))
    with open_pinned_cluster(options) as (cluster, cores):
        create_banks(client := cluster.create_client(), options, part_type_count)
        if not options.cold:
            warm_up(cluster, options, part_type_count)
        stations = list(enumerate(create_tokens(cluster, station_count)))
        count = min(len(cores), MAX_PROCESS_COUNT)
        barrier, results = multiprocessing.Barrier(count + 1), multiprocessing.Queue()
        addresses = (cluster.endpoints, cluster.ca_certificate)
        for index in range(count):
            arguments = (run_stations, options, case, addresses, stations[index::count], barrier)
            multiprocessing.Process(target=run_process, args=(cores, results, *arguments)).start()
        barrier.wait(600)
        started_at, cpu_seconds = time.time(), measure_cpu_seconds(cluster)
        print("the nodes' process IDs are", *map(cluster.get_process_id, range(3)), flush=True)
        outcomes = sorted(
            (item for _ in range(count) for item in results.get(timeout=options.max_seconds + 300)),
            key=lambda item: item[0],
        )
        cpu_seconds = measure_cpu_seconds(cluster) - cpu_seconds
        successes = [item for item in outcomes if not isinstance(item[2], str)]
        end_times, latencies, receipts = zip(*successes, strict=True)
        median, tail = np.percentile(latencies, [50, 99])
        rate = len(receipts) / (end_times[-1] - started_at)
        if errors := Counter(item[2] for item in outcomes if isinstance(item[2], str)):
            print(f"{errors.total()} errors:", dict(errors.most_common(2)))
        print("in each 2 s:", *np.bincount(((np.array(end_times) - started_at) // 2).astype(int)))
        summary = (
            f"{case_name}: {rate:.1f}/s of {len(receipts)}; p50 {median:.2f} s, p99 {tail:.2f} s; "
            "CPU ms each: "
            + ", ".join(f"{k} {1e3 * v / len(receipts):.1f}" for k, v in cpu_seconds.items())
        )
        if options.wait_for_versions:
            check_versions(client, receipts)
            summary += f"; published after {time.time() - started_at:.0f} s"
        return summary


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_cluster_options(parser)
    default_cases = ["1x64x6000", "30x64x6000", "1x4000x600", "30x4000x600"]
    parser.add_argument("--cases", nargs="+", default=default_cases)
    parser.add_argument("--station-count", type=int, help="default: 240, or 60 of 4,000 rows")
    parser.add_argument("--capacity", type=int, default=100_000)
    parser.add_argument("--max-seconds", type=float, default=30.0, help="then no upload starts")
    parser.add_argument("--cold", action="store_true", help="as after a start of the nodes")
    parser.add_argument("--wait-for-versions", action="store_true")
    parser.add_argument("--one-node-per-part-type", action="store_true")
    options = parser.parse_args()
    print(*[run_case(options, case_name) for case_name in options.cases], sep="\n")


if __name__ == "__main__":
    main()
