"""The plan for banks that are busy, or that share a node with one."""

from collections import Counter
from dataclasses import replace

import msgspec
import pytest

from refbank.server.scoring.planning import Demand, plan_placement
from tests.server.test_planning import GIB, create_demand, create_hosts, list_replicas, load_plan


def converge_plan(hosts, demands, plan):
    """Return the stable plan, and all loads on the way. Each load takes one step."""
    loads = []
    for _ in range(60):
        previous, plan = plan, plan_placement(load_plan(hosts, plan), demands)
        if plan == previous:
            return plan, loads
        loads += list_replicas(plan) - list_replicas(previous)
    raise AssertionError("the plan keeps changing")


def start_loads(hosts, loaded_plan, plan):
    added = list_replicas(plan) - list_replicas(loaded_plan)
    held = {name: loaded_plan[name] | plan[name] for name in plan}
    return [
        replace(host, loading_names=frozenset(name for name, m in added if m == host.member))
        for host in load_plan(hosts, held)
    ]


def create_fleet(name_prefix, total_core_count=0.0, count=30):
    weights = [1 / rank for rank in range(1, count + 1)]
    return [
        create_demand(f"{name_prefix}{index}", total_core_count * weight / sum(weights))
        for index, weight in enumerate(weights)
    ]


def compute_node_loads(plan, demands):
    loads = Counter()
    for demand in demands:
        loads.update(dict.fromkeys(plan[demand.name], demand.core_count / len(plan[demand.name])))
    return loads


@pytest.mark.parametrize(("host_count", "expected_count"), [(3, 3), (12, 12), (96, 16)])
def test_busy_bank_gets_all_replicas_in_one_step_and_keeps_them(host_count, expected_count):
    hosts, demands = create_hosts(host_count), [create_demand("hot", 8.0)]
    idle_plan = plan_placement(hosts, [create_demand("hot")])
    plan = plan_placement(load_plan(hosts, idle_plan), demands)
    assert len(plan["hot"]) == expected_count
    assert plan_placement(start_loads(hosts, idle_plan, plan), demands) == plan
    assert plan_placement(load_plan(hosts, plan), demands) == plan
    assert len(plan_placement(load_plan(hosts, plan), [create_demand("hot")])["hot"]) == 2


def test_saturating_bank_does_not_wait_for_the_loads_of_others():
    hosts, names = create_hosts(24), [f"p{index}" for index in range(6)]
    idle_plan = plan_placement(hosts, [create_demand(name) for name in [*names, "hot"]])
    demands = [create_demand(name, 1.5) for name in names]
    hosts = start_loads(
        hosts,
        idle_plan,
        plan_placement(load_plan(hosts, idle_plan), [*demands, create_demand("hot")]),
    )
    assert len({name for host in hosts for name in host.loading_names}) == 4
    assert len(plan_placement(hosts, [*demands, create_demand("hot", 6.0)])["hot"]) >= 10


