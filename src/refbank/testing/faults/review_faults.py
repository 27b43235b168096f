"""A Station whose camera breaks, and the review of what it sends."""

from __future__ import annotations

import uuid

import numpy as np

from refbank.protocol.reviews import HeldContribution
from refbank.testing.faults import audit
from refbank.testing.faults.part_types import INSPECTED
from refbank.testing.faults.review_load import sample_faulty_vectors
from refbank.testing.faults.testbed import FaultTestbed
from refbank.testing.history.events import FAULTY_SUFFIX
from refbank.testing.upgrade.load import approve_held_upload

_TIMEOUT_SECONDS = audit.LIVENESS_TIMEOUT_SECONDS


def _list_held(testbed: FaultTestbed, station_id: str) -> list[HeldContribution]:
    held = testbed.client.list_held_contributions(INSPECTED.name, timeout_seconds=_TIMEOUT_SECONDS)
    return [item for item in held if item.station_id == station_id]


def break_camera(testbed: FaultTestbed) -> None:
    """Two summaries are held and outlive a minority; then one is approved and one rejected."""
    client, rng = testbed.client, np.random.default_rng(testbed.rng.getrandbits(32))
    audit.publish_probe(client, INSPECTED, INSPECTED.capacity)  # Screening needs accepted rows.
    directory = testbed.rng.choice(testbed.plants).directory
    with (
        audit.require_success("P1", "reviewing a faulty station"),
        directory.open_station(client, uuid.uuid4().hex[:8] + FAULTY_SUFFIX) as station,
    ):
        for _ in range(2):
            station.add_approved_patches(sample_faulty_vectors(rng, INSPECTED))
            if receipts := station.sync_contributions(timeout_seconds=_TIMEOUT_SECONDS):
                raise audit.PromiseError("screening", f"a faulty station got {receipts}")
        stopped_nodes = testbed.choose_minority()
        testbed.kill_nodes(stopped_nodes)
        testbed.expect_publishing()
        if len(held := _list_held(testbed, station.station_id)) != 2:
            raise audit.PromiseError("screening", f"{held} are held; expected two summaries")
        approved_id, rejected_id = (item.contribution_id for item in held)
        client.reject_contribution(INSPECTED.name, rejected_id, timeout_seconds=_TIMEOUT_SECONDS)
        receipt = approve_held_upload(
            client, INSPECTED.name, approved_id, timeout_seconds=_TIMEOUT_SECONDS
        )
        testbed.start_nodes(stopped_nodes)
        client.wait_until_published(receipt, _TIMEOUT_SECONDS)
        if (receipts := station.sync_contributions(timeout_seconds=_TIMEOUT_SECONDS)) != [receipt]:
            raise audit.PromiseError("P1", f"the station got {receipts}; expected {receipt}")
        client.retract_contribution(
            INSPECTED.name, approved_id, reason="faulty station", timeout_seconds=_TIMEOUT_SECONDS
        )
    testbed.expect_publishing()
