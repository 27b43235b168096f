import asyncio
import random
import time
from collections import Counter
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from refbank.cluster_clock import ClusterClock
from refbank.errors import InvalidInputError
from refbank.protocol.limits import MAX_JSON_BYTES, MAX_PART_TYPE_COUNT, MAX_SHARD_COUNT
from refbank.protocol.messages import Member
from refbank.protocol.transport import NodeUnreachableError
from refbank.server.cluster import heartbeat_tree
from refbank.server.cluster.catalog import FEATURE_LEVEL, Catalog, CatalogUpdate
from refbank.server.cluster.heartbeat_tree import MAX_CHILD_COUNT, StateReplica, StateTable
from refbank.server.cluster.node_state import LoadedShards
from refbank.server.cluster.peers import HEARTBEAT_INTERVAL_SECONDS, Heartbeat, NodeState, Peers
from refbank.storage.metadata import Record

OWN = Member(node_id="own", url="http://own")
VOTER = Member(node_id="voter", url="http://voter")
SCORER = Member(node_id="scorer", url="http://scorer", group=None, voting=False)


def create_state(member, boot_id="first"):
    fields = {
        field.name: True if field.type is bool else 1 for field in msgspec.structs.fields(NodeState)
    }
    return NodeState(
        **fields
        | {
            "node_id": member.node_id,
            "boot_id": boot_id,
            "loaded": {},
            "shard_limits": {},
            "loading": {},
            "late_merges": {},
            "receiving": frozenset(),
            "surging_names": (),
            "feature_level": FEATURE_LEVEL,
        }
    )


def receive_heartbeat(peers, state):
    peers.answer_heartbeat(Heartbeat(state=state, position=(0, 0), relay_cursor=None))


@pytest.fixture
def peers(tmp_path):
    catalog = Catalog(tmp_path / "catalog", [OWN, VOTER, SCORER])
    return Peers(OWN, catalog, None, lambda: create_state(OWN))


def test_incoming_heartbeat_does_not_prove_that_a_storage_peer_can_be_called(peers):
    receive_heartbeat(peers, create_state(VOTER))
    assert peers.get_state(VOTER) is None


def test_state_of_a_spare_does_not_count_once_the_catalog_assigns_it_a_role(peers):
    state = msgspec.structs.replace(create_state(SCORER), has_role=False)
    receive_heartbeat(peers, state)
    assert peers.get_state(msgspec.structs.replace(SCORER, scoring=False)) == state
    assert peers.list_admitted([SCORER, msgspec.structs.replace(SCORER, group="main")]) == []


@pytest.mark.parametrize(("feature_level", "is_supported"), [(0, False), (1, False), (2, True)])
def test_a_node_before_release_0_5_counts_as_down(peers, feature_level, is_supported):
    receive_heartbeat(
        peers, msgspec.structs.replace(create_state(SCORER), feature_level=feature_level)
    )
    assert peers.list_admitted([SCORER]) == [SCORER] * is_supported
    assert peers.list_unsupported_ids() == [SCORER.node_id] * (not is_supported)


def test_call_is_abandoned_when_a_live_peer_has_restarted(peers):
    async def wait_for_lost_reply():
        while True:
            await asyncio.sleep(0.1)
            receive_heartbeat(peers, create_state(SCORER, "second"))

    receive_heartbeat(peers, create_state(SCORER))
    with pytest.raises(NodeUnreachableError, match="restarted"):
        asyncio.run(peers.watch_call(SCORER, wait_for_lost_reply()))


class SimulatedNetwork:
    """Three voters and 197 other nodes, with a simulated clock."""

    def __init__(self, directory):
        self.now, self.isolated_ids, self.request_counts = 100.0, set(), Counter()
        self.members = [
            Member(
                node_id=f"n{index}",
                url=f"n{index}",
                voting=index < 3,
                group="main" if index < 3 else None,
                site="plant" if index >= 197 else "main",
            )
            for index in range(200)
        ]
        self.catalog, self.message_sizes = Catalog(directory / "catalog", self.members), []
        self.states = {m.node_id: create_state(m) for m in self.members}
        self.nodes = {m.node_id: self.create_peers(m) for m in self.members}
        self.stopped_ids = set()

    def create_peers(self, member):
        async def request_json(url, method, path, reply_type, *, message, timeout_seconds):
            if url in self.stopped_ids or len({url, member.node_id} & self.isolated_ids) == 1:
                raise NodeUnreachableError(url)
            self.request_counts[url] += 1
            reply = self.nodes[url].answer_heartbeat(message)
            self.message_sizes += (len(msgspec.json.encode(item)) for item in (message, reply))
            return msgspec.json.decode(msgspec.json.encode(reply), type=reply_type)

        transport = SimpleNamespace(request_json=request_json)
        return Peers(member, self.catalog, transport, lambda: self.states[member.node_id])

    def run_rounds(self, count):
        async def send_heartbeats():
            for node_id, peers in self.nodes.items():
                if node_id not in self.stopped_ids:
                    await peers.send_heartbeats()
                    await asyncio.sleep(0)

        for _ in range(count):
            self.now += HEARTBEAT_INTERVAL_SECONDS
            self.request_counts.clear()
            asyncio.run(send_heartbeats())

    def list_live_ids(self, observer_id):
        return {m.node_id for m in self.members if self.nodes[observer_id].get_state(m)}


