"""The commands of plants.py that fill and update a bank, and that watch a plant's node."""

import contextlib
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import numpy as np
import psutil
from threadpoolctl import threadpool_limits

from refbank import Client
from refbank.simulation.brute_force import compute_nearest_distances
from refbank.simulation.mixture import DIMENSION, Mixture

PART_COUNT = 64  # each station cycles through its own
CHECKED_PARTS = (0, 1, 32, 33)  # their first patches are compared with a float64 scan
UPDATE_FRACTION = 0.036  # an hour's uploads: 18 stations of 4,000 rows for 2M rows
_FILL_CONTRIBUTION_COUNT, _UPDATE_CONTRIBUTION_COUNT = 500, 18


def create_part(mixture, station_index, part_index):
    """Every second part is defective."""
    with threadpool_limits(1):  # The last bits of a matrix product depend on the thread count.
        return mixture.sample_image(station_index, 10**6 + part_index, 40 * (part_index % 2))


def write_record(options, kind, **fields):
    with options.output.open("a") as file:
        print(json.dumps({"kind": kind, **fields}), file=file)


def read_network_bytes(interface):
    counters = (
        psutil.net_io_counters(pernic=True)[interface] if interface else psutil.net_io_counters()
    )
    return counters.bytes_recv, counters.bytes_sent


def publish_rows(client, options, contribution_count, row_count):
    mixture, name = Mixture(options.profile, 0), options.profile
    manifests = client.list_manifests(name, 1)
    first_sequence = manifests[0].contribution_count if manifests else 0

    def submit_contribution(sequence):
        station_index = sequence % options.station_count
        return client.submit_contribution(
            name,
            mixture.sample_patches(row_count // contribution_count, station_index, sequence),
            station_id=f"uploader-{station_index}",
            sequence=sequence,
            skip_review=True,
            timeout_seconds=900,
        )

    with ThreadPoolExecutor(6) as pool:
        sequences = range(first_sequence, first_sequence + contribution_count)
        receipts = list(pool.map(submit_contribution, sequences))
    client.wait_until_published(max(receipts, key=lambda receipt: receipt.acknowledged_at), 1800)
    return client.get_manifest(name)


def fill_bank(options):
    """Fill a bank, then update it until its next compaction is near."""
    with Client.from_config(options.config) as client:
        client.create_part_type(options.profile, DIMENSION, options.capacity)
        counts = _FILL_CONTRIBUTION_COUNT, options.capacity
        while True:
            head = publish_rows(client, options, *counts)
            changed = [shard.changed_row_count / shard.base_row_count for shard in head.shards]
            print(f"version {head.version}: {head.row_count} rows, changed {np.round(changed, 3)}")
            if options.changed_fraction <= max(changed) < 0.2:
                return
            counts = _UPDATE_CONTRIBUTION_COUNT, int(UPDATE_FRACTION * options.capacity)


def record_version(client, options, version, published_at):
    """Record what changed, and the exact distances of the checked patches."""
    name, mixture = options.profile, Mixture(options.profile, 0)
    manifest, previous = (client.get_manifest(name, max(v, 1)) for v in (version, version - 1))
    ids, previous_ids = (client.export_vector_ids(name, m.version) for m in (manifest, previous))
    added_count = len(np.setdiff1d(ids, previous_ids, assume_unique=True))
    removed_count = len(previous_ids) + added_count - len(ids)
    write_record(
        options,
        "version",
        profile=name,
        version=version,
        published_at=published_at,
        row_count=len(ids),
        changed_bytes=added_count * (4 * DIMENSION + 8) + 8 * removed_count,
        new_base_count=len({s.base for s in manifest.shards} - {s.base for s in previous.shards}),
    )
    stations = range(options.station_count)
    patches = np.array([create_part(mixture, s, p)[0] for s in stations for p in CHECKED_PARTS])
    rows, distances = client.export_vectors(name, version), np.full(len(patches), np.inf)
    for start in range(0, len(rows), 4096):
        nearest = compute_nearest_distances(patches, rows[start : start + 4096])
        distances = np.minimum(distances, nearest)
    expected = distances.reshape(len(stations), -1).tolist()
    write_record(options, "expected", profile=name, version=version, distances=expected)


def publish_updates(options):
    """Upload an hour's contributions in each period, and record every version."""

    def upload_periodically():
        row_count = int(UPDATE_FRACTION * client.get_part_type(options.profile).capacity)
        for index in range(options.update_count):
            time.sleep(max(options.start_at + index * options.period_seconds - time.time(), 0))
            publish_rows(client, options, _UPDATE_CONTRIBUTION_COUNT, row_count)

    with Client.from_config(options.config) as client, ThreadPoolExecutor(3) as pool:
        jobs, version, is_last = [pool.submit(upload_periodically)], 0, False
        while not is_last:
            is_last = jobs[0].done()
            (status,) = (
                p for p in client.get_status().part_types if p.part_type.name == options.profile
            )
            for number in range(version + 1 if version else status.version, status.version + 1):
                # A version that the poll has missed was published after its creation.
                created_at = client.get_manifest(options.profile, number).created_at
                published_at = status.published_at if number == status.version else created_at
                jobs.append(pool.submit(record_version, client, options, number, published_at))
            version = status.version
            time.sleep(2)
        for job in jobs:
            job.result()


def watch_machine(options):
    """Record a plant node's CPU time and bytes, and its round trip to the center."""
    address, process = urlsplit(options.probe_url), psutil.Process(options.process_id)
    with contextlib.suppress(psutil.NoSuchProcess):
        while True:
            started_at, round_trip_seconds = time.time(), None
            with (
                contextlib.suppress(OSError),
                socket.create_connection((address.hostname, address.port), 2),
            ):
                round_trip_seconds = time.time() - started_at
            write_record(
                options,
                "node",
                site=options.site,
                at=started_at,
                cpu_seconds=sum(process.cpu_times()[:4]),
                network_bytes=read_network_bytes(options.interface),
                round_trip_seconds=round_trip_seconds,
            )
            time.sleep(0.5)
