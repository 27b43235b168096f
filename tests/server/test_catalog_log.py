"""Nodes read only the catalog's changes, and still notice every write and every lost one."""

import asyncio
import shutil
from unittest.mock import Mock

import msgspec
import pytest

from refbank.errors import InvalidInputError, UnavailableError
from refbank.protocol.credentials import create_credential
from refbank.protocol.messages import CredentialRequest, Member, PartTypeRequest
from refbank.protocol.part_type_creation import PartTypeCreation
from refbank.server.cluster import administration, catalog_log, keys, part_types
from refbank.server.cluster.audit_records import Attribution
from refbank.server.cluster.catalog import FEATURE_LEVEL, Catalog
from refbank.server.cluster.coordinator import Coordinator
from refbank.storage.sqlite_store import SqliteStore

MEMBER = Member(node_id="n", url="http://n")


class CountingStore(SqliteStore):
    record_count = 0

    async def transact(self, **arguments):
        result = await super().transact(**arguments)
        self.record_count += len(result.records)
        return result


class LonePeers:
    member = MEMBER

    def get_state(self, member):
        return None


@pytest.fixture
def store(tmp_path):
    store = CountingStore(tmp_path / "store" / "metadata.sqlite")
    yield store
    asyncio.run(store.close())


@pytest.fixture
def connect_node(tmp_path):
    def create_coordinator(store, name="catalog", catalog=None):
        catalog = catalog or Catalog(tmp_path / name, [MEMBER])
        return Coordinator(catalog, LonePeers(), store, store_has_quorum=True)

    return create_coordinator


async def write_demand(coordinator, name, cores=1):
    result = await coordinator.write_catalog({}, {keys.DEMANDS + name: b'{"": %d}' % cores})
    assert result.succeeded


async def assert_is_current(coordinator):
    await coordinator.refresh_catalog()
    records = (await coordinator.store.transact(reads=[keys.CATALOG])).records
    assert coordinator.catalog.create_update((0, 0)).records == records


async def test_a_change_reads_as_many_records_among_10_part_types_as_among_40(store, connect_node):
    writer, reader, counts = connect_node(store, "a"), connect_node(store, "b"), []
    for index in range(40):
        store.record_count = 0
        await part_types.create_part_type(writer, f"p{index}", PartTypeRequest(dimension=4))
        await reader.refresh_catalog()
        counts.append(store.record_count)
    assert min(counts[30:]) == min(counts[5:15])
    assert len(reader.catalog.part_types) == 40


async def test_an_unlogged_write_between_logged_ones_is_not_missed(store, connect_node):
    writer, reader = connect_node(store, "a"), connect_node(store, "b")
    await write_demand(writer, "first")
    await assert_is_current(reader)
    await store.transact(puts={keys.DEMANDS + "old": b"{}", keys.CATALOG_CHANGED: b"1"})
    await write_demand(writer, "second")
    await write_demand(writer, "third")
    await assert_is_current(reader)
    assert reader.catalog.demands.keys() == writer.catalog.demands.keys() >= {"old"}


async def test_a_reader_behind_the_trimmed_log_catches_up(store, connect_node, monkeypatch):
    monkeypatch.setattr("refbank.server.cluster.coordinator.RETAINED_ENTRY_COUNT", 2)
    writer, reader = connect_node(store, "a"), connect_node(store, "b")
    await write_demand(reader, "first")
    for index in range(5):
        await write_demand(writer, f"p{index}")
    await writer.trim_log()
    assert len((await store.read_cached([catalog_log.LOG_PREFIX])).records) == 2
    await write_demand(reader, "last")
    assert len(reader.catalog.demands) == 7
    store.record_count = 0
    await writer.refresh_catalog()  # The reader's write has left no gap.
    assert store.record_count == 3 and "last" in writer.catalog.demands