def test_added_replicas_obey_memory_and_disk_limits():
    hosts = create_hosts(12)
    idle_plan = plan_placement(hosts, [create_demand("hot")])
    others = [host for host in hosts if host.member not in idle_plan["hot"]]
    hosts = [host for host in hosts if host.member in idle_plan["hot"]] + others[6:]
    hosts += [replace(host, shard_limits={"hot": 0}) for host in others[:3]]
    hosts += [replace(host, memory_bytes=GIB // 4) for host in others[3:6]]
    plan = plan_placement(load_plan(hosts, idle_plan), [create_demand("hot", 50.0)])
    assert plan["hot"].keys() == {host.member for host in hosts[:6]}


def test_upgraded_nodes_take_a_busy_bank_first():
    """A node of release 0.6.0 loads only what its own plan says."""
    hosts = [replace(h, is_upgraded=bool(index % 2)) for index, h in enumerate(create_hosts(40))]
    idle_plan = plan_placement(hosts, [create_demand("hot")])
    plan = plan_placement(load_plan(hosts, idle_plan), [create_demand("hot", 8.0)])
    added = plan["hot"].keys() - idle_plan["hot"].keys()
    assert len(added) == 14 and added <= {host.member for host in hosts if host.is_upgraded}


def test_load_moves_no_configured_replica_beside_an_older_node():
    hosts = create_hosts(24)
    hosts[0] = replace(hosts[0], is_upgraded=False)
    idle_plan, _ = converge_plan(hosts, create_fleet("p"), {})
    demands = [create_demand(name, 0.6) for name in idle_plan]  # No bank is worth a third replica.
    assert converge_plan(hosts, demands, idle_plan) == (idle_plan, [])


@pytest.mark.parametrize("seed", range(5))
def test_configured_replicas_move_until_the_load_is_even(seed):
    hosts = create_hosts(24)
    idle_plan, _ = converge_plan(hosts, create_fleet(f"p{seed}-", count=48), {})
    demands = [create_demand(name, 0.4) for name in idle_plan]
    plan, loads = converge_plan(hosts, demands, idle_plan)
    assert max(compute_node_loads(idle_plan, demands).values()) > 1.1
    assert max(compute_node_loads(plan, demands).values()) < 1.1  # The mean is 0.8.
    assert len(loads) == len(set(loads)) <= 20 and set(map(len, plan.values())) == {2}


@pytest.mark.parametrize("seed", range(5))
def test_replicas_of_a_lost_node_go_to_the_least_busy_nodes(seed):
    hosts = create_hosts(24)
    demands = [create_demand(f"p{seed}-{index}", 0.5) for index in range(42)]
    plan, _ = converge_plan(hosts, demands, {})
    later_plan = plan_placement(load_plan(hosts[1:], plan), demands)
    assert max(compute_node_loads(later_plan, demands).values()) <= 1.0  # The mean is 0.91.


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize(("host_count", "memory_gib"), [(5, 64), (12, 16), (28, 8)])
def test_plan_settles_after_each_change_of_load(seed, host_count, memory_gib):
    hosts, plan = create_hosts(host_count, memory_gib * GIB), {}
    for core_count, hot_core_count in (0, 0), (8, 0), (8, 8), (20, 8), (8, 0), (0, 0):
        demands = [*create_fleet(f"p{seed}-", core_count), create_demand("hot", hot_core_count)]
        plan, loads = converge_plan(hosts, demands, plan)
        assert len(loads) == len(set(loads))
    assert set(map(len, plan.values())) == {2}


def test_bank_whose_replicas_are_all_on_saturated_nodes_gets_one_elsewhere():
    hosts = create_hosts(40)
    idle_plan = plan_placement(hosts, [create_demand("hot")])
    idle_plan = {"hot": idle_plan["hot"], "quiet": idle_plan["hot"]}
    demands = [create_demand("hot", 8.0), create_demand("quiet"), create_demand("new")]
    plan = plan_placement(load_plan(hosts, idle_plan), demands)
    (destination,) = plan["quiet"].keys() - idle_plan["quiet"].keys()
    assert destination not in plan["hot"] and len(plan["quiet"]) == 2
    later_plan = plan_placement(start_loads(hosts, idle_plan | {"new": {}}, plan), demands)
    assert later_plan["quiet"].keys() - idle_plan["quiet"].keys() == {destination}


def test_only_small_banks_leave_saturated_nodes_while_all_others_load_the_busy_one():
    hosts, demands = create_hosts(12), [create_demand("hot", 8.0), create_demand("large")]
    for index in range(8):
        demand = create_demand(f"small{index}")
        demands.append(Demand(msgspec.structs.replace(demand.part_type, capacity=2000), 2000, 0.0))
    assignment = plan_placement(hosts, [create_demand("hot")])["hot"]
    plan = plan_placement(load_plan(hosts, {d.name: assignment for d in demands}), demands)
    assert len(plan.pop("hot")) == 12 and plan.pop("large") == assignment
    assert all(len(members.keys() - assignment.keys()) == 1 for members in plan.values())


def test_new_banks_avoid_saturated_nodes():
    hosts = create_hosts(8, 64 * GIB)
    idle_plan = plan_placement(hosts, [create_demand("hot")])
    plan = plan_placement(
        load_plan(hosts, idle_plan), [create_demand("hot", 8.0), *create_fleet("p", count=20)]
    )
    assert {name for name, m in list_replicas(plan) if m in idle_plan["hot"]} == {"hot"}


def test_small_banks_move_only_if_their_memory_matters():
    small = [replace(create_demand(f"s{index}"), row_count=1000) for index in range(100)]
    for large, is_moved in ([], True), (create_fleet("p", count=6), False):
        hosts = create_hosts(5)
        plan, _ = converge_plan(hosts[1:], large + small, {})
        _, loads = converge_plan(hosts, large + small, plan)
        assert loads and any(name.startswith("s") for name, _ in loads) == is_moved


def create_busy_pool(seed, core_counts):
    replica_counts = 10, 5, 4, 3, 2, 2, 2
    return [
        create_demand(f"f{seed}-{index}", core_count, replica_count=replica_counts[index])
        for index, core_count in enumerate(core_counts)
    ]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("factor", [1.5, 3])
def test_overload_of_the_whole_pool_adds_no_replicas(seed, factor):
    hosts, core_counts = create_hosts(16, 11 * GIB), [7.6, 4.7, 2.2, 2.4, 2.0, 1.6, 0]
    plan, _ = converge_plan(hosts, create_busy_pool(seed, [0] * 7), {})
    plan, _ = converge_plan(hosts, create_busy_pool(seed, core_counts), plan)
    assert len(list_replicas(plan)) <= 2.5 * len(hosts)
    demands = create_busy_pool(seed, [factor * count for count in core_counts])
    assert len(list_replicas(converge_plan(hosts, demands, plan)[0])) <= len(list_replicas(plan))


def test_bank_spreads_although_one_more_replica_alone_would_not_help():
    hosts = create_hosts(16)
    members, shards = [host.member for host in hosts], (0, 1, 2, 3)
    plan = {"hot": dict.fromkeys(members[:4], shards), "base": dict.fromkeys(members[4:], shards)}
    demands = [create_demand("base", 16.0), create_demand("hot", 12.0)]
    assert len(plan_placement(load_plan(hosts, plan), demands)["hot"]) >= 10


@pytest.mark.parametrize(("other_core_count", "is_added"), [(0.0, True), (0.3, False)])
def test_added_replica_moves_only_idle_rows_to_the_disk(other_core_count, is_added):
    hosts = create_hosts(3, 8 * GIB)
    hosts[2] = replace(hosts[2], memory_bytes=4 * GIB)  # for the rows of one bank
    members, shards = [host.member for host in hosts], (0, 1, 2, 3)
    plan = {name: dict.fromkeys(members[:2], shards) for name in ("busy", "base")}
    plan["other"] = {members[2]: shards}
    demands = [create_demand("busy", 1.4), create_demand("base", 0.6)]
    demands.append(create_demand("other", other_core_count, replica_count=1))
    later_plan = plan_placement(load_plan(hosts, plan), demands)
    assert (members[2] in later_plan["busy"]) == is_added
