"""What must be true before an upload or a retraction is acknowledged."""

from unittest.mock import AsyncMock

import msgspec
import pytest

from refbank.errors import ConflictError, OverloadedError, UnavailableError
from refbank.server.archive import disk_writes
from refbank.server.archive.store_requests import StoreRequest
from refbank.server.cluster import keys
from refbank.server.ingest import ledger

PENDING_KEY = keys.PENDING + "p"


def count_copies(nodes):
    return [len(node.archive.copies.list_entries()) for node in nodes]


async def test_majority_has_the_vectors_and_reports_its_disks(nodes):
    blob = nodes[0].write_rows(1)
    reset_keys = await nodes[0].archive.replicate_blobs([blob], 0, wait_for_all=False)
    assert [blob in node.blobs for node in nodes] == [True, True, False]
    assert sorted(reset_keys) == [keys.DISK_RESETS + "0", keys.DISK_RESETS + "1"]


@pytest.mark.parametrize("cause", ["down", "catching up", "other group"])
async def test_upload_stays_out_of_the_tail_without_a_majority(nodes, cause):
    nodes[1].is_up, nodes[1].is_admitted = cause != "down", cause != "catching up"
    if cause == "other group":
        nodes[1].member = msgspec.structs.replace(nodes[1].member, group="other")
    with pytest.raises(UnavailableError, match="too few nodes"):
        await nodes[0].submit_rows(1)
    assert await nodes[0].read_record(PENDING_KEY) is None


async def test_blob_that_is_already_present_is_synced_before_it_counts(nodes, monkeypatch):
    synced_directories, blob = [], nodes[1].write_rows(1)
    monkeypatch.setattr(disk_writes, "sync_directory", synced_directories.append)
    await nodes[1].archive.store_blobs(StoreRequest(digests=[blob], source_id="0", head_version=0))
    assert synced_directories == [nodes[1].blobs.directory]


async def test_majority_has_the_entry_before_the_answer(nodes):
    receipt = await nodes[0].submit_rows(1)
    assert count_copies(nodes) == [1, 1, 0]
    await nodes[0].retract_contribution(receipt)
    assert count_copies(nodes) == [2, 2, 0]


async def test_resend_completes_the_copies_of_a_writer_that_crashed(nodes):
    receipt = await nodes[0].submit_rows(1)
    await nodes[0].retract_contribution(receipt)

    def delete_copies():
        for node in nodes:
            node.archive.copies.delete_entries(node.archive.copies.list_entries())

    delete_copies()
    assert await nodes[1].submit_rows(1) == receipt
    assert count_copies(nodes) == [2, 2, 0]  # The two may have been acknowledged together.
    delete_copies()
    await nodes[1].retract_contribution(receipt)
    assert count_copies(nodes) == [1, 1, 0]


async def test_node_that_missed_a_commit_recognizes_its_contributions(nodes):
    receipt = await nodes[0].submit_rows(1)
    await nodes[0].publish_version()
    assert nodes[1].archive.version == nodes[2].archive.version == 0
    assert await nodes[1].submit_rows(1) == receipt
    with pytest.raises(ConflictError):
        await nodes[2].submit_rows(2, sequence=1)
    assert await nodes[0].read_record(PENDING_KEY) is None


async def test_hold_stops_acknowledgements(nodes, monkeypatch):
    monkeypatch.setattr(ledger, "_HOLD_WAIT_SECONDS", 0.0)
    await nodes[0].coordinator.transact(puts={keys.HOLDS + "p": b"1"})
    with pytest.raises(OverloadedError):
        await nodes[0].submit_rows(1)
    assert await nodes[0].read_record(PENDING_KEY) is None


async def test_sqlite_takes_no_transaction_without_a_majority_of_admitted_voters(nodes):
    nodes[1].is_admitted = nodes[2].is_admitted = False
    with pytest.raises(UnavailableError, match="no quorum"):
        await nodes[0].coordinator.transact(puts={"key": b""})
    assert await nodes[0].read_record("key") is None


async def test_upload_is_replicated_again_after_the_reset_of_a_counted_disk(nodes):
    nodes[0].archive.replicate_entries = AsyncMock()  # It would also send the vectors again.
    nodes[1].reset_disk_after_next_write()
    await nodes[0].submit_rows(1)
    assert nodes[0].write_rows(1) in nodes[1].blobs
