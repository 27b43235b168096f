"""Placement and loading with simulated replicas: 12 banks, and room for 4 on each of 8 nodes."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from refbank.banks.disk_space import InsufficientSpaceError, estimate_base_bytes
from refbank.errors import NotFoundError, UnavailableError
from refbank.protocol.messages import Member, PartType
from refbank.replication.residency import RANKS
from refbank.replication.subscriber import LoadedVersion
from refbank.server.cluster.catalog import Catalog, Head
from refbank.server.cluster.peers import NodeState
from refbank.server.scoring.disk_budget import DiskUsage, compute_shard_limits
from refbank.server.scoring.host import ShardHost
from refbank.server.scoring.placement import Placement
from refbank.server.scoring.planning import MAX_DISK_OVERCOMMIT, Demand
from refbank.server.scoring.replica import BankReplica
from refbank.system.files import write_checked_file

MEMBERS = [Member(node_id=f"n{index}", url=f"http://n{index}") for index in range(8)]
NAMES = [f"p{index}" for index in range(12)]
SHARD = SimpleNamespace(
    layout=SimpleNamespace(base=""),
    index=SimpleNamespace(residency="rows"),
    byte_counts=dict.fromkeys(RANKS, 0),
)


class InstantReplica(BankReplica):
    async def change_residency(self, residency):
        return False

    async def follow_head(self, head, shards):
        self.current = self.stable = LoadedVersion(head, dict.fromkeys(shards, SHARD))


class SimulatedCluster:
    def __init__(self, directory):
        catalog = self.catalog = Catalog(directory / "catalog", MEMBERS)
        for name in NAMES:
            part_type = catalog.part_types[name] = PartType(
                name=name,
                dimension=8,
                capacity=1024,
                extractor_id=None,
                epsilon=0.01,
                shard_count=1,
                group="storage",
            )
            catalog.heads[name] = Head(
                version=1,
                digest="",
                next_version=2,
                row_count=1024,
                coverage_radius=0,
                published_at=0,
            )
        self._memory_bytes = int(
            4.01 * Demand(part_type, 1024, 0).shard_bytes / MAX_DISK_OVERCOMMIT
        )
        self.ready, self.starting, self.draining, self.hosts = [], [], [], {}
        for member in MEMBERS:
            peers = Mock(member=member, get_state=self.get_state)
            archives = AsyncMock(list_cached_names=list)
            host = self.hosts[member] = ShardHost(
                catalog, peers, Placement(catalog, peers), archives, 1, directory
            )
            archive = Mock(store=Mock(directory=directory, blobs=Mock(directory=directory)))
            archive.coordinator.catalog = catalog
            host.replicas = {name: InstantReplica(archive, peers, 1) for name in NAMES}

    def get_state(self, member):
        if member not in self.ready + self.starting + self.draining:
            return None
        host = self.hosts[member]
        mappings = {
            "loaded": host.list_loaded_shards(),
            "shard_limits": host.shard_limits,
            "late_merges": {},
            "receiving": frozenset(),
            "surging_names": (),
            "upload_space_bytes": None,
            "loading": host.count_loading_shards(),
        }
        fields = {
            f.name: f.type(1) for f in msgspec.structs.fields(NodeState) if f.name not in mappings
        }
        fields["can_score"], fields["is_starting"] = member in self.ready, member not in self.ready
        fields["is_draining"] = member in self.draining
        fields["shard_memory_bytes"] = self._memory_bytes
        return NodeState(**fields | mappings)

    def update_shards(self):
        async def update_hosts():
            for member in self.ready:
                await self.hosts[member].update_shards()
            await asyncio.sleep(0)

        asyncio.run(update_hosts())

    def list_held_names(self, member):
        return [name for name, replica in self.hosts[member].replicas.items() if replica.current]


@pytest.fixture
def simulated_cluster(tmp_path):
    return SimulatedCluster(tmp_path)


def test_nodes_that_start_together_load_only_their_final_replicas(simulated_cluster):
    simulated_cluster.starting = MEMBERS
    for member in MEMBERS:
        simulated_cluster.ready.append(member)
        simulated_cluster.update_shards()
    held_names = [name for m in MEMBERS for name in simulated_cluster.list_held_names(m)]
    assert sorted(held_names) == sorted(2 * NAMES)


def test_staggered_start_bounds_memory_and_never_drops_a_last_replica(simulated_cluster):
    served_names = set()
    for member in MEMBERS:
        simulated_cluster.ready.append(member)
        for _ in range(3):
            simulated_cluster.update_shards()
            held_names = list(map(simulated_cluster.list_held_names, MEMBERS))
            assert max(map(len, held_names)) <= 6
            assert served_names <= (served_names := set().union(*held_names))
    assert served_names == set(NAMES)


def stop_members(simulated_cluster, members):
    simulated_cluster.ready = [member for member in MEMBERS if member not in members]
    for draining in (members, [], [], []):
        simulated_cluster.draining = draining
        simulated_cluster.update_shards()


def list_served_names(simulated_cluster):
    return sorted(n for m in simulated_cluster.ready for n in simulated_cluster.list_held_names(m))


def test_banks_of_a_stopped_node_move_only_if_it_stays_down(simulated_cluster, monkeypatch):
    stop_members(simulated_cluster, [])
    stop_members(simulated_cluster, MEMBERS[:1])
    stopped_names = simulated_cluster.list_held_names(MEMBERS[0])
    assert stopped_names
    assert sorted(list_served_names(simulated_cluster) + stopped_names) == sorted(2 * NAMES)
    monkeypatch.setattr("refbank.server.scoring.placement._RESTART_SECONDS", 0.0)
    simulated_cluster.update_shards()
    assert list_served_names(simulated_cluster) == sorted(2 * NAMES)


def test_banks_of_an_unreachable_node_move_only_after_a_delay(simulated_cluster, monkeypatch):
    stop_members(simulated_cluster, [])
    simulated_cluster.ready = MEMBERS[1:]
    expected = list_served_names(simulated_cluster)
    simulated_cluster.update_shards()
    assert list_served_names(simulated_cluster) == expected != sorted(2 * NAMES)
    monkeypatch.setattr("refbank.server.scoring.placement._UNREACHABLE_SECONDS", 0.0)
    simulated_cluster.update_shards()
    assert list_served_names(simulated_cluster) == sorted(2 * NAMES)


def test_bank_is_loaded_at_once_when_all_of_its_replicas_stop(simulated_cluster):
    stop_members(simulated_cluster, [])
    holders = [m for m in MEMBERS if "p0" in simulated_cluster.list_held_names(m)]
    stop_members(simulated_cluster, holders)
    assert set(list_served_names(simulated_cluster)) == set(NAMES)


def test_restarted_node_plans_as_if_it_still_held_its_banks(
    simulated_cluster, tmp_path, monkeypatch
):
    monkeypatch.setattr("refbank.server.scoring.placement._UNREACHABLE_SECONDS", 0.0)
    for ready in (MEMBERS, *[MEMBERS[2:]] * 3):  # The plan now depends on what is loaded.
        simulated_cluster.ready = ready
        simulated_cluster.update_shards()
    for member in simulated_cluster.ready:
        states = {m: simulated_cluster.get_state(m) for m in MEMBERS}
        placement = Placement(simulated_cluster.catalog, Mock(member=member, get_state=states.get))
        expected = placement.get_own_plan()
        write_checked_file(tmp_path / "last-state", msgspec.json.encode(states[member]))
        states[member] = msgspec.structs.replace(states[member], loaded={})
        placement.restore_own_state(tmp_path / "last-state")
        assert placement.get_own_plan() == expected


def test_node_that_keeps_failing_to_load_a_head_is_a_problem(simulated_cluster):
    host, now = simulated_cluster.hosts[MEMBERS[0]], time.monotonic()
    host._load_failures.record_failure("p0", now - 10, now)
    host._load_failures.record_failure("p1", now - 1, now)
    host._loading_since = {"p2": now - 1000, "p3": now - 10}
    problems = [(problem.kind, problem.subject) for problem in host.list_problems()]
    assert problems == [("node_replica_stuck", "p0/n0"), ("node_replica_stuck", "p2/n0")]


@pytest.mark.parametrize(("bank_count", "replica_count"), [(4, 24), (2, 14)])
def test_nodes_hold_only_the_banks_that_fit_on_their_disks(
    simulated_cluster, monkeypatch, bank_count, replica_count
):
    usage = SimpleNamespace(free=int((bank_count + 0.5) * estimate_base_bytes(1025, 8)))
    monkeypatch.setattr("shutil.disk_usage", lambda _: usage)
    simulated_cluster._memory_bytes = 2**30
    simulated_cluster.ready = MEMBERS[1:]
    for _ in range(10):
        simulated_cluster.update_shards()
        assert max(len(simulated_cluster.list_held_names(m)) for m in MEMBERS) <= bank_count
    assert len(list_served_names(simulated_cluster)) == replica_count
    if replica_count == 2 * len(NAMES):
        assert list_served_names(simulated_cluster) == sorted(2 * NAMES)


def test_shard_limits_count_stored_blobs_and_unfinished_downloads():
    shard_bytes = dict.fromkeys(["loaded", "loading", "cached", "absent"], 100)
    usage = DiskUsage(249, {"loaded": 200, "loading": 50, "cached": 200})
    limits = compute_shard_limits(usage, shard_bytes, {"loaded": 2, "loading": 2})
    assert limits == {"loaded": 2, "loading": 2, "cached": 2, "absent": 0}


def test_held_shards_fit_on_a_full_disk():
    assert compute_shard_limits(DiskUsage(0, {}), {"a": 100}, {"a": 2}) == {"a": 2}


def test_node_without_a_current_view_does_not_load_the_banks_of_the_others(simulated_cluster):
    stop_members(simulated_cluster, [])
    member = min(MEMBERS, key=lambda m: len(simulated_cluster.list_held_names(m)))
    expected, peers = (
        simulated_cluster.list_held_names(member),
        simulated_cluster.hosts[member]._peers,
    )
    simulated_cluster.ready, peers.has_current_view = [member], False
    simulated_cluster.update_shards()
    assert simulated_cluster.list_held_names(member) == expected
    peers.has_current_view = True
    simulated_cluster.update_shards()
    assert len(simulated_cluster.list_held_names(member)) > len(expected)


def test_restarted_nodes_load_the_banks_on_their_disks(simulated_cluster):
    expected = {member: NAMES[index % 4 :: 4] for index, member in enumerate(MEMBERS)}
    for member, host in simulated_cluster.hosts.items():
        host._open_cached_stores = AsyncMock(return_value=dict.fromkeys(expected[member]))
        host._measure_disk, host._disk_usage = AsyncMock(), DiskUsage(2**40, {})
        for name in expected[member]:
            host.replicas[name].count_stored_shards = AsyncMock(return_value=1)
        asyncio.run(host.update_shards())
    stop_members(simulated_cluster, [])
    assert {member: simulated_cluster.list_held_names(member) for member in MEMBERS} == expected


def test_only_the_bank_whose_head_does_not_fit_on_the_disk_moves(simulated_cluster):
    stop_members(simulated_cluster, [])
    host = simulated_cluster.hosts[MEMBERS[0]]
    name, *other_names = simulated_cluster.list_held_names(MEMBERS[0])
    host.replicas[name].follow_head = AsyncMock(side_effect=InsufficientSpaceError)
    for _ in range(3):
        simulated_cluster.update_shards()
    assert sum(name in simulated_cluster.list_held_names(m) for m in MEMBERS[1:]) == 2
    assert set(other_names) <= host._assigned.keys() and name not in host._assigned


def test_isolated_node_is_not_failing_for_banks_that_it_planned_alone(
    simulated_cluster, monkeypatch
):
    stop_members(simulated_cluster, [])
    member = min(MEMBERS, key=lambda m: len(simulated_cluster.list_held_names(m)))
    host, catalog = simulated_cluster.hosts[member], simulated_cluster.catalog
    storage_member = next(m for m in MEMBERS if m != member)
    monkeypatch.setattr(catalog, "list_group", lambda _: [storage_member])
    monkeypatch.setattr("refbank.server.scoring.host._MIN_FAILURE_SECONDS", -1)
    for replica in host.replicas.values():
        if replica.current is None:
            replica.follow_head = AsyncMock(side_effect=UnavailableError("no source"))
    simulated_cluster.ready = [member]
    simulated_cluster.update_shards()
    assert host.can_load
    simulated_cluster.draining = [storage_member]  # It is live, and takes no bank.
    simulated_cluster.update_shards()
    assert not host.can_load


def test_route_of_a_deleted_part_type_is_not_found(simulated_cluster):
    with pytest.raises(NotFoundError, match="deleted"):
        Placement(simulated_cluster.catalog, Mock()).create_route("absent")
