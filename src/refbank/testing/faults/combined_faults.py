"""Different faults at the same time, and faults that begin before the last one is repaired."""

from __future__ import annotations

import contextlib
import logging
from collections.abc import Collection, Iterator

from refbank.quorum import compute_max_minority
from refbank.testing.faults import disk_faults
from refbank.testing.faults.network_faults import REQUEST_CONDITION, list_hosts, open_network
from refbank.testing.faults.testbed import FaultTestbed

_ROUND_COUNT = 4

logger = logging.getLogger(__name__)


@contextlib.contextmanager
def kill_node(testbed: FaultTestbed, index: int) -> Iterator[None]:
    testbed.kill_nodes([index])
    yield
    testbed.start_nodes([index])


@contextlib.contextmanager
def _pause_node(testbed: FaultTestbed, index: int) -> Iterator[None]:
    testbed.cluster.pause_node(index)
    yield
    testbed.cluster.resume_node(index)


@contextlib.contextmanager
def _cut_links(testbed: FaultTestbed, index: int) -> Iterator[None]:
    """Drop packets or connections in one direction, between the node and some of the others."""
    others = testbed.list_other_nodes([index])
    sides = [[index], testbed.rng.sample(others, testbed.rng.randint(1, len(others)))]
    senders, receivers = testbed.rng.sample(sides, 2)
    condition = testbed.rng.choice(["", REQUEST_CONDITION])
    logger.info("dropping packets from %s to %s with condition=%r", senders, receivers, condition)
    with open_network(testbed) as network:
        network.drop_packets(list_hosts(senders), list_hosts(receivers), condition)
        yield


@contextlib.contextmanager
def _cut_power(testbed: FaultTestbed, index: int) -> Iterator[None]:
    disk_faults.cut_node_power(testbed, [index])
    yield
    testbed.start_nodes([index])


@contextlib.contextmanager
def _fill_disk(testbed: FaultTestbed, index: int) -> Iterator[None]:
    with disk_faults.keep_disks_full([testbed.get_disk(index)]):
        yield


@contextlib.contextmanager
def _block_disk(testbed: FaultTestbed, index: int) -> Iterator[None]:
    with disk_faults.keep_disks_blocked([testbed.get_disk(index)]):
        yield


@contextlib.contextmanager
def _inject_on_nodes(
    testbed: FaultTestbed, indices: Collection[int], damaged_indices: Collection[int]
) -> Iterator[None]:
    """Give each node a fault of its own. Nodes in `damaged_indices` may lose their data first."""
    faults = [kill_node, _pause_node]
    faults += [_cut_links, _cut_links] if testbed.network else []
    faults += [_cut_power, _fill_disk, _block_disk] if testbed.has_disks else []
    with contextlib.ExitStack() as stack:
        for index in indices:
            if index in damaged_indices and testbed.rng.random() < 0.5:
                logger.info("node-%d restarts with an empty disk", index)
                disk_faults.restart_with_empty_disks(testbed, [index])
                testbed.sleep_randomly(6.0)
            fault = testbed.rng.choice(faults)
            logger.info("node-%d: %s", index, fault.__name__)
            stack.enter_context(fault(testbed, index))
            testbed.sleep_randomly(1.0)
        yield


def combine_minority_faults(testbed: FaultTestbed) -> None:
    indices = testbed.choose_nodes(compute_max_minority(len(testbed.voters)))
    with _inject_on_nodes(testbed, indices, indices):
        testbed.expect_publishing()


def combine_faults_without_recovery(testbed: FaultTestbed) -> None:
    """Any nodes fail in each round, but only one minority loses data."""
    damaged_indices = testbed.choose_minority()
    with testbed.allow_lost_quorum():
        for _ in range(_ROUND_COUNT):
            indices = testbed.choose_nodes(testbed.rng.randint(1, len(testbed.voters)))
            with _inject_on_nodes(testbed, indices, damaged_indices):
                testbed.sleep_randomly(4.0)
            testbed.sleep_randomly(4.0)
    testbed.expect_publishing()
