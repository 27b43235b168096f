"""A station's rows in memory or on disk, and versions that arrive before their new bases."""

import asyncio
import errno
import gc
import socket
import threading
import weakref
from types import SimpleNamespace

import numpy as np
import pytest

from refbank import Client
from refbank.banks import shard_loading
from refbank.protocol.manifests import list_replica_blobs
from refbank.replication import residency as residency_module
from refbank.replication import row_files
from refbank.station import floor as floor_module
from refbank.station.replica import replica as replica_module
from refbank.station.replica import stored_codes
from refbank.station.replica import subscriber as subscriber_module
from refbank.station.replica.source import ClientSource
from refbank.storage.file_reads import read_ranges
from refbank.system.files import write_checked_file


@pytest.fixture
def bank_line(line, monkeypatch):
    monkeypatch.setattr(replica_module, "_STEP_SECONDS", 0.1)
    monkeypatch.setattr(stored_codes, "MIN_SHARD_BYTES", 0)
    line.scoring = "local"
    line.create_part_type(capacity=1500)
    line.publish_vectors(line.sample_patches(1000))
    return line


@pytest.fixture
def bases(bank_line, monkeypatch):
    """While `is_held` is set, the download of every base but the first ones hangs."""
    state, fetch_blobs = SimpleNamespace(is_held=True), ClientSource.fetch_blobs
    first_bases = list_bases(bank_line)

    async def fetch_unless_held(source, digests):
        new_bases = await asyncio.to_thread(list_bases, bank_line) - first_bases
        while state.is_held and new_bases.intersection(digests):
            await asyncio.sleep(0.05)
        await fetch_blobs(source, digests)

    monkeypatch.setattr(ClientSource, "fetch_blobs", fetch_unless_held)
    return state


@pytest.fixture
def offline_client(cluster):
    with (
        socket.create_server(("127.0.0.1", 0)) as silent,
        Client([f"http://127.0.0.1:{silent.getsockname()[1]}"], cluster.admin_token) as client,
    ):
        yield client


def list_bases(line):
    return {shard.base for shard in line.get_head().shards}


def list_blob_names(line):
    return {path.name for path in (line.directory / "s1" / "replica" / "blobs").iterdir()}


def expect_exact_head(line, station):
    head, part = line.get_head(), line.sample_patches(300)
    line.wait_until(lambda: station.inspect_part(part).version == head.version)
    verdict = station.inspect_part(part)
    expected = line.client.score_patches(line.part_type, part, version=head.version)
    assert verdict.scoring == "local"
    assert verdict.distances.tobytes() == expected.distances.tobytes()
    assert verdict.vector_ids.tolist() == expected.vector_ids.tolist()


@pytest.mark.parametrize("memory_bytes", [None, 1])
def test_versions_do_not_wait_for_a_compaction_or_a_new_router(
    bank_line, bases, offline_client, memory_bytes
):
    line, router = bank_line, bank_line.get_head().router
    options = {"replica_memory_bytes": memory_bytes, "trust_stored_version": True}
    residency = "codes" if memory_bytes else "rows"
    with line.open_station(**options) as station:
        station.wait_until_ready()
        while line.get_head().router == router:
            line.publish_vectors(line.sample_patches(100))
            expect_exact_head(line, station)
        assert not list_bases(line) & list_blob_names(line)
    with line.open_station(client=offline_client, **options) as station:
        expect_exact_head(line, station)
    with line.open_station(**options) as station:
        line.publish_vectors(line.sample_patches(100))
        expect_exact_head(line, station)
        bases.is_held = False
        line.wait_until(lambda: list_blob_names(line) == set(list_replica_blobs(line.get_head())))
        line.wait_until(lambda: station.get_state().replica_residency == residency)
        expect_exact_head(line, station)
    with line.open_station(client=offline_client, **options) as station:
        expect_exact_head(line, station)


@pytest.mark.parametrize("limit", [None, "available memory", "replica_memory_bytes"])
def test_new_bases_load_their_rows_before_the_swap_if_they_fit(bank_line, monkeypatch, limit):
    line, residencies = bank_line, []
    swap_layouts = subscriber_module.StationSubscriber._swap_layouts

    async def record_swap(subscriber, spares):
        residencies.extend(shard.index.residency for shard in spares)
        await swap_layouts(subscriber, spares)

    monkeypatch.setattr(subscriber_module.StationSubscriber, "_swap_layouts", record_swap)
    monkeypatch.setattr(subscriber_module, "read_available_memory_bytes", lambda: 2**40)
    if limit == "available memory":
        monkeypatch.setattr(subscriber_module, "_LOAD_MEMORY_RATIO", 2**40)
    if limit == "replica_memory_bytes":
        monkeypatch.setattr(subscriber_module.StationSubscriber, "count_bytes", lambda _: 2**30)
    with line.open_station(replica_memory_bytes=2**30) as station:
        station.wait_until_ready()
        bases = list_bases(line)
        while list_bases(line) == bases:
            line.publish_vectors(line.sample_patches(100))
            expect_exact_head(line, station)
        line.wait_until(lambda: residencies)
        assert set(residencies) == {"codes" if limit else "rows"}
        line.wait_until(lambda: station.get_state().replica_residency == "rows")
        expect_exact_head(line, station)


