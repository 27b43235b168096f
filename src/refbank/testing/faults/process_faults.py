"""Crashes, pauses and clock jumps of nodes. Each function injects one fault and undoes it."""

from __future__ import annotations

import contextlib
import logging
import os
import shutil
import signal
import time
from pathlib import Path

import numpy as np
import psutil

from refbank.errors import UnavailableError
from refbank.testing.faults import audit, targets
from refbank.testing.faults.part_types import PART_TYPES, SPREAD
from refbank.testing.faults.startup_code import install_startup_code
from refbank.testing.faults.testbed import FaultTestbed, repeat_in_background

_FAKETIME_PREFIX = Path(shutil.which("faketime") or "/usr/bin/faketime").resolve().parents[1]
FAKETIME_LIBRARY = next(_FAKETIME_PREFIX.glob("lib/*/faketime/libfaketimeMT.so.1"), None)
# Under libfaketime 0.9.10, `time.sleep` fails with EINVAL.
_SLEEP_REPLACEMENT = "import select, time\ntime.sleep = lambda s: select.select([], [], [], s)\n"

logger = logging.getLogger(__name__)


def _kill_while_publishing(testbed: FaultTestbed, indices: list[int]) -> None:
    testbed.kill_nodes(indices)
    testbed.expect_publishing()
    testbed.start_nodes(indices)


def _pause_while_publishing(testbed: FaultTestbed, indices: list[int]) -> None:
    for index in indices:
        testbed.cluster.pause_node(index)
    testbed.expect_publishing()
    for index in indices:
        testbed.cluster.resume_node(index)


def kill_minority(testbed: FaultTestbed) -> None:
    _kill_while_publishing(testbed, testbed.choose_minority())


def pause_minority(testbed: FaultTestbed) -> None:
    _pause_while_publishing(testbed, testbed.choose_minority())


def kill_etcd_leader(testbed: FaultTestbed) -> None:
    _kill_while_publishing(testbed, [targets.find_etcd_leader(testbed)])


def pause_etcd_leader(testbed: FaultTestbed) -> None:
    _pause_while_publishing(testbed, [targets.find_etcd_leader(testbed)])


def kill_merger(testbed: FaultTestbed) -> None:
    _kill_while_publishing(testbed, [targets.stop_active_merger(testbed)])


def pause_merger(testbed: FaultTestbed) -> None:
    _pause_while_publishing(testbed, [targets.stop_active_merger(testbed)])


def kill_children(testbed: FaultTestbed) -> None:
    """Kill the etcd members and merge workers of a minority; their nodes must replace them."""
    for index in testbed.choose_minority():
        for child in psutil.Process(testbed.cluster.get_process_id(index)).children():
            with contextlib.suppress(psutil.NoSuchProcess):
                child.kill()
    testbed.expect_publishing()


def pause_etcd_process(testbed: FaultTestbed) -> None:
    """Freeze the leader's etcd member while its node keeps answering heartbeats."""
    node_process_id = testbed.cluster.get_process_id(targets.find_etcd_leader(testbed))
    for child in psutil.Process(node_process_id).children():
        with contextlib.suppress(psutil.NoSuchProcess):
            if child.name() == "etcd":
                child.suspend()
    testbed.expect_publishing()
    os.killpg(node_process_id, signal.SIGCONT)


def restart_in_turn(testbed: FaultTestbed) -> None:
    """During a rolling restart with SIGTERM, no query is refused."""
    rng, client = np.random.default_rng(testbed.rng.getrandbits(32)), testbed.client

    def score_part_types() -> None:
        with audit.require_success("P5", "scoring during a rolling restart"):
            for part_type in PART_TYPES:
                client.score_patches(part_type.name, part_type.sample_vectors(rng, 4))

    def list_problems() -> list[str]:
        statuses = client.get_status().part_types
        return [f"{s.part_type.name} lacks a replica" for s in statuses if s.live_replica_count < 2]

    with repeat_in_background(score_part_types):
        for index in testbed.choose_nodes(len(testbed.voters)):
            audit.wait_until_resolved("recovery", list_problems)
            testbed.cluster.stop_node(index)
            testbed.cluster.start_node(index)
            testbed.expect_recovery()
            testbed.expect_publishing()


def crash_repeatedly(testbed: FaultTestbed) -> None:
    """Kill nodes again while they start."""
    indices = testbed.choose_minority()
    for _ in range(3):
        testbed.kill_nodes(indices)
        testbed.start_nodes(indices)
        testbed.sleep_randomly(3.0)
    testbed.expect_publishing()


def restart_bare_majority(testbed: FaultTestbed) -> None:
    """With all nodes down: publishing must resume once any majority is back."""
    testbed.start_nodes(testbed.choose_majority())
    testbed.expect_publishing()
    testbed.start_nodes(testbed.nodes)


