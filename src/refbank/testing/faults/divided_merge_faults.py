"""Nodes fail while they compute parts of another node's merge."""

from __future__ import annotations

import math
from typing import Literal

import numpy as np

from refbank.client.sync_client import Client
from refbank.coreset import (
    ArraySource,
    CoverageState,
    create_leaf_summary,
    reduce_subtree,
    repair_bank,
)
from refbank.protocol.manifests import Manifest
from refbank.simulation.brute_force import compute_coverage_radius
from refbank.testing.faults import audit, targets
from refbank.testing.faults.audit import LIVENESS_TIMEOUT_SECONDS
from refbank.testing.faults.identity_faults import create_unrecorded_client
from refbank.testing.faults.part_types import WorkloadPartType
from refbank.testing.faults.testbed import FaultTestbed
from refbank.testing.history.model import RELATIVE_TOLERANCE
from refbank.vectors import Vectors

SUBTASK_FAILPOINT = "subtask-before-start"  # The other part types' merges are too small for it.
_DIVIDED = WorkloadPartType("divided", "overlapping", 24, 5000, 2)
_ROW_COUNT = 25_000
_MAX_ATTEMPT_COUNT = 5


def _publish_first_version(client: Client, vectors: Vectors) -> Manifest:
    _DIVIDED.create_on_cluster(client, LIVENESS_TIMEOUT_SECONDS)
    receipt = client.submit_contribution(
        _DIVIDED.name, vectors, station_id="s", sequence=1, timeout_seconds=LIVENESS_TIMEOUT_SECONDS
    )
    client.wait_until_published(receipt, LIVENESS_TIMEOUT_SECONDS)
    return client.get_manifest(_DIVIDED.name, timeout_seconds=LIVENESS_TIMEOUT_SECONDS)


def _check_bank(client: Client, manifest: Manifest, vectors: Vectors) -> None:
    """The bank must be the one that a single process computes, with a true certificate."""
    source, distances = ArraySource(vectors), np.full(len(vectors), np.inf)
    root = reduce_subtree([create_leaf_summary(0, distances)], source, manifest.capacity, 0.0)
    state, nearest_ids = CoverageState.create_empty(), np.full(len(vectors), -1)
    expected = repair_bank(
        state,
        [],
        source,
        distances,
        nearest_ids,
        root,
        capacity=manifest.capacity,
        epsilon=manifest.epsilon,
    )
    rows = client.export_vectors(_DIVIDED.name, timeout_seconds=LIVENESS_TIMEOUT_SECONDS)
    if not np.array_equal(rows, vectors[expected.state.get_member_ids()]):
        raise audit.PromiseError("P4", "the divided merge differs from that of one process")
    radius = compute_coverage_radius(vectors, rows)
    if not math.isclose(radius, manifest.coverage_radius, rel_tol=RELATIVE_TOLERANCE):
        raise audit.PromiseError(
            "P4", f"coverage_radius={manifest.coverage_radius} in the manifest; measured {radius}"
        )


def _interrupt_divided_merge(action: Literal["kill", "stop"], testbed: FaultTestbed) -> None:
    rng, token = np.random.default_rng(testbed.rng.getrandbits(32)), testbed.cluster.admin_token
    armed_path = testbed.failpoint_directory / f"{SUBTASK_FAILPOINT}.{action}"
    armed_path.touch()
    with (
        create_unrecorded_client(testbed, testbed.nodes, token) as client,
        audit.require_success("P5", f"merging part_type={_DIVIDED.name}"),
    ):
        # A merger needs no other node, and may finish before one has read its subtask.
        for _ in range(_MAX_ATTEMPT_COUNT):
            vectors = _DIVIDED.sample_vectors(rng, _ROW_COUNT)
            _check_bank(client, _publish_first_version(client, vectors), vectors)
            client.delete_part_type(_DIVIDED.name, timeout_seconds=LIVENESS_TIMEOUT_SECONDS)
            if not armed_path.exists():
                break
    process_id = targets.wait_until_triggered(armed_path)
    indices = [i for i in testbed.nodes if testbed.cluster.get_process_id(i) == process_id]
    testbed.expect_publishing()
    if action == "stop":
        testbed.cluster.resume_node(indices[0])
    else:
        testbed.kill_nodes(indices)
        testbed.start_nodes(indices)


def kill_node_in_divided_merge(testbed: FaultTestbed) -> None:
    _interrupt_divided_merge("kill", testbed)


def pause_node_in_divided_merge(testbed: FaultTestbed) -> None:
    _interrupt_divided_merge("stop", testbed)
