"""Concurrent uploads share transactions and replication calls, and each keeps its own outcome."""

import asyncio
import errno
import sys

import msgspec
import pytest
from blake3 import blake3

from refbank.errors import ConflictError, UnavailableError
from refbank.protocol.ledger import ContributionQuery, Receipt
from refbank.server.archive import disk_writes, store_requests
from refbank.server.archive.disk_writes import DiskWrite
from refbank.server.archive.store_requests import STORE_BATCHES_PATH
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6
from refbank.server.ledger.tail import Tail


@pytest.fixture
def submit_all(create_rows):
    async def submit_uploads(node, uploads):
        """`uploads` has a station ID and a seed for each. Return the receipts and the errors."""
        calls = [
            node.ingest.submit_contribution(
                ContributionQuery(station_id=station_id, sequence=1, skip_review=True),
                create_rows(5, seed),
            )
            for station_id, seed in uploads
        ]
        return await asyncio.gather(*calls, return_exceptions=True)

    return submit_uploads


def list_uploads(count):
    return [(f"s{index}", index) for index in range(count)]


def record_peer_paths(node):
    """Also let `node` see its peers as live, so that it sends them the blobs."""
    paths, call_peer = [], node.call_peer
    node.get_state = lambda member: member
    node.call_peer = lambda member, method, path, **options: (
        paths.append((member.node_id, path)) or call_peer(member, method, path, **options)
    )
    return paths


async def read_tail(node):
    records = (await node.coordinator.transact(reads=[keys.format_entry_prefix("p")])).records
    return Tail.decode(records, "p"), {record.revision for record in records.values()}


async def test_concurrent_uploads_share_transactions_and_calls(nodes, submit_all):
    paths = record_peer_paths(nodes[0])
    nodes[1].archive.fetcher.local_sources = []  # Only the batches can bring it the blobs.
    receipts = await submit_all(nodes[0], list_uploads(100))
    tail, revisions = await read_tail(nodes[0])
    assert {entry.receipt for entry in tail.contributions} == set(receipts)
    assert len(tail.contributions) == 100 > len(revisions)
    assert 0 < paths.count(("1", STORE_BATCHES_PATH)) < 200
    for node in nodes[:2]:
        assert set(node.archive.copies.list_entries()) == set(tail.contributions)
        assert all(map(node.blobs.verify, tail.list_blobs()))


async def test_a_node_of_the_last_release_gets_no_batch(tmp_path, create_group, submit_all):
    nodes = await create_group(tmp_path, FEATURE_LEVEL_0_6 - 1)
    paths = record_peer_paths(nodes[0])
    receipts = await submit_all(nodes[0], list_uploads(10))
    assert all(isinstance(receipt, Receipt) for receipt in receipts)
    assert ("1", STORE_BATCHES_PATH) not in paths


async def test_a_slow_node_fetches_the_blobs_itself(nodes, submit_all):
    record_peer_paths(nodes[0])
    nodes[0].is_slow = lambda member: member.node_id == "1"
    nodes[1].archive.fetcher.local_sources = []
    nodes[1].archive.fetcher._list_sources = lambda *_: []
    (error,) = await submit_all(nodes[0], list_uploads(1))
    assert "missing or corrupt" in str(error)


async def test_resends_and_conflicts_within_a_group_have_their_serial_outcomes(nodes, submit_all):
    uploads = [*list_uploads(10), ("s0", 0), ("s1", 100)]
    outcomes = await asyncio.gather(*(submit_all(node, uploads) for node in nodes[:2]))
    tail, _ = await read_tail(nodes[0])
    receipts = {entry.receipt.station_id: entry.receipt for entry in tail.contributions}
    assert len(receipts) == len(tail.contributions) == 10
    for results in outcomes:
        assert sum(isinstance(result, ConflictError) for result in results) == 1
        for (station_id, _), result in zip(uploads, results, strict=True):
            assert result == receipts[station_id] or (
                station_id == "s1" and type(result) is ConflictError
            )


@pytest.mark.parametrize("name", ["blobs", "entries"])
async def test_no_upload_is_acknowledged_before_the_shared_sync(
    nodes, submit_all, monkeypatch, name
):
    def sync_directory(directory):
        if directory == nodes[1].archive.store.directory / name:
            raise OSError(errno.EIO, "Input/output error")

    record_peer_paths(nodes[0])
    monkeypatch.setattr(disk_writes, "sync_directory", sync_directory)
    errors = await submit_all(nodes[0], list_uploads(10))
    assert [type(error) for error in errors] == [UnavailableError] * 10


async def test_a_failed_write_fails_no_other_upload_of_its_batch(nodes, submit_all):
    def write_blob(chunks, **options):
        if chunks[0] == content:
            raise OSError(errno.ENOSPC, "No space left on device")
        return write(chunks, **options)

    record_peer_paths(nodes[0])
    content = bytes(nodes[0].blobs.read(nodes[0].write_rows(3)))
    write, nodes[1].blobs.write = nodes[1].blobs.write, write_blob
    outcomes = await submit_all(nodes[0], list_uploads(10))
    assert [i for i, outcome in enumerate(outcomes) if not isinstance(outcome, Receipt)] == [3]


@pytest.mark.parametrize("has_worker", [True, False])
async def test_a_batch_in_a_worker_has_the_outcomes_of_one_in_the_node(
    nodes, monkeypatch, has_worker
):
    """Without `has_worker`, the process fails to start."""
    batches, blobs = store_requests.StoreBatches(nodes[0].coordinator), nodes[0].blobs
    await nodes[1].submit_rows(1)
    if has_worker:
        monkeypatch.setattr(store_requests, "run_writes", None)
    else:
        monkeypatch.setattr(sys, "executable", "/absent")
    (entry,) = nodes[1].archive.copies.list_entries()
    nodes[0].archive.copies.delete_entries([entry])
    blobs.get_path(corrupt := nodes[0].write_rows(2)).write_bytes(b"other")
    writes = [
        DiskWrite([digest := blake3(b"new").hexdigest()], content=b"new"),
        DiskWrite([entry.blob], [entry]),
        DiskWrite(["0" * 64]),
        DiskWrite([corrupt], [msgspec.structs.replace(entry, blob=corrupt)]),
    ]
    calls = (batches.write_to_disk(blobs, write, is_small=True) for write in writes)
    outcomes = await asyncio.gather(*calls, return_exceptions=True)
    await batches.workers.stop_idle_workers(0.0)
    assert outcomes[:2] == [None, None]
    assert [error.digest for error in outcomes[2:]] == ["0" * 64, corrupt]
    assert blobs.verify(digest)
    assert nodes[0].archive.copies.list_entries() == [entry]
