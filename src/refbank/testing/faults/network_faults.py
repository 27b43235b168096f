"""Partitions. Each function injects one fault and undoes it."""

from __future__ import annotations

import contextlib
import os
import signal
import time
from collections.abc import Iterable, Iterator

from refbank.quorum import compute_max_minority
from refbank.server.cluster.peers import rank_members
from refbank.testing.faults import targets
from refbank.testing.faults.part_types import PART_TYPES
from refbank.testing.faults.sandbox import Network
from refbank.testing.faults.testbed import FaultTestbed

# Drops the packets toward a node's listening ports, and so only connections in one direction.
REQUEST_CONDITION = "tcp dport < 32768"


def list_hosts(indices: Iterable[int]) -> list[str]:
    return [f"node-{index}" for index in indices]


@contextlib.contextmanager
def open_network(testbed: FaultTestbed) -> Iterator[Network]:
    assert testbed.network is not None
    try:
        yield testbed.network
    finally:
        testbed.network.heal_partitions()


def separate_hosts(network: Network, first: list[str], second: list[str]) -> None:
    network.drop_packets(first, second)
    network.drop_packets(second, first)


def _split_cluster(testbed: FaultTestbed, minority: list[int]) -> None:
    """Put one plant on each side. Both keep scoring, and only the majority publishes."""
    plants = testbed.rng.sample([plant.directory.name for plant in testbed.plants], 2)
    majority = [index for index in testbed.nodes if index not in minority]
    with open_network(testbed) as network:
        separate_hosts(
            network, [*list_hosts(minority), plants[0]], [*list_hosts(majority), plants[1]]
        )
        testbed.expect_no_acknowledgement(minority)
        testbed.expect_publishing()


def partition_minority(testbed: FaultTestbed) -> None:
    _split_cluster(testbed, testbed.choose_nodes(compute_max_minority(len(testbed.voters))))


def partition_etcd_leader(testbed: FaultTestbed) -> None:
    leader = targets.find_etcd_leader(testbed)
    others = testbed.list_other_nodes([leader])
    _split_cluster(testbed, [leader, *testbed.rng.sample(others, len(others) // 2 - 1)])


def partition_merger(testbed: FaultTestbed) -> None:
    """Cut the merger off from the other nodes. The plants reach both sides."""
    merger = targets.stop_active_merger(testbed)
    with open_network(testbed) as network:
        others = testbed.list_other_nodes([merger])
        separate_hosts(network, list_hosts([merger]), list_hosts(others))
        testbed.cluster.resume_node(merger)
        testbed.expect_publishing()


def partition_all(testbed: FaultTestbed) -> None:
    """Split the nodes into pairs, so that no side has a majority."""
    order = testbed.choose_nodes(len(testbed.voters))
    side_size = len(order) // 2
    with testbed.allow_lost_quorum(), open_network(testbed) as network:
        for start in range(0, len(order), side_size):
            side = order[start : start + side_size]
            network.drop_packets(list_hosts(testbed.list_other_nodes(side)), list_hosts(side))
        testbed.expect_no_acknowledgement(order)
        testbed.expect_serving()
    testbed.expect_publishing()


def _drop_one_way(testbed: FaultTestbed, condition: str) -> None:
    minority = testbed.choose_minority()
    sides = [list_hosts(minority), list_hosts(testbed.list_other_nodes(minority))]
    senders, receivers = testbed.rng.sample(sides, 2)
    with open_network(testbed) as network:
        network.drop_packets(senders, receivers, condition)
        testbed.sleep_randomly(5.0)
        testbed.expect_publishing()


def drop_packets_one_way(testbed: FaultTestbed) -> None:
    _drop_one_way(testbed, "")


def drop_connections_one_way(testbed: FaultTestbed) -> None:
    _drop_one_way(testbed, REQUEST_CONDITION)


def block_merger_connections(testbed: FaultTestbed) -> None:
    """The preferred mergers can take the lease, but no other node can fetch their drafts."""
    members = {testbed.cluster.members[index]: index for index in testbed.voters}
    ranking = rank_members(members, testbed.rng.choice(PART_TYPES).name)
    mergers = [members[member] for member in ranking[: compute_max_minority(len(ranking))]]
    others = testbed.list_other_nodes(mergers)
    with open_network(testbed) as network:
        network.drop_packets(list_hosts(others), list_hosts(mergers), REQUEST_CONDITION)
        testbed.expect_publishing()
        testbed.expect_publishing()


def block_replica_connections(testbed: FaultTestbed) -> None:
    """A shard's replicas answer the other nodes, but cannot connect to them to fetch a version."""
    replicas = targets.find_replicas(testbed)
    others = testbed.list_other_nodes(replicas)
    with open_network(testbed) as network:
        network.drop_packets(list_hosts(replicas), list_hosts(others), REQUEST_CONDITION)
        testbed.expect_publishing()
        testbed.expect_publishing()


def partition_with_bridge(testbed: FaultTestbed) -> None:
    """Separate two halves that both still reach the middle node, so each is in a majority."""
    order = testbed.choose_nodes(len(testbed.voters))
    half_size = len(order) // 2
    with open_network(testbed) as network:
        separate_hosts(network, list_hosts(order[:half_size]), list_hosts(order[-half_size:]))
        testbed.sleep_randomly(5.0)
        testbed.expect_publishing()


def drop_replies_to_plants(testbed: FaultTestbed) -> None:
    """Requests on open connections take effect, but their acknowledgements are lost."""
    with open_network(testbed) as network:
        plants = [plant.directory.name for plant in testbed.plants]
        network.drop_packets(list_hosts(testbed.nodes), plants)
        testbed.sleep_randomly(10.0)
    testbed.expect_publishing()


def drop_random_packets(testbed: FaultTestbed) -> None:
    with open_network(testbed) as network:
        hosts = list_hosts(testbed.nodes)
        network.drop_packets(hosts, hosts, "numgen random mod 100 < 5")
        testbed.expect_publishing()


def reboot_silently(testbed: FaultTestbed) -> None:
    """A node that a bare majority needs reboots at once, while the merger awaits its reply."""
    assert testbed.network is not None
    absent = testbed.choose_nodes(compute_max_minority(len(testbed.voters)))
    testbed.kill_nodes(absent)
    testbed.expect_publishing()
    merger = targets.stop_active_merger(testbed, ["publish-after-merge"])
    target = testbed.rng.choice(testbed.list_other_nodes([*absent, merger]))
    os.kill(testbed.cluster.get_process_id(target), signal.SIGSTOP)  # Its etcd keeps running.
    testbed.cluster.resume_node(merger)
    time.sleep(0.3)
    testbed.network.reset_host(f"node-{target}")
    testbed.kill_nodes([target])
    testbed.start_nodes([target])
    testbed.expect_publishing()
    testbed.start_nodes(absent)