def kill_all(testbed: FaultTestbed) -> None:
    with testbed.allow_lost_quorum():
        testbed.kill_nodes(testbed.nodes)
    restart_bare_majority(testbed)


def pause_all(testbed: FaultTestbed) -> None:
    with testbed.allow_lost_quorum():
        for index in testbed.nodes:
            testbed.cluster.pause_node(index)
        testbed.sleep_randomly(12.0)
        for index in testbed.rng.sample(testbed.nodes, len(testbed.nodes)):
            testbed.cluster.resume_node(index)
            testbed.sleep_randomly(1.0)
    testbed.expect_publishing()


def kill_majority(testbed: FaultTestbed) -> None:
    """The minority keeps serving, also after its own restart; then any majority publishes."""
    victims = testbed.choose_majority()
    survivors = testbed.list_other_nodes(victims)
    with testbed.allow_lost_quorum():
        testbed.kill_nodes(victims)
        testbed.expect_serving()
        testbed.expect_no_acknowledgement(survivors)
        testbed.kill_nodes(survivors)
        testbed.start_nodes(survivors)
        testbed.expect_serving()
        returning = testbed.choose_majority()
        testbed.kill_nodes([index for index in survivors if index not in returning])
        testbed.start_nodes(returning)
    testbed.expect_publishing()
    testbed.start_nodes(testbed.nodes)


def pause_majority(testbed: FaultTestbed) -> None:
    victims = testbed.choose_majority()
    with testbed.allow_lost_quorum():
        for index in victims:
            testbed.cluster.pause_node(index)
        testbed.expect_serving()
        testbed.expect_no_acknowledgement(testbed.list_other_nodes(victims))
        testbed.cluster.resume_node(victims[0])
    testbed.expect_publishing()
    for index in victims:
        testbed.cluster.resume_node(index)


def hide_shard(testbed: FaultTestbed) -> None:
    """Leave one node up. Unless it has all shards, it must refuse even a row that it holds."""
    client = testbed.client
    with audit.require_success("P5", "reading the bank"):
        rows = client.export_vectors(SPREAD.name, timeout_seconds=audit.LIVENESS_TIMEOUT_SECONDS)
        nodes = client.get_status().nodes
    node_id = next(
        (
            node.member.node_id
            for node in nodes
            if len(node.loaded_shards.get(SPREAD.name, ())) == 1
        ),
        f"node-{testbed.voters[0]}",
    )
    survivor = int(node_id.removeprefix("node-"))
    paused = [index for index in testbed.nodes if index != survivor]
    with testbed.allow_lost_quorum(), testbed.create_client([survivor]) as survivor_client:
        for index in paused:
            testbed.cluster.pause_node(index)
        time.sleep(0.1)  # Signals are delivered asynchronously.
        for row in rows[np.linspace(0, len(rows) - 1, 4, dtype=int)]:
            with contextlib.suppress(UnavailableError):
                survivor_client.score_patches(SPREAD.name, row[None], timeout_seconds=0.5)
                own = [n for n in survivor_client.get_status().nodes if n.member.node_id == node_id]
                if len(own[0].loaded_shards.get(SPREAD.name, ())) < SPREAD.shard_count:
                    raise audit.PromiseError("P3", f"{own[0]} answered without all shards")
        for index in paused:
            testbed.cluster.resume_node(index)
    testbed.expect_publishing()


def jump_clocks(testbed: FaultTestbed) -> None:
    """Step the wall clocks of some nodes forwards and backwards while they run."""
    indices = testbed.choose_nodes(testbed.rng.randint(1, len(testbed.voters)))
    paths = {index: testbed.directory / f"node-{index}.faketime" for index in indices}
    environment = install_startup_code(testbed.directory / "faketime", _SLEEP_REPLACEMENT)
    with testbed.allow_lost_quorum():
        testbed.kill_nodes(indices)
        for index, path in paths.items():
            path.write_text("+0")
            testbed.node_environments[index] = environment | {
                "LD_PRELOAD": str(FAKETIME_LIBRARY),
                "FAKETIME_TIMESTAMP_FILE": str(path),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_FORCE_MONOTONIC_FIX": "0",  # Otherwise waits for the GIL spin.
            }
        testbed.start_nodes(indices)
        testbed.node_environments.clear()
    testbed.expect_recovery()
    for magnitudes in ([30, 1200, 7200], [30, 7200, 20 * 3600], [0]):
        for index, path in paths.items():
            offset_seconds = testbed.rng.choice([-1, 1]) * testbed.rng.choice(magnitudes)
            logger.info("the clock of node-%d is off by %d s", index, offset_seconds)
            path.with_suffix(".new").write_text(f"{offset_seconds:+d}")
            path.with_suffix(".new").replace(path)
        time.sleep(1.5)  # FAKETIME_CACHE_DURATION
        testbed.expect_publishing()
