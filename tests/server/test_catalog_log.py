"""Nodes read only the catalog's changes, and still notice every write and every lost one."""

import asyncio
import shutil
from unittest.mock import AsyncMock, Mock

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
from refbank.server.reporting import Reporter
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


async def create_concurrently(store, connect_node, names, capacity, feature_level=FEATURE_LEVEL):
    """Return each name's outcome and the number of writes. All nodes read before any writes."""
    nodes = [connect_node(store, f"catalog-{index}") for index in range(len(names))]
    await nodes[0].write_catalog({}, {keys.FEATURE_LEVEL: b"%d" % feature_level})
    barrier, writers = asyncio.Barrier(len(nodes)), []

    async def create_part_type(node, name):
        async def write_catalog(*arguments, **options):
            writers.append(node)
            if writers.count(node) == 1:
                await barrier.wait()
            return await Coordinator.write_catalog(node, *arguments, **options)

        node.write_catalog = write_catalog
        request = PartTypeRequest(dimension=256, capacity=capacity)
        return await part_types.create_part_type(node, name, request)

    outcomes = await asyncio.gather(*map(create_part_type, nodes, names), return_exceptions=True)
    return outcomes, len(writers)


@pytest.mark.parametrize(
    ("capacity", "feature_level", "has_conflicts"),
    [(2000, FEATURE_LEVEL, False), (2_000_000, FEATURE_LEVEL, True), (2000, 2, True)],
)
async def test_concurrent_creations_of_small_part_types_do_not_conflict(
    store, connect_node, capacity, feature_level, has_conflicts
):
    names = list("abcdef")
    created, count = await create_concurrently(store, connect_node, names, capacity, feature_level)
    assert [part_type.name for part_type in created] == names
    assert (count > len(names)) == has_conflicts


async def test_only_one_of_several_concurrent_spellings_is_created(store, connect_node):
    outcomes, _ = await create_concurrently(store, connect_node, ["door", "Door", "DOOR."], 2000)
    assert sum(isinstance(outcome, InvalidInputError) for outcome in outcomes) == 2
    assert len((await store.transact(reads=[keys.PART_TYPES])).records) == 1


async def test_a_failed_write_is_announced_to_no_other_node(store, connect_node):
    node, other, key = connect_node(store), connect_node(store, "other"), keys.DEMANDS + "p"
    members = [MEMBER, Member(node_id="m", url="http://m")]
    await node.write_catalog({}, {keys.MEMBERS: msgspec.json.encode(members)})
    await write_demand(other, "p")
    node.peers.get_state, node.peers.call_peer = Mock(), AsyncMock(return_value=b"")
    assert not (await node.write_catalog({key: 0}, {key: b"{}"})).succeeded
    node.peers.call_peer.assert_not_called()
    await write_demand(node, "q")
    node.peers.call_peer.assert_called_once()


@pytest.mark.parametrize(("failing_key", "has_quorum"), [(keys.TAILS, True), (None, False)])
async def test_tails_that_take_too_long_are_no_loss_of_quorum(
    store, connect_node, failing_key, has_quorum
):
    node = connect_node(store)
    await part_types.create_part_type(node, "a", PartTypeRequest(dimension=4))

    async def transact(reads):
        if failing_key in (None, *reads):
            raise UnavailableError("no etcd member answered in time")
        return await store.transact(reads=reads)

    node.transact, node.peers.list_unsupported_ids = transact, list
    status = await Reporter(node, Mock(), Mock()).create_status()
    assert (status.has_quorum, status.part_types[0].pending_count) == (has_quorum, None)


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
