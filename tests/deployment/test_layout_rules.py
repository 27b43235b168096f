"""Topologies without the redundancy that they seem to have, and names that differ by case."""

import pytest

from refbank.deployment.topology import NodeSpec, create_members
from refbank.errors import ConflictError, InvalidInputError
from refbank.protocol.layout_rules import (
    check_member_names,
    check_new_name,
    check_removal,
    choose_group,
)
from refbank.protocol.messages import Member


def list_specs(groups):
    return [NodeSpec(group=group) for group in groups]


def list_members(groups, voter_count=3):
    return [
        Member(node_id=f"node-{index}", url="", group=group, voting=index < voter_count)
        for index, group in enumerate(groups)
    ]


@pytest.mark.parametrize(
    ("nodes", "message"),
    [
        (list_specs("aaA"), "group='A' differs from the existing group='a'"),
        (list_specs("aaaAAA"), "group='A' differs"),
        (list_specs("aaab"), "group='b' with node_count=1"),
        (list_specs("aab"), "group='a' with node_count=2 and group='b' with node_count=1"),
        ([NodeSpec(voting=True), NodeSpec(), NodeSpec()], "voting nodes with node_count=1"),
        ([NodeSpec(), NodeSpec(storage=False, site="Main")], "site='Main' differs"),
        ([NodeSpec(), NodeSpec(node_id="Node-0")], "node_id='Node-0' differs"),
    ],
)
def test_a_misleading_topology_is_refused(nodes, message):
    with pytest.raises(InvalidInputError, match=message):
        create_members(nodes, metadata="etcd")


@pytest.mark.parametrize("groups", ["a", "aa", "aaa", "aaabbb", "aaaaabbbb"])
def test_a_small_or_redundant_topology_is_accepted(groups):
    nodes = [*list_specs(groups), *[NodeSpec(storage=False, group="ignored")] * 2]
    assert len(create_members(nodes, metadata="etcd")) == len(nodes)


def test_existing_names_that_differ_by_case_stay_usable():
    members = list_members("aaA")
    for group in "aA":
        check_member_names(Member(node_id="new", url="", group=group), members)
    with pytest.raises(InvalidInputError, match="part_type='DOOR'"):
        check_new_name("DOOR", ["door", "Door"], "part_type")


def test_a_removal_keeps_the_redundancy_that_the_cluster_can_have():
    members = list_members("aaabbb")
    with pytest.raises(ConflictError, match="group='b' with node_count=2"):
        check_removal(members, members[5], is_group_used=True)
    with pytest.raises(ConflictError, match="voting nodes with node_count=2"):
        check_removal(members, members[0], is_group_used=False)
    check_removal(members, members[5], is_group_used=False)
    check_removal(members[:3], members[0], is_group_used=True)


def test_a_part_type_is_placed_on_a_redundant_group():
    assert choose_group(list_members("bbbaa"), {"b": 100}, {}) == "b"
    assert choose_group(list_members("bbbaaa"), {"b": 100}, {}) == "a"
    assert choose_group(list_members("ba"), {"a": 100}, {}) == "b"


def test_a_part_type_is_placed_on_a_group_with_free_space():
    members = list_members("aaabbb")
    assert choose_group(members, {"a": 1, "b": 100}, {"a": 0, "b": 10}) == "b"
    assert choose_group(members, {"a": 10, "b": 100}, {"a": 5, "b": 1000}) == "b"
    assert choose_group(members, {"b": 100}, {"a": 0}) == "b"
    assert choose_group(list_members("aaab"), {}, {"a": 0, "b": 10}) == "b"
