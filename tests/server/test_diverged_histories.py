"""A node returns with a catalog whose versions the metadata store has lost."""

import json
from unittest import mock

import pytest

from refbank.banks.version_numbers import compute_unused_version
from refbank.errors import UnavailableError
from refbank.server.cluster import keys
from refbank.storage.metadata import Record


async def publish_rows(node, seed):
    await node.submit_rows(seed)
    return await node.publish_version()


async def create_diverged_catalog(nodes):
    """Give node 0 a lost chain's catalog, and return the manifest of the store's head."""
    node, other = nodes[:2]
    await node.archive.collect_garbage()
    for seed in (1, 2, 3):
        await publish_rows(node, seed)
    lost_records = (await node.coordinator.transact(reads=[keys.CATALOG])).records
    await node.coordinator.write_catalog({}, {keys.FEATURE_LEVEL: b"1"}, [keys.HEADS + "p"])
    head = await publish_rows(other, 4)
    await node.archive.reset_history(other.catalog.heads["p"])
    node.catalog.apply_snapshot({key: Record(r.value, 1000) for key, r in lost_records.items()})
    await node.archive.catch_up(node.catalog.heads["p"])
    assert (head.version, node.archive.version) == (1, 3)
    return head


async def test_collection_keeps_the_blobs_of_the_stores_head(nodes):
    head = await create_diverged_catalog(nodes)
    await nodes[0].archive.collect_garbage()
    assert not nodes[0].blobs.find_missing(head.list_blobs())


async def test_catalog_is_not_confirmed_and_the_status_reports_it_without_a_write(nodes):
    await create_diverged_catalog(nodes)
    nodes[0].has_quorum = lambda: True
    with pytest.raises(UnavailableError, match="cluster recover"):
        await nodes[0].coordinator.confirm_catalog()
    assert [p.kind for p in nodes[0].coordinator.list_problems()] == ["metadata_outdated"]


async def test_lost_numbers_are_skipped_if_both_catalogs_have_the_same_revision(nodes, monkeypatch):
    spy = mock.Mock(wraps=compute_unused_version)
    monkeypatch.setattr("refbank.server.cluster.part_types.compute_unused_version", spy)
    node, other = nodes[:2]
    await publish_rows(node, 1)
    first_head = (await node.read_record(keys.HEADS + "p")).value
    await publish_rows(node, 2)
    records = (await node.coordinator.transact(reads=[keys.CATALOG])).records
    result = await other.coordinator.write_catalog({}, {keys.HEADS + "p": first_head})
    node.catalog.apply_snapshot({k: Record(r.value, result.revision) for k, r in records.items()})
    assert node.catalog.position == other.catalog.position
    await node.coordinator.refresh_catalog()
    await node.archive.reconcile_copies()
    assert len(node.archive.orphans) == 1
    next_version = json.loads((await other.read_record(keys.HEADS + "p")).value)["next_version"]
    assert (await publish_rows(other, 3)).version == next_version > 2
    assert next_version == compute_unused_version(2, *spy.call_args.args[1:])
    assert spy.call_args.args[0] == 2


async def test_ledger_records_that_an_upload_was_no_orphan(nodes):
    chunk = nodes[0].archive.store.read_ledger_chunk(await publish_rows(nodes[0], 1))
    assert [entry.contribution.was_orphan for entry in chunk.entries] == [False]