@pytest.fixture
def network(tmp_path, monkeypatch):
    network = SimulatedNetwork(tmp_path)
    clock = SimpleNamespace(monotonic=lambda: network.now, time=lambda: network.now)
    monkeypatch.setattr("refbank.server.cluster.peers.CLUSTER_CLOCK", ClusterClock())
    monkeypatch.setattr("refbank.server.cluster.peers.time", clock)
    network.run_rounds(10)
    return network


def test_no_node_of_a_large_cluster_answers_more_than_its_children(network):
    assert max(network.request_counts.values()) <= MAX_CHILD_COUNT + 2
    assert all(network.list_live_ids(node_id) == network.nodes.keys() for node_id in network.nodes)


@pytest.mark.parametrize("stopped_ids", [{"n0"}, {"n3"}, {"n3", "n4"}, {"n0", "n1", "n19", "n199"}])
def test_stopped_nodes_are_detected_and_never_hide_others(network, stopped_ids):
    network.stopped_ids, running_ids = stopped_ids, network.nodes.keys() - stopped_ids
    for _ in range(10):
        network.run_rounds(1)
        assert all(network.list_live_ids(node_id) >= running_ids for node_id in running_ids)
    assert all(network.list_live_ids(node_id) == running_ids for node_id in running_ids)


def test_isolated_plant_sees_its_own_nodes_and_rejoins(network):
    network.isolated_ids = {"n197", "n198", "n199"}
    network.run_rounds(10)
    assert network.list_live_ids("n199") == network.isolated_ids
    assert network.list_live_ids("n100") == network.nodes.keys() - network.isolated_ids
    network.isolated_ids = set()
    network.run_rounds(6)
    assert network.list_live_ids("n199") == network.list_live_ids("n100") == network.nodes.keys()


@pytest.mark.parametrize("node_id", ["n0", "n100"])
def test_view_is_not_current_after_a_pause_until_the_others_are_live(network, node_id):
    peers, network.stopped_ids = network.nodes[node_id], {node_id}
    network.run_rounds(20)
    network.stopped_ids = set()
    for _ in range(6):
        assert not peers.has_current_view or network.list_live_ids(node_id) == network.nodes.keys()
        network.run_rounds(1)
    assert peers.has_current_view


def test_isolated_node_accepts_its_view_only_after_a_delay(network):
    network.isolated_ids = {"n100"}
    network.run_rounds(8)
    assert not network.nodes["n100"].has_current_view
    network.run_rounds(10)
    assert network.nodes["n100"].has_current_view


@pytest.mark.parametrize(
    ("position", "is_confirmed"), [((1, 4), True), ((1, 5), True), ((1, 6), False)]
)
def test_reply_does_not_confirm_a_catalog_that_is_ahead(tmp_path, position, is_confirmed):
    """After a rollback of the voters, the sender's catalog has heads that they have lost."""
    catalog = Catalog(tmp_path / "catalog", [OWN, VOTER, SCORER])
    catalog.position = (1, 5)
    catalog.record_confirmation(0.0)
    peers = Peers(OWN, catalog, None, lambda: create_state(OWN))
    reply = peers.answer_heartbeat(Heartbeat(state=create_state(SCORER), position=position))
    assert (reply.catalog_age_seconds is not None) == is_confirmed


def test_heartbeats_carry_only_the_changes_of_loaded_banks(network):
    loaded = {f"part-{index}": LoadedShards(1, (0, 1)) for index in range(100)}

    def set_loaded(node_id, **changes):
        state = msgspec.structs.replace(network.states[node_id], **changes)
        network.states[node_id] = state
        network.message_sizes.clear()
        network.run_rounds(8)
        member = next(m for m in network.members if m.node_id == node_id)
        assert all(peers.get_state(member) == state for peers in network.nodes.values())
        return max(network.message_sizes)

    network.catalog.feature_level = FEATURE_LEVEL
    network.run_rounds(2)
    for node_id in ("n1", "n150"):
        whole_size = set_loaded(node_id, loaded=loaded)
        changed = dict(list(loaded.items())[1:]) | {"part-7": LoadedShards(2, (0,))}
        assert set_loaded(node_id, loaded=changed) < whole_size / 2
        network.nodes["n3"] = network.create_peers(network.members[3])  # It restarts.
        set_loaded(node_id, loaded=loaded)


def create_loaded(bank_count, version=1):
    shards = LoadedShards(version, tuple(range(MAX_SHARD_COUNT)))
    return {f"{index:064}": shards for index in range(bank_count)}


