"""Among many part types, a node's loops visit those that have changed, and miss none of them."""

import asyncio
from collections import Counter
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from refbank.protocol.messages import Member, PartType
from refbank.replication.subscriber import LoadedVersion
from refbank.server.archive.maintenance import ArchiveMaintenance
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import Catalog, Head
from refbank.server.cluster.catalog_log import LoggedChanges
from refbank.server.cluster.group_choice import select_group
from refbank.server.cluster.node_state import NodeState
from refbank.server.scoring import host, pool_plan
from refbank.server.scoring.host import ShardHost
from refbank.server.scoring.placement import Placement
from refbank.server.scoring.replica import BankReplica
from refbank.storage.metadata import Record

pytestmark = pytest.mark.timeout(120)
MEMBERS = [Member(node_id=f"n{index}", url=f"http://n{index}") for index in range(3)]
NAMES = [f"p{index}" for index in range(200)]


def create_state(member, **fields):
    flags = dict.fromkeys(["admitted", "can_score", "can_write", "can_load"], True)
    sizes = {"core_count": 4, "shard_memory_bytes": 2**30, "loaded": {}}
    return NodeState(node_id=member.node_id, boot_id="b", **flags | sizes | fields)


def publish_versions(catalog, names, version):
    records, revision = {}, catalog.position[1] + 1
    for name in names:
        fields = {"dimension": 8, "capacity": 64, "epsilon": 0.01, "shard_count": 1}
        part_type = PartType(name=name, extractor_id=None, group="main", **fields)
        times = {"coverage_radius": 0, "published_at": 0}
        head = Head(version=version, digest=f"d{version}", next_version=0, row_count=64, **times)
        records[keys.PART_TYPES + name] = Record(msgspec.json.encode(part_type), revision)
        records[keys.HEADS + name] = Record(msgspec.json.encode(head), revision)
    catalog.apply_logged_changes(LoggedChanges(records))


@pytest.fixture
def catalog(tmp_path):
    catalog = Catalog(tmp_path / "catalog", MEMBERS)
    publish_versions(catalog, NAMES, 1)
    return catalog


class Hosts:
    """Three nodes whose loads take no time. They have no sweep, which would hide a lost event."""

    def __init__(self, catalog, directory, monkeypatch):
        self.catalog, self.live, self.hosts, self.load_counts = catalog, MEMBERS, {}, Counter()

        async def follow_head(replica, head, shards):
            self.load_counts[replica.archive.name] += 1
            replica.current = LoadedVersion(head, dict.fromkeys(shards))

        async def open_archive(name):
            return SimpleNamespace(name=name, store=store, fetcher=None, coordinator=coordinator)

        store = SimpleNamespace(directory=directory, blobs=Mock(directory=directory))
        coordinator = SimpleNamespace(catalog=catalog)
        monkeypatch.setattr(BankReplica, "follow_head", follow_head)
        monkeypatch.setattr(host, "Sweep", lambda _: SimpleNamespace(take_names=lambda _: []))
        monkeypatch.setattr(host.ResidencyManager, "is_due", False)
        monkeypatch.setattr("refbank.server.scoring.placement._UNREACHABLE_SECONDS", 0.0)
        monkeypatch.setattr(pool_plan, "_MAX_PAUSE_SECONDS", 0.0)
        for member in MEMBERS:
            peers = Mock(member=member, get_state=self.get_state)
            archives = SimpleNamespace(open_archive=open_archive, list_cached_names=list)
            placement = Placement(catalog, peers)
            self.hosts[member] = ShardHost(catalog, peers, placement, archives, 1, directory)

    def get_state(self, member):
        own = self.hosts[member]
        fields = {"loaded": own.list_loaded_shards(), "loading": own.count_loading_shards()}
        return create_state(member, **fields) if member in self.live else None

    def count_replicas(self, version):
        loaded = (item for m in self.live for item in self.get_state(m).loaded.items())
        return Counter(name for name, shards in loaded if shards.version == version)

    async def update_until_loaded(self, version):
        while self.count_replicas(version) != dict.fromkeys(self.catalog.heads, 2):
            for member in self.live:
                await self.hosts[member].update_shards()
            await asyncio.sleep(0.01)


@pytest.fixture
def hosts(catalog, tmp_path, monkeypatch):
    return Hosts(catalog, tmp_path, monkeypatch)


async def test_only_a_changed_bank_is_visited(hosts, catalog, monkeypatch):
    await hosts.update_until_loaded(1)
    monkeypatch.setattr(pool_plan.PoolPlan, "_plan_in_background", AsyncMock())
    for own in hosts.hosts.values():
        await own.update_shards()
    await asyncio.sleep(0)
    hosts.load_counts.clear()
    publish_versions(catalog, ["p7", "new"], 2)
    for own in hosts.hosts.values():
        await own.follow_changes()
        await asyncio.sleep(0)
        await own.update_shards()
        await asyncio.sleep(0)
    assert hosts.load_counts == hosts.count_replicas(2) == {"p7": 2, "new": 2}


