"""What garbage collection keeps, what repair fetches, and how a node follows the head."""

import msgspec
import pytest

from refbank.protocol import retention
from refbank.protocol.manifests import encode_manifest
from refbank.protocol.messages import PartTypeSettings
from refbank.protocol.retention import RETAINED_VERSION_COUNT
from refbank.server.archive import archive
from refbank.server.archive.store_requests import StoreRequest
from refbank.server.cluster import keys
from refbank.server.ingest.orphaned_removals import repeat_removals

from . import conftest


async def publish_rows(node, seed):
    await node.submit_rows(seed)
    return await node.publish_version()


async def test_collection_deletes_only_the_shards_of_old_unpinned_versions(nodes):
    node = nodes[0]
    await node.archive.collect_garbage()
    manifests = [await publish_rows(node, seed) for seed in range(1, RETAINED_VERSION_COUNT + 3)]
    node.catalog.part_types["p"] = msgspec.structs.replace(
        node.archive.part_type, settings=PartTypeSettings(pinned_versions=(1,))
    )
    await node.archive.reconcile_copies()
    digests = set(node.blobs.list_digests())
    await node.archive.collect_garbage()
    assert digests - set(node.blobs.list_digests()) == set(manifests[1].list_recomputable_blobs())


@pytest.mark.parametrize(
    ("interval_seconds", "max_count", "kept_count"),
    [(1, 64, 8), (1, 6, 6), (70, 64, 5), (3600, 64, RETAINED_VERSION_COUNT), (-3600, 6, 6)],
)
async def test_collection_keeps_the_deltas_of_recent_versions(
    nodes, monkeypatch, interval_seconds, max_count, kept_count
):
    def encode_with_delta(manifest):
        delta = node.blobs.write([b"delta %d" % manifest.version])
        shards = (msgspec.structs.replace(manifest.shards[0], deltas=(delta,)),)
        created_at = interval_seconds * manifest.version
        return encode_manifest(
            msgspec.structs.replace(manifest, shards=shards, created_at=created_at)
        )

    node = nodes[0]
    monkeypatch.setattr(conftest, "encode_manifest", encode_with_delta)
    monkeypatch.setattr(retention, "MAX_RECENT_VERSION_COUNT", max_count)
    await node.archive.collect_garbage()
    shards = [(await publish_rows(node, seed)).shards[0] for seed in range(1, 9)]
    await node.archive.collect_garbage()
    assert [s for s in shards if s.deltas[0] in node.blobs] == shards[-kept_count:]
    assert [s for s in shards if s.base in node.blobs] == shards[-RETAINED_VERSION_COUNT:]


async def test_lagging_node_keeps_a_blob_that_it_confirmed_for_a_later_head(nodes):
    node, blob = nodes[0], nodes[0].write_rows(9)
    await node.archive.collect_garbage()  # finds the blob unreferenced at head 0
    for head_version in (1, 0):  # The second request was delayed.
        request = StoreRequest(digests=[blob], source_id="1", head_version=head_version)
        await node.archive.store_blobs(request)
    await publish_rows(node, 1)
    await node.archive.collect_garbage()
    assert blob in node.blobs
    await publish_rows(node, 2)
    await node.archive.collect_garbage()
    assert blob not in node.blobs


async def test_repair_fetches_the_published_and_the_unpublished_ledger(nodes):
    manifest = await publish_rows(nodes[0], 1)
    receipt = await nodes[0].submit_rows(2)
    await nodes[2].archive.repair_blobs(is_complete=True)
    expected = {*manifest.list_blobs(), nodes[0].write_rows(1), nodes[0].write_rows(2)}
    assert set(nodes[2].blobs.list_digests()) == expected
    assert [entry.receipt for entry in nodes[2].archive.copies.list_entries()] == [receipt]


async def test_history_is_synced_before_the_copy_of_a_published_entry_is_deleted(
    nodes, monkeypatch
):
    node_archive, syncs = nodes[0].archive, []
    await publish_rows(nodes[0], 1)
    list_copies = node_archive.copies.list_entries
    monkeypatch.setattr(archive, "sync_file", lambda path: syncs.append((path, len(list_copies()))))
    await node_archive.reconcile_copies()
    assert syncs == [(node_archive.store.history.path, 1)]
    assert list_copies() == []


async def test_head_comes_from_a_quorum_and_not_from_the_catalog(nodes):
    await publish_rows(nodes[1], 1)
    manifest = await publish_rows(nodes[0], 2)
    assert nodes[1].catalog.heads["p"].version == 1
    assert await nodes[1].archive.find_manifest(None) == manifest


async def test_lost_version_is_replaced_and_its_contribution_is_kept_as_an_orphan(nodes):
    node = nodes[0]
    await node.archive.collect_garbage()
    await publish_rows(node, 1)
    first_head = await node.read_record(keys.HEADS + "p")
    receipt = await node.submit_rows(2)
    await node.publish_version()
    await node.archive.reconcile_copies()

    # The store returns to version 1, and the other nodes commit another version 2.
    await nodes[1].coordinator.transact(puts={keys.HEADS + "p": first_head.value})
    manifest = await publish_rows(nodes[1], 3)
    await node.coordinator.refresh_catalog()
    await node.archive.reconcile_copies()
    assert await node.archive.find_manifest(2) == manifest
    assert [entry.receipt for entry in node.archive.orphans] == [receipt]
    await node.archive.collect_garbage()
    assert node.archive.orphans[0].blob in node.blobs


async def test_lost_retraction_applies_when_the_node_that_holds_it_returns(nodes):
    node, other = nodes[:2]
    await node.archive.collect_garbage()
    receipt = await node.submit_rows(1)
    await node.publish_version()
    first_head = await node.read_record(keys.HEADS + "p")
    retraction = (await node.retract_contribution(receipt)).retraction
    await node.publish_version()
    await node.archive.reconcile_copies()

    # The store returns to version 1, and the other nodes commit another version 2.
    await other.coordinator.transact(puts={keys.HEADS + "p": first_head.value})
    await publish_rows(other, 2)
    await node.coordinator.refresh_catalog()
    await node.archive.reconcile_copies()
    await node.archive.repair_blobs(is_complete=True)
    await repeat_removals(node.archive)
    await publish_rows(node, 3)
    record = await node.ingest.read_contribution(receipt.contribution_id)
    assert retraction in (*node.archive.orphans, record.retraction)
    assert record.retraction == retraction, "the ledger lacks the retraction"