async def test_a_deletion_and_a_new_creation_reach_a_reader_through_the_log(store, connect_node):
    writer, reader = connect_node(store, "a"), connect_node(store, "b")
    for name in ("p", "q", "p2"):
        await part_types.create_part_type(writer, name, PartTypeRequest(dimension=4))
        await write_demand(writer, name)
    await reader.refresh_catalog()
    changes = reader.catalog.watch_part_types()
    assert changes.take_names() == {"p", "q", "p2"} and not changes.take_names()
    for name in ("p", "q"):
        await write_demand(writer, name, 2)
        await part_types.delete_part_type(writer, name, name, "admin")
    await part_types.create_part_type(writer, "q", PartTypeRequest(dimension=8))
    store.record_count = 0
    await reader.refresh_catalog()
    assert store.record_count == 7  # the anchor, five entries and the marker
    await assert_is_current(reader)
    assert changes.take_names() == {"p", "q"} and reader.catalog.demands.keys() == {"p2"}
    assert sorted(reader.catalog.names_by_id.values()) == ["p2", "q"]


@pytest.mark.parametrize("later_write_count", [0, 1, 3])
async def test_a_rolled_back_store_is_refused_or_replaces_the_lost_records(
    tmp_path, store, connect_node, later_write_count
):
    node = connect_node(store)
    await write_demand(node, "kept")
    shutil.copytree(tmp_path / "store", tmp_path / "old")
    await write_demand(node, "lost")
    old_store = SqliteStore(tmp_path / "old" / "metadata.sqlite")
    node, other = connect_node(old_store, catalog=node.catalog), connect_node(old_store, "other")
    for cores in range(later_write_count):
        await write_demand(other, "kept", cores)
    if later_write_count:
        await assert_is_current(node)
        assert node.catalog.demands.keys() == {"kept"}
    else:
        with pytest.raises(UnavailableError, match="cluster recover"):
            await write_demand(node, "refused")
        assert not (await old_store.read_cached([keys.DEMANDS + "refused"])).records
    await old_store.close()


async def test_a_failed_condition_writes_nothing_and_returns_its_key(store, connect_node):
    node, key = connect_node(store), keys.DEMANDS + "p"
    await write_demand(node, "p")
    result = await node.write_catalog({key: 0}, {key: b"{}"})
    assert not result.succeeded and result.records[key].value == b'{"": 1}'


async def test_the_limit_refuses_a_new_part_type_but_no_restored_one(
    store, connect_node, monkeypatch
):
    monkeypatch.setattr(part_types, "MAX_PART_TYPE_COUNT", 1)
    node, request = connect_node(store), PartTypeRequest(dimension=4)
    first = await part_types.create_part_type(node, "a", request)
    assert await part_types.create_part_type(node, "a", request) == first
    with pytest.raises(InvalidInputError, match="the limit is 1"):
        await part_types.create_part_type(node, "b", request)
    await part_types.create_part_type(node, "c", request, restored_id="c")
    assert node.catalog.part_types.keys() == {"a", "c"}


async def test_a_part_type_goes_to_the_named_group(store, connect_node):
    node = connect_node(store)
    members = [MEMBER, Member(node_id="m", url="http://m", group="second", voting=False)]
    puts = {keys.MEMBERS: msgspec.json.encode(members), keys.FEATURE_LEVEL: b"%d" % FEATURE_LEVEL}
    await node.write_catalog({}, puts)
    for name in ("a", "b"):
        request = PartTypeCreation(dimension=4, group="second")
        assert (await part_types.create_part_type(node, name, request)).group == "second"
    assert await part_types.create_part_type(node, "a", PartTypeCreation(dimension=4))
    with pytest.raises(InvalidInputError, match="expected one of main, second"):
        await part_types.create_part_type(node, "c", PartTypeCreation(dimension=4, group="third"))


async def test_a_new_credential_reads_no_earlier_one_but_its_spelling_is_checked(
    store, connect_node
):
    node, keyring = connect_node(store), Mock(issue_token=lambda *_: "token")
    await node.write_catalog({}, {keys.FEATURE_LEVEL: b"%d" % FEATURE_LEVEL})

    async def issue_credential(subject):
        request, store.record_count = CredentialRequest(role="reader", subject=subject), 0
        await administration.create_credential(node, keyring, request, Attribution("admin"))
        return store.record_count

    recovered, restored = (create_credential("reader", name, None, False) for name in ("a", "b"))
    await store.transact(puts={keys.CREDENTIALS + "recovered": msgspec.json.encode(recovered)})
    await issue_credential("first")
    await administration.restore_credential(node, restored)
    assert [await issue_credential(subject) for subject in ("second", "first")] == [1, 2]
    for subject in ("A", "B", "First"):
        with pytest.raises(InvalidInputError, match="only by case"):
            await issue_credential(subject)