async def test_the_banks_of_a_lost_node_move(hosts):
    await hosts.update_until_loaded(1)
    hosts.live = MEMBERS[1:]
    await hosts.update_until_loaded(1)
    assert [len(hosts.get_state(member).loaded) for member in hosts.live] == [len(NAMES)] * 2


async def test_a_head_that_changes_during_its_load_is_followed(hosts, catalog, monkeypatch):
    await hosts.update_until_loaded(1)
    follow_head = BankReplica.follow_head

    async def follow_and_publish(replica, head, shards):
        if catalog.heads["p7"].version == 2:
            publish_versions(catalog, ["p7"], 3)
            await own.follow_changes()
        await follow_head(replica, head, shards)

    monkeypatch.setattr(BankReplica, "follow_head", follow_and_publish)
    own = next(own for own in hosts.hosts.values() if "p7" in own.list_loaded_shards())
    publish_versions(catalog, ["p7"], 2)
    await own.follow_changes()
    while own.list_loaded_shards()["p7"].version < 3:
        await asyncio.sleep(0.01)


async def test_a_plan_for_other_nodes_is_not_applied(catalog):
    states = {MEMBERS[0]: create_state(MEMBERS[0])}
    placement = Placement(catalog, Mock(member=MEMBERS[0], get_state=states.get))
    while placement.get_own_plan() is None:
        await asyncio.sleep(0.01)
    states.update({member: create_state(member) for member in MEMBERS})
    assert placement.get_own_plan() is None
    while (plan := placement.get_own_plan()) is None:
        await asyncio.sleep(0.01)
    assert plan.keys() == set(NAMES) and all(len(members) == 2 for members in plan.values())


async def test_maintenance_reaches_every_archive_once_and_then_only_changed_ones(catalog):
    counts = Counter()

    async def open_archive(name):
        async def maintain_archive(_):
            counts[name] += 1
            if (name, counts[name]) == ("p7", 2):  # The change arrives during the maintenance.
                publish_versions(catalog, ["p7"], 3)
                await maintenance.follow_changes()

        return SimpleNamespace(maintain_archive=maintain_archive)

    async def run_rounds():
        await maintenance.follow_changes()
        for _ in range(10):
            await asyncio.gather(*maintenance._tasks.tasks.values())
            await maintenance.start_due_maintenance()

    archives = SimpleNamespace(open_archive=open_archive, is_stored=bool, list_opened=list)
    maintenance = ArchiveMaintenance(catalog, archives)
    await run_rounds()
    assert counts == dict.fromkeys(NAMES, 1)
    publish_versions(catalog, ["p7"], 2)
    await run_rounds()
    assert counts == dict.fromkeys(NAMES, 1) | {"p7": 3}


def test_a_new_part_type_avoids_a_group_whose_majority_is_full(tmp_path):
    members = [Member(node_id=f"{g}{i}", url=f"{g}{i}", group=g) for g in "ab" for i in range(3)]
    free_bytes = {"a0": 2**40, "a1": 0, "a2": 0, "b0": 2**30, "b1": 2**30, "b2": 0}

    def get_state(member):
        return create_state(member, upload_space_bytes=free_bytes[member.node_id])

    peers = SimpleNamespace(get_state=get_state)
    coordinator = SimpleNamespace(catalog=Catalog(tmp_path / "catalog", members), peers=peers)
    assert select_group(coordinator, None, 1000) == "b"
    free_bytes["a1"] = 2**40
    assert select_group(coordinator, None, 1000) == "a"


async def test_a_suddenly_busy_bank_is_planned_without_the_pause(hosts, catalog, monkeypatch):
    await hosts.update_until_loaded(1)
    placement = Placement(catalog, Mock(member=MEMBERS[0], get_state=hosts.get_state))
    monkeypatch.setattr(pool_plan, "_MAX_PAUSE_SECONDS", 1e9)
    monkeypatch.setattr(pool_plan, "_PAUSE_RATIO", 1e12)
    while placement.get_own_plan() is None:
        await asyncio.sleep(0.01)
    record = Record(b'{"": 8.0}', catalog.position[1] + 1)
    catalog.apply_logged_changes(LoggedChanges({keys.DEMANDS + "p7": record}))
    assert len(placement.get_own_plan()["p7"]) == 2
    await placement.surge_planned.wait_after(0, 60)
    assert len(placement.get_own_plan()["p7"]) == 3