def test_rows_leave_and_return_with_the_available_memory(bank_line, monkeypatch):
    line, memory = bank_line, SimpleNamespace(available=2**40)
    monkeypatch.setattr(subscriber_module, "read_available_memory_bytes", lambda: memory.available)
    with line.open_station() as station:
        station.wait_until_ready()
        sizes = []
        for available, expected in ((2**40, "rows"), (10**6, "codes"), (2**40, "rows")):
            memory.available = available
            line.wait_until(lambda e=expected: station.get_state().replica_residency == e)
            line.publish_vectors(line.sample_patches(10))
            expect_exact_head(line, station)
            sizes.append(station.get_state().replica_bytes)
        assert sizes[0] > sizes[1] < sizes[2]


def test_int8_copy_is_loaded_only_after_slow_searches(bank_line, monkeypatch):
    line, part = bank_line, bank_line.sample_patches(20)
    with line.open_station() as station:
        station.wait_until_ready()
        row_bytes = station.get_state().replica_bytes
    monkeypatch.setattr(residency_module, "_SLOW_SEARCH_SECONDS", 86_400.0)
    with line.open_station(replica_memory_bytes=row_bytes - 1) as station:
        station.wait_until_ready()
        for _ in range(20):
            station.inspect_part(part)
        line.publish_vectors(line.sample_patches(10))
        expect_exact_head(line, station)
        assert station.get_state().replica_residency == "codes"
        monkeypatch.setattr(residency_module, "_SLOW_SEARCH_SECONDS", 0.0)
        for _ in range(11):
            station.inspect_part(part)
        line.wait_until(lambda: station.get_state().replica_residency == "quantized")
        expect_exact_head(line, station)


@pytest.mark.parametrize("scoring", ["local", "auto"])
@pytest.mark.parametrize("damage", ["corrupt", "delete"])
def test_damaged_rows_give_no_verdict_until_they_are_fetched_again(bank_line, scoring, damage):
    line, part = bank_line, bank_line.export_bank()
    with line.open_station(scoring=scoring, replica_memory_bytes=1) as station:
        station.wait_until_ready()
        for digest in list_bases(line):
            path = line.directory / "s1" / "replica" / "blobs" / digest
            path.unlink() if damage == "delete" else path.write_bytes(b"\1" * path.stat().st_size)
        verdict = station.inspect_part(part)
        if scoring == "local":
            assert verdict.distances is None and "unreadable or corrupt" in verdict.reason
        else:
            assert (verdict.scoring, verdict.score) == ("cluster", 0)
        line.wait_until(lambda: station.inspect_part(part).scoring == "local")
        assert station.inspect_part(part).score == 0


def test_hung_disk_gives_not_inspected_at_the_timeout(bank_line, monkeypatch):
    line, resumed = bank_line, threading.Event()
    monkeypatch.setattr(row_files, "STALL_TIMEOUT_SECONDS", 86_400.0)
    with line.open_station(replica_memory_bytes=1) as station:
        station.wait_until_ready()
        monkeypatch.setattr(row_files, "read_ranges", lambda r: resumed.wait() and read_ranges(r))
        verdict = station.inspect_part(line.sample_patches(20), timeout_seconds=0.3)
        resumed.set()
        assert (verdict.outcome, verdict.distances) == ("not_inspected", None)
        assert "timeout_seconds" in verdict.reason
        expect_exact_head(line, station)


def test_restart_opens_no_segment(bank_line, offline_client, monkeypatch):
    line = bank_line
    line.publish_vectors(line.sample_patches(10))
    with line.open_station():
        line.wait_until((line.directory / "s1" / "replica" / "codes" / "index-1").exists)
    monkeypatch.setattr(shard_loading, "read_row_file", None)
    with line.open_station(client=offline_client, trust_stored_version=True) as station:
        expect_exact_head(line, station)
        line.wait_until(lambda: station.get_state().replica_residency == "rows")


def test_closed_station_frees_its_rows_without_a_collection(bank_line):
    gc.disable()
    try:
        with bank_line.open_station() as station:
            station.wait_until_ready()
            station.calibrate_threshold(bank_line.sample_parts(19), 0.05)
            station.inspect_part(np.zeros((20, 8), np.float32))
            index = station._components.paths.replica._subscriber.current.shards[0].index
            rows = weakref.ref(index._get_segments()[0].vectors.base)
            del index
        bank_line.wait_until(lambda: rows() is None)
    finally:
        gc.enable()


def test_disk_that_fills_before_the_floor_is_stored_leaves_a_version_for_a_restart(
    bank_line, offline_client, monkeypatch
):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    line, part = bank_line, bank_line.sample_patches(20)
    with line.open_station() as station:
        expect_exact_head(line, station)
        monkeypatch.setattr(floor_module, "write_state_file", fail_write)
        line.publish_vectors(line.sample_patches(10))
        line.wait_until(lambda: "No space" in station.get_state().scoring_reason)
    # As after a crash between the two writes.
    write_checked_file(
        line.directory / "s1/replica/staged-version", line.get_head().digest.encode()
    )
    with line.open_station(client=offline_client, trust_stored_version=True) as station:
        station.wait_until_ready()
        assert station.inspect_part(part).version == 1
