"""The voters' load while more and more subscribers follow small banks.

    python -m benchmarks.replicas.subscribers --replica-counts 0 72 720 --subscriber-counts 720 7200

A replica is a Station with scoring="local". A subscriber only follows the head, fetches the blobs
and reports, so that thousands fit one machine. Without --config, the cluster is a local one of 3
voters with etcd, and one scoring-only node in each of --site-count plants.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import os
import random
import re
import resource
import secrets
import ssl
import tempfile
import time
import urllib.request
from pathlib import Path

import msgspec
import numpy as np
import psutil

from refbank import AsyncClient, Client, Station, errors
from refbank.banks.store import read_manifest
from refbank.deployment.topology import NodeSpec
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.protocol.stations import REPORT_INTERVAL_SECONDS, StationReport
from refbank.server.distribution.heads import list_replica_blobs
from refbank.storage.blobs import BlobStore
from refbank.testing import LocalCluster

DIMENSION = 16
SEQUENCE_OFFSET = int(time.time())


async def follow_bank(client, name, station_id, directory, versions, index):
    blobs, session_id = BlobStore(directory), secrets.token_hex(8)
    source, reported_at = client.create_version_source(name, blobs), 0.0
    while True:
        try:
            notice = await source.wait_for_head(versions[index] or None, 60)
            if notice.version > versions[index]:
                await source.fetch_blobs([notice.digest])
                await source.fetch_blobs(list_replica_blobs(read_manifest(blobs, notice.digest)))
                versions[index], reported_at = notice.version, 0.0
            if time.time() - reported_at > REPORT_INTERVAL_SECONDS:
                report = StationReport(
                    session_id=session_id, scoring="local", loaded_version=versions[index]
                )
                await client.send_station_report(name, station_id, report)
                reported_at = time.time()
        except errors.UnavailableError:
            await asyncio.sleep(random.uniform(1, 3))


def run_followers(followers, directory, versions, is_replica):
    """Each of `followers` is (index, part type, client configuration)."""

    async def run_subscribers():
        async with asyncio.TaskGroup() as group:
            for index, name, config in followers:
                client, station_id = AsyncClient(**msgspec.structs.asdict(config)), f"s{index}"
                group.create_task(
                    follow_bank(client, name, station_id, directory / station_id, versions, index)
                )
                await asyncio.sleep(0.02)

    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    if not is_replica:
        asyncio.run(run_subscribers())
    stations = {}
    for index, name, config in followers:
        os.environ["REFBANK_SHARING_DIRECTORY"] = str(
            directory / f"pc-{index}"
        )  # Each has its own PC.
        stations[index] = Station(
            Client(**msgspec.structs.asdict(config)),
            name,
            station_id=f"s{index}",
            state_directory=directory / f"s{index}",
            scoring="local",
            thread_count=1,
        )
    while True:
        for index, station in stations.items():
            versions[index] = station.get_state().replica_version or 0
        time.sleep(1)


def read_counters(client, config):
    """Return the voters' sums of CPU seconds, API requests and blob bytes, and etcd's share."""
    voters = [node for node in client.get_status().nodes if node.member.is_voter]
    context = ssl.create_default_context(cafile=config.ca_certificate)
    counters = dict.fromkeys(["requests", "replica_sent_bytes", "metadata_operations"], 0.0)
    for node in voters:
        headers = {"Authorization": f"Bearer {config.token}"}
        request = urllib.request.Request(node.member.url + "/metrics", headers=headers)
        with urllib.request.urlopen(request, timeout=60, context=context) as response:
            text = response.read().decode()
        for name in counters:
            counters[name] += sum(
                map(float, re.findall(rf"^refbank_{name}_total\S* (\S+)$", text, re.MULTILINE))
            )
    return counters | {"cpu_seconds": sum(node.cpu_seconds for node in voters)}


def publish_versions(client, names):
    rows = np.random.default_rng().standard_normal((100, DIMENSION), np.float32)
    sequence = SEQUENCE_OFFSET + client.get_status().part_types[0].version
    receipts = [
        client.submit_contribution(
            name,
            rows,
            station_id="uploader",
            sequence=sequence,
            skip_review=True,
            timeout_seconds=300,
        )
        for name in names
    ]
    return [client.wait_until_published(receipt) for receipt in receipts]


def measure_load(options, client, config, followers, is_replica, read_socket_bytes):
    names = options.names
    context = multiprocessing.get_context("spawn")
    versions = context.RawArray("q", len(followers))

    def wait_for_followers(heads):
        started_at = time.monotonic()
        while any(versions[index] < heads[names.index(name)] for index, name, _ in followers):
            time.sleep(0.2)
        return time.monotonic() - started_at

    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.directory)))
        for index in range(min(options.process_count, len(followers))):
            arguments = (followers[index :: options.process_count], directory, versions, is_replica)
            process = context.Process(target=run_followers, args=arguments)
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
        wait_for_followers([client.get_manifest(name).version for name in names])
        time.sleep(10)
        before, started_at, lags = read_counters(client, config), time.monotonic(), []
        before["socket_bytes"] = read_socket_bytes()
        for index in range(options.version_count):
            lags.append(wait_for_followers(publish_versions(client, names)))
            time.sleep(max(started_at + (index + 1) * options.period_seconds - time.monotonic(), 0))
        after = {"socket_bytes": read_socket_bytes()} | read_counters(client, config)
        seconds = time.monotonic() - started_at
        reported_count = sum(len(client.list_station_reports(name)) for name in names)
    rates = ", ".join(f"{name} {(after[name] - before[name]) / seconds:.3f}" for name in before)
    print(
        f"{len(followers)} {'replicas' if is_replica else 'subscribers'} for {seconds:.0f} s; "
        f"the voters a second: {rates}; "
        f"all followed within {max(lags):.1f} s; {reported_count} reports",
        flush=True,
    )


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--config", type=Path, help="an administrator's, of a deployed cluster")
    parser.add_argument("--directory", type=Path, help="for temporary files")
    parser.add_argument("--replica-counts", type=int, nargs="*", default=[0, 720])
    parser.add_argument("--subscriber-counts", type=int, nargs="*", default=[7200])
    parser.add_argument("--part-type-count", type=int, default=3)
    parser.add_argument("--site-count", type=int, default=4)
    parser.add_argument("--process-count", type=int, default=4)
    parser.add_argument("--version-count", type=int, default=2)
    parser.add_argument("--period-seconds", type=float, default=60)
    return parser.parse_args()


def main():
    options = parse_options()
    options.names = [f"small-{index}" for index in range(options.part_type_count)]
    with contextlib.ExitStack() as stack:
        config_path, voters = options.config, []
        if config_path is None:
            directory = stack.enter_context(tempfile.TemporaryDirectory(dir=options.directory))
            plants = [NodeSpec(storage=False, site=f"plant-{i}") for i in range(options.site_count)]
            cluster = stack.enter_context(
                LocalCluster(directory, metadata="etcd", nodes=[NodeSpec()] * 3 + plants)
            )
            config_path = cluster.client_config_path
            voters = [psutil.Process(cluster.get_process_id(index)) for index in range(3)]

        def read_socket_bytes():
            """Return all bytes that local voters have read and written, files included."""
            return sum(sum(process.io_counters()[4:6]) for process in voters)

        config = read_config_file(config_path, ClientConfig)
        client = stack.enter_context(Client.from_config(config_path))
        members = [node.member for node in client.get_status().nodes]
        central_sites = {member.site for member in members if member.group}
        sites = sorted({member.site for member in members} - central_sites) or [None]
        for name in options.names:
            client.create_part_type(name, DIMENSION, 100_000, shard_count=1)
        rows = np.random.default_rng().standard_normal((2000, DIMENSION), np.float32)
        for name in options.names:
            client.wait_until_published(
                client.submit_contribution(
                    name, rows, station_id="filler", sequence=int(time.time()), skip_review=True
                )
            )
        # Only an administrator's credential can report under any station ID.
        followers = [
            (
                index,
                options.names[index // len(sites) % len(options.names)],
                msgspec.structs.replace(config, site=sites[index % len(sites)]),
            )
            for index in range(max(options.replica_counts + options.subscriber_counts))
        ]
        for counts, is_replica in (
            (options.replica_counts, True),
            (options.subscriber_counts, False),
        ):
            for count in counts:
                measure_load(
                    options, client, config, followers[:count], is_replica, read_socket_bytes
                )


if __name__ == "__main__":
    main()
