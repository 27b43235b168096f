"""Membership changes under load. Each function leaves as many voters as it found."""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from refbank.protocol.layout_rules import MIN_REDUNDANT_NODE_COUNT
from refbank.quorum import compute_max_minority
from refbank.testing.faults import audit
from refbank.testing.faults.disk_faults import (
    back_up_disk,
    keep_disks_full,
    replace_content,
    restart_with_empty_disks,
)
from refbank.testing.faults.network_faults import list_hosts, open_network, separate_hosts
from refbank.testing.faults.part_types import PART_TYPES, SPREAD
from refbank.testing.faults.testbed import FaultTestbed


def _add_node(
    testbed: FaultTestbed,
    *,
    is_voting: bool,
    is_scoring: bool = True,
    site: str = "main",
    group: str = "main",
) -> int:
    index = testbed.create_node(is_voting=is_voting, is_scoring=is_scoring, site=site, group=group)
    with audit.require_success("membership", f"adding node-{index}"):
        member = testbed.cluster.members[index]
        testbed.client.add_member(member, timeout_seconds=audit.LIVENESS_TIMEOUT_SECONDS)
    testbed.cluster.start_node(index)
    testbed.nodes.append(index)
    testbed.voters += [index] if is_voting else []
    testbed.expect_publishing()
    testbed.expect_recovery()
    return index


def _remove_node(testbed: FaultTestbed, index: int) -> None:
    """A node that is running stays so until the others have published without it."""
    with audit.require_success("membership", f"removing node-{index}"):
        testbed.client.remove_member(
            f"node-{index}", timeout_seconds=audit.LIVENESS_TIMEOUT_SECONDS
        )
    testbed.nodes.remove(index)
    testbed.voters = [voter for voter in testbed.voters if voter != index]
    testbed.expect_publishing()
    testbed.kill_nodes([index])


def _update_endpoints(testbed: FaultTestbed) -> None:
    testbed.connect_client()
    testbed.kill_plants()
    testbed.start_plants()
    testbed.expect_serving()


def replace_dead_node(testbed: FaultTestbed) -> None:
    (index,) = testbed.choose_nodes(1)
    testbed.kill_nodes([index])
    _remove_node(testbed, index)
    _add_node(testbed, is_voting=True)
    _update_endpoints(testbed)


def add_and_remove_voter(testbed: FaultTestbed) -> None:
    _add_node(testbed, is_voting=True)
    _remove_node(testbed, testbed.choose_nodes(1)[0])
    _update_endpoints(testbed)


def restore_disk_of_earlier_membership(testbed: FaultTestbed) -> None:
    """A disk returns that lacks one voter and names a removed one. A majority then needs it."""
    restored, removed = testbed.choose_nodes(2)
    backup_directory = back_up_disk(testbed, restored)
    added = _add_node(testbed, is_voting=True)
    _remove_node(testbed, removed)
    _update_endpoints(testbed)
    testbed.kill_nodes([restored])
    replace_content(testbed.cluster.get_data_directory(restored), backup_directory)
    testbed.start_nodes([restored])
    testbed.expect_recovery()
    absent = testbed.list_other_nodes([restored, added])[
        : compute_max_minority(len(testbed.voters))
    ]
    testbed.kill_nodes(absent)
    testbed.expect_publishing()
    testbed.start_nodes(absent)


def _kill_all_during_call(testbed: FaultTestbed, call: Callable[..., None]) -> None:
    """The client retries `call` until the restarted cluster has completed it."""
    with ThreadPoolExecutor(1) as pool, audit.require_success("membership", repr(call)):
        future = pool.submit(call, timeout_seconds=audit.LIVENESS_TIMEOUT_SECONDS)
        testbed.sleep_randomly(testbed.rng.choice([0.1, 1.0, 6.0]))
        with testbed.allow_lost_quorum():
            testbed.kill_nodes(testbed.nodes)
            testbed.start_nodes(testbed.nodes)
        future.result()


def kill_all_during_membership_changes(testbed: FaultTestbed) -> None:
    (removed,), added = testbed.choose_nodes(1), testbed.create_node(is_voting=True)
    client, member = testbed.client, testbed.cluster.members[added]
    testbed.nodes.append(added)
    testbed.voters.append(added)
    testbed.start_nodes([added])
    _kill_all_during_call(testbed, functools.partial(client.add_member, member))
    testbed.expect_recovery()
    _kill_all_during_call(testbed, functools.partial(client.remove_member, f"node-{removed}"))
    _remove_node(testbed, removed)
    _update_endpoints(testbed)


def kill_all_during_moves(testbed: FaultTestbed) -> None:
    """Every part type moves to a new group and back. In each, a minority then loses its disks."""

    def move_part_types(group: str, timeout_seconds: float) -> None:
        for part_type in PART_TYPES:
            testbed.client.move_part_type(part_type.name, group, timeout_seconds=timeout_seconds)

    indices = [
        _add_node(testbed, is_voting=False, group="second") for _ in range(MIN_REDUNDANT_NODE_COUNT)
    ]
    for group in ("second", "main"):
        _kill_all_during_call(testbed, functools.partial(move_part_types, group))
        testbed.expect_recovery()
        testbed.expect_publishing()
        minority = testbed.choose_minority() if group == "main" else testbed.rng.sample(indices, 1)
        restart_with_empty_disks(testbed, minority)
        testbed.expect_recovery()
    for index in indices:
        _remove_node(testbed, index)


