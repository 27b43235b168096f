"""The command of plants.py that is one station."""

import logging
import random
import threading
import time

import msgspec
import psutil

from benchmarks.replicas.plants_center import (
    PART_COUNT,
    create_part,
    read_network_bytes,
    write_record,
)
from refbank import Client, Station
from refbank.banks.local_rows import list_stored_manifests
from refbank.banks.shards import load_shard
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.search import search_indexes
from refbank.simulation.mixture import Mixture
from refbank.storage.blobs import BlobStore

PART_INTERVAL_SECONDS = 0.5


def create_client(options, station_id):
    """Return a client with the station's own credential, which its first run creates."""
    config = read_config_file(options.config, ClientConfig)
    token_path = options.state_directory.with_suffix(".token")
    if not token_path.exists():
        with Client.from_config(options.config) as admin:
            issued = admin.create_credential(
                "station",
                station_id,
                part_types=[options.profile],
                may_replicate=True,
                timeout_seconds=300,
            )
        token_path.write_text(issued.token)
    fields = msgspec.structs.asdict(config) | {
        "token": token_path.read_text(),
        "site": options.site,
    }
    return Client(**fields)


def iterate_schedule(start_at, duration_seconds):
    """Yield each part's index and Unix time, at that time or as soon after it as possible."""
    for index in range(round(duration_seconds / PART_INTERVAL_SECONDS)):
        scheduled_at = start_at + index * PART_INTERVAL_SECONDS
        time.sleep(max(scheduled_at - time.time(), 0))
        yield index % PART_COUNT, scheduled_at


def inspect_parts(station, parts, options):
    rows, resident_bytes, is_done = [], [0], threading.Event()

    def sample_memory():
        while not is_done.wait(0.25):
            resident_bytes.append(process.memory_info().rss)

    process = psutil.Process()
    threading.Thread(target=sample_memory, daemon=True).start()
    # The 6 cameras of a line fire together.
    offset_seconds = random.Random(options.index // 6).uniform(0, PART_INTERVAL_SECONDS)
    start_at = max(options.start_at, time.time()) + offset_seconds
    for index, scheduled_at in iterate_schedule(start_at, options.duration_seconds):
        cpu_seconds, verdict = time.process_time(), station.inspect_part(parts[index])
        latency_seconds = time.time() - scheduled_at
        distance = None if verdict.distances is None else float(verdict.distances[0])
        peak_bytes, resident_bytes[:] = max(resident_bytes), resident_bytes[-1:]
        rows.append(
            (
                round(scheduled_at, 3),
                round(latency_seconds, 5),
                round(cpu_seconds, 5),
                verdict.version,
                index,
                distance,
                peak_bytes,
            )
        )
    is_done.set()
    return rows


def measure_bare_search(parts, options):
    """Return the CPU seconds a part of the search alone, with the same threads and pace."""
    blobs = BlobStore(options.state_directory / "replica" / "blobs")
    manifest = next(
        m
        for m in list_stored_manifests(blobs)
        if all(d in blobs for s in m.shards for d in s.list_blobs())
    )
    indexes = [load_shard(blobs, layout).index for layout in manifest.shards]
    for part in parts[:16]:
        search_indexes(indexes, part, thread_count=options.thread_count)
    started_seconds, part_count = time.process_time(), 0
    for index, _ in iterate_schedule(time.time(), options.bare_seconds):
        search_indexes(indexes, parts[index], thread_count=options.thread_count)
        part_count += 1
    return (time.process_time() - started_seconds) / part_count


def run_station(options):
    """Load the replica, calibrate, and inspect 2 parts a second."""
    logging.basicConfig(level=logging.INFO, format="%(created).1f %(name)s %(message)s")
    mixture, station_id = Mixture(options.profile, 0), f"station-{options.index}"
    identity = {name: getattr(options, name) for name in ("profile", "site", "index", "scoring")}
    process, generation_started_at = psutil.Process(), time.time()
    part_count = PART_COUNT if options.duration_seconds else 1
    parts = [create_part(mixture, options.index, index) for index in range(part_count)]
    opened_at = process.create_time() + time.time() - generation_started_at  # with the imports
    with (
        create_client(options, station_id) as client,
        Station(
            client,
            options.profile,
            station_id=station_id,
            state_directory=options.state_directory,
            scoring=options.scoring,
            thread_count=options.thread_count,
        ) as station,
    ):
        station.wait_until_ready(timeout_seconds=1800)
        if is_first := station.get_state().calibration is None:
            normal_parts = [mixture.sample_image(options.index, 2 * 10**6 + i) for i in range(20)]
            station.calibrate_threshold(
                normal_parts, false_reject_rate=0.05, allow_young_bank=True, timeout_seconds=600
            )
        outcome = station.inspect_part(parts[0]).outcome
        seconds = time.time() - opened_at
        write_record(
            options,
            "start",
            **identity,
            is_first=is_first,
            seconds=seconds,
            outcome=outcome,
            at=time.time(),
        )
        if options.duration_seconds:
            time.sleep(max(options.start_at - time.time(), 0))
            before = read_network_bytes(options.interface)
            rows = inspect_parts(station, parts, options)
            network_bytes = [
                b - a for a, b in zip(before, read_network_bytes(options.interface), strict=True)
            ]
            write_record(options, "parts", **identity, rows=rows, network_bytes=network_bytes)
    if options.bare_seconds:
        write_record(options, "bare", **identity, cpu_seconds=measure_bare_search(parts, options))
