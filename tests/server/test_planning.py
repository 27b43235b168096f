from collections import Counter
from dataclasses import replace
from unittest.mock import Mock

import msgspec
import pytest

from refbank.protocol.messages import Member, PartType, PartTypeSettings
from refbank.replication.residency import estimate_row_bytes
from refbank.server.scoring.planning import MAX_DISK_OVERCOMMIT, Demand, Host, plan_placement
from refbank.server.scoring.statistics import compute_demand_seconds

GIB = 2**30


def create_hosts(count, memory_bytes=16 * GIB, core_count=4):
    members = [Member(node_id=f"n{index}", url=f"http://n{index}") for index in range(count)]
    return [Host(member, core_count, memory_bytes) for member in members]


def create_demand(name, core_count=0.0, **settings):
    part_type = PartType(
        name=name,
        dimension=256,
        capacity=2_000_000,
        extractor_id=None,
        epsilon=0.01,
        shard_count=4,
        group="main",
        settings=PartTypeSettings(**settings),
    )
    return Demand(part_type, 2_000_000, core_count)


def count_replicas(assignment):
    counts = Counter(shard for shards in assignment.values() for shard in shards)
    return min(counts[shard] for shard in range(4))


def test_shards_share_a_node_when_they_fit():
    plan = plan_placement(create_hosts(5), [create_demand("a")])
    assert list(plan["a"].values()) == [(0, 1, 2, 3)] * 2


@pytest.mark.parametrize("host_count", range(3, 8))
@pytest.mark.parametrize("limit", [1, 2, 3])
@pytest.mark.parametrize("replica_count", [2, 3])
def test_spread_shards_get_all_of_their_replicas(host_count, limit, replica_count):
    demand = create_demand("a", max_shards_per_node=limit, replica_count=replica_count)
    part_type = msgspec.structs.replace(demand.part_type, shard_count=host_count * limit)
    plan = plan_placement(create_hosts(host_count), [replace(demand, part_type=part_type)])
    counts = Counter(shard for shards in plan["a"].values() for shard in set(shards))
    assert counts == dict.fromkeys(range(part_type.shard_count), replica_count)


def test_shards_spread_when_no_node_can_hold_the_bank():
    plan = plan_placement(create_hosts(5, memory_bytes=1.3 * GIB), [create_demand("a")])
    assert count_replicas(plan["a"]) == 2
    assert max(map(len, plan["a"].values())) == 2


@pytest.mark.parametrize("host_count", [1, 2, 3, 5, 8])
def test_shard_limit_yields_to_availability(host_count):
    plan = plan_placement(create_hosts(host_count), [create_demand("a", max_shards_per_node=1)])
    assert count_replicas(plan["a"]) == min(host_count, 2)
    assert len(plan["a"]) == host_count


def test_fleet_fits_its_memory_and_busy_part_types_get_more_replicas():
    hosts = create_hosts(20)
    demands = [create_demand(f"p{index}", 6 / (index + 1)) for index in range(30)]
    plan = plan_placement(hosts, demands)
    assert min(map(count_replicas, plan.values())) == 2
    assert count_replicas(plan["p0"]) >= 5
    for host in hosts:
        used = sum(
            len(plan[d.part_type.name].get(host.member, ())) * d.shard_bytes for d in demands
        )
        assert used <= host.memory_bytes


def test_every_part_type_gets_one_replica_before_any_gets_two():
    demands = [create_demand(f"p{index}", 3.0) for index in range(6)]
    plan = plan_placement(create_hosts(2, memory_bytes=int(6 * GIB / MAX_DISK_OVERCOMMIT)), demands)
    assert [count_replicas(assignment) for assignment in plan.values()] == [1] * 6


def test_losing_a_node_moves_only_its_replicas():
    hosts, demands = create_hosts(20, 64 * GIB), [create_demand(f"p{i}") for i in range(30)]
    before, after = plan_placement(hosts, demands), plan_placement(hosts[1:], demands)
    for name, assignment in before.items():
        assert assignment.keys() - after[name].keys() <= {hosts[0].member}
        assert count_replicas(after[name]) == 2


def load_plan(hosts, plan):
    return [
        replace(h, loaded_counts={n: len(a[h.member]) for n, a in plan.items() if h.member in a})
        for h in hosts
    ]


def list_replicas(plan):
    return {(name, member) for name, assignment in plan.items() for member in assignment}


def test_replicas_of_a_lost_node_displace_no_others_when_memory_is_tight():
    hosts, demands = create_hosts(24, 8 * GIB), [create_demand(f"p{i}") for i in range(30)]
    before = plan_placement(hosts, demands)
    for lost in hosts:
        after = plan_placement(load_plan([h for h in hosts if h != lost], before), demands)
        assert {m for _, m in list_replicas(before) - list_replicas(after)} <= {lost.member}
        assert set(map(count_replicas, after.values())) == {2}


def test_new_node_takes_over_loaded_replicas():
    hosts, demands = create_hosts(24, 8 * GIB), [create_demand(f"p{i}") for i in range(30)]
    after = plan_placement(load_plan(hosts, plan_placement(hosts[4:], demands)), demands)
    assert {member for _, member in list_replicas(after)} & {host.member for host in hosts[:4]}