def test_no_heartbeat_exceeds_its_limit_with_all_part_types_at_their_largest(network):
    """After a voter's restart, its children send the banks of all of their descendants again."""
    network.catalog.feature_level = FEATURE_LEVEL
    del network.members[40:]
    network.nodes = {m.node_id: network.nodes[m.node_id] for m in network.members}
    network.stopped_ids = network.states.keys() - network.nodes.keys()
    member, loaded = network.members[39], create_loaded(MAX_PART_TYPE_COUNT)
    state = network.states["n39"] = msgspec.structs.replace(network.states["n39"], loaded=loaded)

    def run_until_known(node_ids):
        for _ in range(200):
            network.run_rounds(1)
            if all(network.nodes[node_id].get_state(member) == state for node_id in node_ids):
                return
        raise AssertionError("the state has not arrived")

    run_until_known(["n0"])
    network.nodes["n0"] = network.create_peers(network.members[0])
    network.run_rounds(5)
    assert len(network.list_live_ids("n0")) == 40 and not network.nodes["n0"].has_current_view
    run_until_known(["n0"])
    network.run_rounds(5)
    assert network.nodes["n0"].has_current_view
    assert max(network.message_sizes) < MAX_JSON_BYTES // 2


@pytest.mark.parametrize("seed", range(20))
def test_pages_converge_despite_changes_and_lost_messages(monkeypatch, seed):
    monkeypatch.setattr(heartbeat_tree, "MAX_PAGE_BYTES", 200)
    generator, table, replica, cursor = random.Random(seed), StateTable(), StateReplica(), ("", 0)

    def create_random_state(node_id):
        names = generator.sample("abcdefghijkl", generator.randrange(12))
        loaded = {name: LoadedShards(generator.randrange(2), (0,)) for name in names}
        return msgspec.structs.replace(create_state(SCORER), node_id=node_id, loaded=loaded)

    for step in range(100):
        if step < 70 and generator.random() < 0.5:
            values = {k: v for k, v in table.values.items() if generator.random() < 0.9}
            table = table if generator.random() < 0.9 else StateTable()
            node_id = generator.choice("xyz")
            table.replace_values(values | {node_id: create_random_state(node_id)})
        replica.apply_changes(changes := table.list_changes(cursor, splits_loaded=True))
        if not changes.has_more and replica.cursor == changes.cursor:
            assert replica.values == table.values
        if step >= 70 or generator.random() < 0.7:
            cursor = replica.cursor
    assert replica.values == table.values


def test_a_copy_keeps_its_banks_until_the_last_page_of_another_table():
    replica, loaded = StateReplica(), create_loaded(500)
    state = msgspec.structs.replace(create_state(SCORER), loaded=loaded)
    for is_first in (True, False):
        (table := StateTable()).replace_values({"scorer": state})
        replica.apply_changes(table.list_changes(replica.cursor, splits_loaded=True))
        assert replica.is_partial == is_first == (replica.values["scorer"] != state)
        for _ in range(10):
            replica.apply_changes(table.list_changes(replica.cursor, splits_loaded=True))
        assert replica.values == {"scorer": state} and not replica.is_partial


async def test_a_large_catalog_update_arrives_beside_the_heartbeats(tmp_path):
    catalogs = [Catalog(tmp_path / name, [VOTER, SCORER]) for name in ("voter", "scorer")]
    update = CatalogUpdate(
        position=(0, 1), after_revision=0, records={"a": Record(bytes(2**18), 1)}
    )
    catalogs[0].create_update = lambda _: update
    catalogs[0].record_confirmation(time.monotonic())
    catalogs[1].apply_peer_update = Mock()
    voter = Peers(VOTER, catalogs[0], None, lambda: create_state(VOTER))
    is_downloaded = asyncio.Event()

    async def request_json(url, method, path, reply_type, *, message, timeout_seconds):
        reply = voter.answer_heartbeat(message)
        assert len(msgspec.json.encode(reply)) < 2000
        return reply

    async def request_bytes(*_, **__):
        await is_downloaded.wait()
        return msgspec.json.encode(update)

    transport = SimpleNamespace(request_json=request_json, request_bytes=request_bytes)
    scorer = Peers(SCORER, catalogs[1], transport, lambda: create_state(SCORER))
    await scorer.send_heartbeats()
    assert scorer.get_state(VOTER) and catalogs[1].get_age_seconds() is None
    is_downloaded.set()
    await asyncio.gather(*scorer._catalog_fetches.tasks.values())
    catalogs[1].apply_peer_update.assert_called_with(update)
    old_request = Heartbeat(state=create_state(SCORER), position=(0, 0))  # of release 0.6.0
    assert voter.answer_heartbeat(old_request).catalog == update


async def test_a_refused_heartbeat_is_logged_once(peers, caplog):
    refusal = InvalidInputError("the body has 2000000 bytes")
    peers._transport = SimpleNamespace(request_json=AsyncMock(side_effect=refusal))
    for _ in range(2):
        await peers._exchange_heartbeat(VOTER, False)
    assert caplog.messages == [f"node voter refuses this node's heartbeats: {refusal}"]
