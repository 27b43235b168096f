"""Damages the row files of nodes whose memory budget leaves the rows on disk."""

from __future__ import annotations

import contextlib
import functools
import logging
import os
from collections.abc import Callable, Sequence
from pathlib import Path

from refbank.replication.residency import BYTES_PER_VALUE
from refbank.testing.directories import find_part_type_directory
from refbank.testing.faults import audit, targets
from refbank.testing.faults.membership_faults import add_plant_nodes
from refbank.testing.faults.part_types import COLOCATED, PART_TYPES
from refbank.testing.faults.testbed import FaultTestbed

_DETECTION_MESSAGE = b"checking the row file"
_VOTER_REPLICA_COUNT = 2
_OVERCOMMIT = 2.5  # resident size of a node's shards, over its budget

logger = logging.getLogger(__name__)


def _overwrite_with_zeros(path: Path) -> None:
    """Zeros are valid rows, so only a checksum exposes them."""
    with path.open("r+b") as file:
        file.write(bytes(os.fstat(file.fileno()).st_size))


def _truncate_file(path: Path) -> None:
    os.truncate(path, path.stat().st_size // 2)


def _restart_with_budget(
    testbed: FaultTestbed, indices: Sequence[int], budget_bytes: int | None
) -> None:
    with testbed.allow_lost_quorum():
        testbed.kill_nodes(indices)
        for index in indices:
            overrides = {"shard_memory_bytes": budget_bytes}
            testbed.cluster.directory.update_node_config(f"node-{index}", overrides)
        testbed.start_nodes(indices)
    testbed.expect_recovery()
    testbed.expect_publishing()


def _compute_budget_bytes(testbed: FaultTestbed, replicas_per_node: float) -> int:
    with audit.require_success("P5", "reading the capacities"):
        value_count = sum(
            testbed.client.get_part_type(p.name).capacity * p.dimension for p in PART_TYPES
        )
    return int(value_count * BYTES_PER_VALUE["rows"] * replicas_per_node / _OVERCOMMIT)


def _count_detections(testbed: FaultTestbed, indices: Sequence[int]) -> int:
    paths = map(testbed.cluster.get_log_path, indices)
    return sum(path.read_bytes().count(_DETECTION_MESSAGE) for path in paths)


def _damage_until_detected(testbed: FaultTestbed, indices: Sequence[int]) -> None:
    """The damage is repeated, since a compaction may replace a file before a search reads it."""

    def list_problems(damage_file: Callable[[Path], None], earlier_count: int) -> list[str]:
        with audit.require_success("P5", "reading the head"):
            head = testbed.client.get_manifest(
                COLOCATED.name, timeout_seconds=audit.LIVENESS_TIMEOUT_SECONDS
            )
        for index in indices:
            directory = find_part_type_directory(
                testbed.cluster.get_data_directory(index), COLOCATED.name
            )
            for digest in (digest for shard in head.shards for digest in shard.list_blobs()):
                with contextlib.suppress(FileNotFoundError):
                    damage_file(directory / "blobs" / digest)
        testbed.expect_serving()
        if _count_detections(testbed, indices) > earlier_count:
            return []
        return [f"nodes {indices} have read no row file after {damage_file.__name__}"]

    for damage_file in _overwrite_with_zeros, _truncate_file, Path.unlink:
        logger.info("%s on the row files of nodes %s", damage_file.__name__, indices)
        count = _count_detections(testbed, indices)
        audit.wait_until_resolved("history", functools.partial(list_problems, damage_file, count))
        testbed.expect_publishing()


def damage_storage_node_rows(testbed: FaultTestbed) -> None:
    """With 5 nodes, both replicas of a shard are damaged, so scoring needs their repair."""
    budget_bytes = _compute_budget_bytes(testbed, _VOTER_REPLICA_COUNT / len(testbed.voters))
    _restart_with_budget(testbed, testbed.voters, budget_bytes)
    _damage_until_detected(testbed, targets.find_replicas(testbed, COLOCATED.name))
    _restart_with_budget(testbed, testbed.voters, None)


def damage_scoring_node_rows(testbed: FaultTestbed) -> None:
    """The row files of a plant's scoring-only nodes are a cache."""
    with add_plant_nodes(testbed) as (_, indices):
        _restart_with_budget(testbed, indices, _compute_budget_bytes(testbed, 1))
        _damage_until_detected(testbed, indices)