def test_rising_load_only_adds_replicas():
    hosts, plan = create_hosts(28, 8 * GIB), {}
    for core_count in (0, 1, 2, 3, 4):
        demands = [create_demand(f"p{index}", core_count / (index + 1)) for index in range(30)]
        previous, plan = plan, plan_placement(load_plan(hosts, plan), demands)
        assert list_replicas(previous) <= list_replicas(plan)
    assert count_replicas(plan["p0"]) >= 5


@pytest.mark.parametrize(
    ("host_count", "receive_seconds", "replica_count"),
    [(96, 0.012, 2), (96, 3.3, 16), (24, 3.3, 16)],
)
def test_bank_behind_saturated_links_gets_more_replicas(host_count, receive_seconds, replica_count):
    """Of 1,440 parts/s, its two nodes receive and search only 110."""
    hosts, job = (
        create_hosts(host_count),
        Mock(used_seconds=0.0055, receive_seconds=receive_seconds),
    )
    hosts = load_plan(hosts, plan_placement(hosts, [create_demand("p")]))
    demand = replace(create_demand("p", 110 * compute_demand_seconds(job, 4)), parts_per_second=110)
    assert count_replicas(plan_placement(hosts, [demand])["p"]) == replica_count


def test_cheap_searches_still_get_replicas_for_their_request_rate():
    hosts, plan = create_hosts(28, 8 * GIB, core_count=64), {}
    rates = {f"p{index}": 1260 / (index + 1) for index in range(30)}
    demands = [replace(create_demand(n, r / 3500), parts_per_second=r) for n, r in rates.items()]
    for _ in range(12):
        previous, plan = plan, plan_placement(load_plan(hosts, plan), demands)
    assert plan == previous
    for lost in hosts:
        node_rates = Counter()
        for name, assignment in plan.items():
            survivors = assignment.keys() - {lost.member}
            node_rates.update(dict.fromkeys(survivors, rates[name] / len(survivors)))
        assert max(node_rates.values()) < 420


def create_disk_hosts(count, plan=None):
    return [
        replace(
            host,
            loaded_counts={name: 4 for name in plan or () if host.member in plan[name]},
        )
        for host in create_hosts(count, int(0.7 * 32 * GIB), 8)
    ]


@pytest.mark.parametrize("node_count", [3, 4, 6, 8])
def test_fleet_fits_with_rows_on_disk_and_a_lost_node_moves_only_its_replicas(node_count):
    demands = [create_demand(f"p{index}") for index in range(30)]
    plan = plan_placement(create_disk_hosts(node_count), demands)
    assert {tuple(assignment.values()) for assignment in plan.values()} == {((0, 1, 2, 3),) * 2}
    bank_counts = Counter(member for assignment in plan.values() for member in assignment)
    assert max(bank_counts.values()) <= 1.35 * 60 / node_count
    *hosts, lost = create_disk_hosts(node_count, plan)
    later_plan = plan_placement(hosts, demands)
    for name, assignment in later_plan.items():
        assert list(assignment.values()) == [(0, 1, 2, 3)] * 2
        assert plan[name].keys() - {lost.member} <= assignment.keys()
    assert plan_placement(create_disk_hosts(node_count - 1, later_plan), demands) == later_plan


@pytest.mark.parametrize("node_count", [4, 6, 8])
def test_join_under_load_wastes_no_load_when_memory_is_tight(node_count):
    demands = [create_demand(f"p{index}", 4 / (index + 1)) for index in range(30)]
    plan = {}
    for _ in range(10):
        plan = plan_placement(create_disk_hosts(node_count, plan), demands)
    loads = []
    for _ in range(10):
        previous, plan = plan, plan_placement(create_disk_hosts(node_count + 1, plan), demands)
        loads += list_replicas(plan) - list_replicas(previous)
    assert plan == previous and set(loads) <= list_replicas(plan)
    own_count = sum(member.node_id == f"n{node_count}" for _, member in loads)
    assert len(loads) >= 5 and own_count >= 2 / 3 * len(loads)  # The others even out the load.


def create_wide_demand(name, dimension):
    part_type = msgspec.structs.replace(create_demand(name).part_type, dimension=dimension)
    return Demand(part_type, part_type.capacity, 0.0)


@pytest.mark.parametrize("dimension", [256, 400, 512, 1536])
def test_a_bank_counts_with_the_size_that_its_node_will_load(dimension):
    row_bytes = create_wide_demand("a", dimension).bank_bytes / 2_000_000
    assert 0.95 < row_bytes / estimate_row_bytes("rows", dimension) <= 1


@pytest.mark.parametrize("dimension", [256, 512, 1536])
def test_the_copies_of_wide_rows_do_not_count_if_the_rows_stay_on_the_disk(dimension):
    demands = [create_wide_demand(str(index), dimension) for index in range(7)]
    plan = plan_placement(create_hosts(2, 2.01 * 5 * dimension * 2_000_000), demands)
    assert [count_replicas(assignment) for assignment in plan.values()] == [2] * 7


@pytest.mark.parametrize("bank_count", [1, 3])
def test_growing_banks_are_loaded_if_their_codes_fit(bank_count):
    demands = [replace(create_demand(str(i)), row_count=134_000) for i in range(bank_count)]
    hosts = create_hosts(1, memory_bytes=int(1.1 * 375 * 134_000 * bank_count))
    assert all(count_replicas(item) == 1 for item in plan_placement(hosts, demands).values())
