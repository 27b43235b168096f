"""An operator resizes and deletes part types at bad moments."""

from __future__ import annotations

from concurrent.futures import ThreadPoolExecutor

import numpy as np

from refbank.client.sync_client import Client
from refbank.simulation.brute_force import compute_nearest_distances
from refbank.testing.faults import audit, targets
from refbank.testing.faults.audit import LIVENESS_TIMEOUT_SECONDS
from refbank.testing.faults.identity_faults import create_unrecorded_client
from refbank.testing.faults.line_pc import run_line_pc
from refbank.testing.faults.part_types import PART_TYPES, WorkloadPartType
from refbank.testing.faults.testbed import FaultTestbed
from refbank.testing.history import events
from refbank.testing.history.model import RELATIVE_TOLERANCE
from refbank.vectors import Vectors

_REUSED = WorkloadPartType("reused", "clustered", 8, 50, 2)


def _resize_part_types(testbed: FaultTestbed, capacities: dict[str, int]) -> None:
    for name, capacity in capacities.items():
        testbed.history.record_event(events.ResizeCall(part_type=name, capacity=capacity))
        with audit.require_success("P5", f"resizing part_type={name}"):
            head = testbed.client.resize_part_type(
                name, capacity, timeout_seconds=LIVENESS_TIMEOUT_SECONDS
            )
        if head is None or head.capacity != capacity:
            raise audit.PromiseError("P4", f"a resize to capacity={capacity} returned {head}")


def resize_while_merger_dies(testbed: FaultTestbed) -> None:
    """A mistyped capacity for every part type, and then its correction, under a line PC."""
    with audit.require_success("P5", "reading the capacities"):
        capacities = {
            part_type.name: testbed.client.get_part_type(part_type.name).capacity
            for part_type in PART_TYPES
        }
    factor = testbed.rng.choice([0.1, 0.5, 10])
    with run_line_pc(testbed) as line, ThreadPoolExecutor(1) as pool:
        for requested in {n: int(factor * c) for n, c in capacities.items()}, capacities:
            index = targets.stop_active_merger(testbed)
            resizing = pool.submit(_resize_part_types, testbed, requested)
            testbed.sleep_randomly(2.0)
            testbed.kill_nodes([index])
            resizing.result()
            testbed.expect_publishing()
            testbed.start_nodes([index])
            testbed.expect_recovery()
            line.expect_catching_up()


def _publish_new_bank(client: Client, rng: np.random.Generator) -> tuple[Vectors, int]:
    _REUSED.create_on_cluster(client, LIVENESS_TIMEOUT_SECONDS)
    rows = _REUSED.sample_vectors(rng, _REUSED.capacity)
    receipt = client.submit_contribution(
        _REUSED.name, rows, station_id="s", sequence=1, timeout_seconds=LIVENESS_TIMEOUT_SECONDS
    )
    return rows, client.wait_until_published(receipt, LIVENESS_TIMEOUT_SECONDS)


def reuse_deleted_name(testbed: FaultTestbed) -> None:
    """A minority misses a deletion and the name's reuse, and returns with the deleted bank."""
    rng, token = np.random.default_rng(testbed.rng.getrandbits(32)), testbed.cluster.admin_token
    name, absent = _REUSED.name, testbed.choose_minority()
    with (
        create_unrecorded_client(testbed, testbed.nodes, token) as client,
        audit.require_success("P5", f"reusing part_type={name}"),
    ):
        deleted_rows, deleted_version = _publish_new_bank(client, rng)
        for index in absent:
            testbed.cluster.pause_node(index)
        client.delete_part_type(name, timeout_seconds=LIVENESS_TIMEOUT_SECONDS)
        rows, version = _publish_new_bank(client, rng)
        if version <= deleted_version:
            raise audit.PromiseError("P2", f"part_type={name} has reused version={version}")
        part_type_id = client.get_part_type(name).part_type_id
        for index in absent:
            if testbed.rng.random() < 0.5:
                testbed.cluster.resume_node(index)
            else:
                testbed.kill_nodes([index])
                testbed.start_nodes([index])
        for index in absent:
            with create_unrecorded_client(testbed, [index], token) as own_client:
                result = own_client.score_patches(
                    name,
                    deleted_rows,
                    part_type_id=part_type_id,
                    timeout_seconds=LIVENESS_TIMEOUT_SECONDS,
                )
            expected = compute_nearest_distances(deleted_rows, rows)
            if not np.allclose(result.distances, expected, rtol=RELATIVE_TOLERANCE, atol=0):
                raise audit.PromiseError("P3", f"node-{index} has scored on the deleted bank")
        client.delete_part_type(name, timeout_seconds=LIVENESS_TIMEOUT_SECONDS)
    audit.wait_until_resolved(
        "deletion",
        lambda: [
            f"{path} remains"
            for index in testbed.nodes
            for path in testbed.cluster.get_data_directory(index).glob(f"part-types/*{name}*")
        ],
    )