def _expect_replacement(testbed: FaultTestbed, failed: int, spare: int) -> None:
    """The spare becomes an admitted voter unaided. `failed` then returns, and does no harm."""
    testbed.nodes.remove(failed)
    testbed.voters[testbed.voters.index(failed)] = spare
    testbed.connect_client()

    def list_problems() -> list[str]:
        with audit.require_success("membership", "reading the status"):
            nodes = testbed.client.get_status(timeout_seconds=audit.LIVENESS_TIMEOUT_SECONDS).nodes
        voters = {node.member.node_id: node.admitted for node in nodes if node.member.is_voter}
        is_replaced = voters == {f"node-{index}": True for index in testbed.voters}
        return [] if is_replaced else [f"the voters and their admission are {voters}"]

    testbed.expect_publishing()
    audit.wait_until_resolved("membership", list_problems)
    if testbed.network is not None:
        testbed.network.heal_partitions()
    testbed.start_nodes([failed])
    testbed.expect_publishing()
    absent = testbed.rng.sample(
        testbed.list_other_nodes([spare]), compute_max_minority(len(testbed.voters))
    )
    testbed.kill_nodes(absent)  # The majority now needs the former spare.
    testbed.expect_publishing()
    testbed.start_nodes(absent)
    testbed.expect_recovery()
    testbed.kill_nodes([failed])
    _update_endpoints(testbed)


def kill_all_during_replacement(testbed: FaultTestbed) -> None:
    """All nodes crash while a spare replaces a dead one. The former spare then loses its disk."""
    (failed,) = testbed.choose_nodes(1)
    spare = _add_node(testbed, is_voting=False, is_scoring=False)
    testbed.kill_nodes([failed])
    testbed.sleep_randomly(14.0)
    with testbed.allow_lost_quorum():
        testbed.kill_nodes(testbed.nodes)
        testbed.start_nodes(testbed.list_other_nodes([failed]))
    # With its short delay, the spare could otherwise replace a node that is slow to start.
    testbed.expect_recovery(testbed.list_other_nodes([failed]))
    testbed.start_nodes([spare])
    _expect_replacement(testbed, failed, spare)
    restart_with_empty_disks(testbed, [spare])
    testbed.expect_publishing()


def replace_partitioned_node(testbed: FaultTestbed) -> None:
    """A spare replaces a node that keeps running, and that the plants still reach."""
    (failed,) = testbed.choose_nodes(1)
    spare = _add_node(testbed, is_voting=False, is_scoring=False)
    with open_network(testbed) as network:
        others = [spare, *testbed.list_other_nodes([failed])]
        separate_hosts(network, list_hosts([failed]), list_hosts(others))
        _expect_replacement(testbed, failed, spare)


def add_and_lose_scoring_node(testbed: FaultTestbed) -> None:
    index = _add_node(testbed, is_voting=False)
    testbed.kill_nodes([index])
    testbed.expect_publishing()
    _remove_node(testbed, index)


def _assign_part_types(testbed: FaultTestbed, sites: tuple[str, ...]) -> None:
    with audit.require_success("membership", f"assigning the part types to sites={sites}"):
        for part_type in PART_TYPES:
            part_type.assign_to_sites(testbed.client, sites, audit.LIVENESS_TIMEOUT_SECONDS)


@contextlib.contextmanager
def add_plant_nodes(testbed: FaultTestbed) -> Iterator[tuple[str, list[int]]]:
    """Give one plant scoring nodes of its own; yield its site and their indices."""
    site = testbed.rng.choice(testbed.plants).directory.name
    indices = [_add_node(testbed, is_voting=False, site=site) for _ in range(SPREAD.shard_count)]
    _assign_part_types(testbed, (site,))
    _update_endpoints(testbed)
    testbed.expect_publishing()
    yield site, indices
    _assign_part_types(testbed, ())
    for index in indices:
        _remove_node(testbed, index)
    _update_endpoints(testbed)


def cut_off_plant(testbed: FaultTestbed) -> None:
    """A plant with its own scoring nodes keeps inspecting without its WAN link, and restarts."""
    with add_plant_nodes(testbed) as (site, indices), open_network(testbed) as network:
        separate_hosts(network, [site, *list_hosts(indices)], list_hosts(testbed.voters))
        testbed.expect_publishing()
        testbed.kill_nodes(indices)
        testbed.start_nodes(indices)
        testbed.expect_serving()


def fill_plant_disks(testbed: FaultTestbed) -> None:
    """A plant's scoring nodes answer, but stay below the floors that its stations' syncs raise."""
    with (
        add_plant_nodes(testbed) as (_, indices),
        keep_disks_full([testbed.get_disk(index) for index in indices]),
    ):
        for _ in range(3):
            testbed.expect_publishing()
