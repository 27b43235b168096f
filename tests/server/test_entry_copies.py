"""The rules by which a node keeps, deletes and combines copies of ledger entries."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest

from refbank.banks.history import create_table
from refbank.banks.store import PartTypeStore
from refbank.deployment.recovered_tails import RecoveredTails, order_entries
from refbank.errors import UnavailableError
from refbank.protocol.ledger import Contribution, LedgerEntry, Receipt, Retraction
from refbank.server.archive.archive import Archive
from refbank.server.archive.entry_copies import EntryCopies, exclude_pending, exclude_published
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import Catalog
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.ledger.tail import Tail
from refbank.storage.metadata import TransactionResult
from refbank.storage.sqlite_store import SqliteStore


def create_contribution(name, sequence=1, acknowledged_at=0.0):
    receipt = Receipt(
        contribution_id=name,
        part_type="a",
        station_id="s",
        sequence=sequence,
        digest="1" * 64,
        row_count=1,
        acknowledged_at=acknowledged_at,
    )
    return Contribution(receipt=receipt, blob="2" * 64, residual_radius=0.5)


def create_retraction(name):
    return Retraction(contribution_id=name, retracted_by="admin", reason="r", retracted_at=0.0)


async def test_entry_counts_as_published_only_from_its_own_version_on(nodes):
    node = nodes[0]
    await node.submit_rows(1)
    await node.publish_version()
    receipt = await node.submit_rows(2)
    await node.publish_version()
    retraction = (await node.retract_contribution(receipt)).retraction
    await node.publish_version()
    contribution = Contribution(receipt=receipt, blob="2" * 64, residual_radius=0.5)
    entries, history = (
        [contribution, retraction, create_contribution("other")],
        node.archive.store.history,
    )
    for version in (1, 2, 3):
        assert exclude_published(entries, history, version) == entries[version - 1 :]
    assert exclude_pending(entries, Tail((contribution,))) == entries[1:]


def test_corrupt_copy_is_ignored_until_it_is_written_again(tmp_path):
    copies, entries = EntryCopies(tmp_path), [create_contribution("c"), create_retraction("c")]
    copies.write_entries(entries)
    path = copies.directory / "c.contribution"
    path.write_bytes(path.read_bytes().replace(b"0.5", b"0.1"))
    assert copies.list_entries() == entries[1:]
    copies.write_entries(entries)
    assert copies.list_entries() == entries


def test_recovered_tail_lists_each_entry_once_and_keeps_two_that_share_a_sequence():
    old, early, late = (create_contribution(n, 1, t) for n, t in (("o", 9), ("e", 1), ("l", 2)))
    retraction = create_retraction("l")
    entries = order_entries([old], [retraction, late, old, early, late])
    assert entries == [old, early, late, retraction]
    values = RecoveredTails({"a": entries}).encode_values()
    assert values.pop(keys.format_sequence_key("a", "s", 1)) == msgspec.json.encode(old)
    del values[keys.format_removal_revision_key("a")]
    del values[keys.REMOVAL_MARKERS + "a"]  # Without it, no node would list the removed rows.
    assert list(values.values()) == list(map(msgspec.json.encode, entries))


def test_store_that_lacks_a_known_catalog_change_takes_no_other(tmp_path):
    async def run():
        catalog, peers = (
            Catalog(tmp_path / "catalog", ()),
            SimpleNamespace(get_state=lambda _: None),
        )
        current, old = (SqliteStore(tmp_path / name) for name in ("current", "old"))
        writer, refuser = (
            Coordinator(catalog, peers, store, store_has_quorum=True) for store in (current, old)
        )
        await writer.write_catalog({}, {keys.REVOCATIONS + "first": b"true"})
        for _ in range(3):  # Other writes raise the old store's revision beyond the catalog's.
            await old.transact(puts={keys.PROBES + "node": b""})
        with pytest.raises(UnavailableError, match="cluster recover"):
            await refuser.write_catalog({}, {keys.REVOCATIONS + "second": b"true"})
        assert not (await old.transact(reads=[keys.CATALOG])).records
        assert [problem.kind for problem in refuser.list_problems()] == ["metadata_outdated"]
        await asyncio.gather(current.close(), old.close())

    asyncio.run(run())


@pytest.mark.parametrize(
    ("head_version", "can_save", "is_kept"), [(2, True, False), (1, True, True), (2, False, True)]
)
def test_copy_stays_until_the_saved_catalog_has_its_version(
    tmp_path, head_version, can_save, is_kept
):
    store, contribution = PartTypeStore(tmp_path), create_contribution("c")
    entry = LedgerEntry(contribution=contribution, first_vector_id=0)
    store.history.get_table = lambda: create_table([entry], 2)
    store.history.path.touch()
    catalog = SimpleNamespace(
        heads={"a": SimpleNamespace(version=head_version)},
        position=(0, 1),
        save_catalog=AsyncMock(side_effect=None if can_save else OSError("the disk is full")),
    )
    transact = AsyncMock(return_value=TransactionResult(True, 1, {}))
    coordinator = SimpleNamespace(
        catalog=catalog, peers=None, store=SimpleNamespace(transact=transact)
    )
    archive = Archive("a", store, coordinator, None)
    archive.version = 2
    archive.copies.write_entries([contribution])
    with contextlib.suppress(OSError):
        asyncio.run(archive.reconcile_copies())
    assert archive.copies.list_entries() == [contribution] * is_kept
    assert archive.orphans == []
