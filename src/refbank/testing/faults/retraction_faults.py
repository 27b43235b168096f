"""A retraction that overlaps its station's sync, or a restore. The defect must never return."""

from __future__ import annotations

import contextlib
import itertools
import logging
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from refbank.client.calls.ledger import UPLOAD_TIMEOUT_SECONDS
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.protocol.ledger import Receipt
from refbank.station import Station
from refbank.station.replica.status import ScoringPath
from refbank.testing.faults import audit
from refbank.testing.faults.audit import LIVENESS_TIMEOUT_SECONDS
from refbank.testing.faults.part_types import INSPECTED
from refbank.testing.faults.testbed import FaultTestbed
from refbank.testing.history import RecordingClient
from refbank.testing.upgrade.load import approve_held_upload
from refbank.vectors import Vectors

_DEFECT_NORM = 100.0  # far from every other vector of the workload
_MAX_SYNC_COUNT = 20
_SCORING_PATHS: tuple[ScoringPath, ...] = ("cluster", "local")

logger = logging.getLogger(__name__)


class _InterruptedClient(RecordingClient):
    """Runs `interruption` once, after a sync has read the ledger and before it scores.

    A sync raises its client's floor at that point, whether it scores locally or on the cluster.
    """

    interruption: Callable[[], None] | None = None

    def raise_floor(self, *arguments: Any, **options: Any) -> None:
        interruption, self.interruption = self.interruption, None
        if interruption is not None:
            interruption()
        super().raise_floor(*arguments, **options)


def _sync_until_sent(client: RecordingClient, station: Station) -> list[Receipt]:
    """Approve whatever is held, so that screening hides no returning defect."""
    receipts = []
    for _ in range(_MAX_SYNC_COUNT):
        receipts += station.sync_contributions()
        state = station.get_state()
        for upload in state.held_uploads:
            if upload.is_stored:
                approve_held_upload(
                    client,
                    INSPECTED.name,
                    upload.contribution_id,
                    timeout_seconds=UPLOAD_TIMEOUT_SECONDS,
                )
        if not (state.held_uploads or state.last_sync_error):
            return receipts
    raise audit.PromiseError(
        "P5", f"{station.station_id} has {state} after {_MAX_SYNC_COUNT} syncs"
    )


def _expect_absence(client: RecordingClient, defect: Vectors) -> None:
    version = audit.publish_probe(client, INSPECTED)
    result = client.score_patches(INSPECTED.name, defect, timeout_seconds=LIVENESS_TIMEOUT_SECONDS)
    if result.distances[0] < _DEFECT_NORM / 10:
        source = client.trace_vector(INSPECTED.name, int(result.vector_ids[0])).receipt
        description = f"version={version} holds a retracted defect again, from {source}"
        raise audit.PromiseError("retraction", description)


def _open_station(
    testbed: FaultTestbed, client: RecordingClient, station_id: str, scoring: ScoringPath
) -> Station:
    directory = testbed.directory / "stations" / station_id
    return Station(
        client, INSPECTED.name, station_id=station_id, state_directory=directory, scoring=scoring
    )


def _publish_defect(
    admin: RecordingClient, station: Station, rng: np.random.Generator
) -> tuple[Vectors, Receipt]:
    direction = rng.normal(size=(1, INSPECTED.dimension))
    defect = (_DEFECT_NORM * direction / np.linalg.norm(direction)).astype(np.float32)
    station.wait_until_ready(timeout_seconds=LIVENESS_TIMEOUT_SECONDS)
    station.add_approved_patches(defect)
    (receipt,) = _sync_until_sent(admin, station)
    admin.wait_until_published(receipt, LIVENESS_TIMEOUT_SECONDS)
    return defect, receipt


@contextlib.contextmanager
def expect_repeated_retraction(testbed: FaultTestbed) -> Iterator[Callable[[], None]]:
    """Publish a defect, and yield a function that retracts it and lets its station see that.

    The block may restore a backup from before that call. The station must then repeat it.
    """
    admin, rng = testbed.client, np.random.default_rng()
    with (
        testbed.create_client(testbed.nodes) as client,
        _open_station(testbed, client, f"witness-{rng.bytes(4).hex()}", "cluster") as station,
    ):
        with audit.require_success("P5", "publishing a defect"):
            defect, receipt = _publish_defect(admin, station, rng)

        def retract_defect() -> None:
            arguments = (INSPECTED.name, receipt.contribution_id)
            with audit.require_success("P5", "retracting a defect"):
                admin.retract_contribution(
                    *arguments, reason="fault test", timeout_seconds=LIVENESS_TIMEOUT_SECONDS
                )
                admin.wait_until_retracted(*arguments, LIVENESS_TIMEOUT_SECONDS)
                _sync_until_sent(admin, station)

        yield retract_defect
        with audit.require_success("restore", "syncing after a restore"):
            _sync_until_sent(admin, station)
            _expect_absence(admin, defect)


def _retract_one_defect(
    testbed: FaultTestbed, client: _InterruptedClient, moment: str, scoring: ScoringPath
) -> None:
    admin, rng = testbed.client, np.random.default_rng(testbed.rng.getrandbits(32))
    station_id = f"retracting-{testbed.rng.getrandbits(32):08x}"
    with _open_station(testbed, client, station_id, scoring) as station:
        defect, receipt = _publish_defect(admin, station, rng)
        second_image = defect + rng.normal(0.0, 0.01, defect.shape)
        station.add_approved_patches(np.vstack([second_image, INSPECTED.sample_vectors(rng, 20)]))

        def retract_defect() -> None:
            logger.info("retracting %s: %s", receipt.contribution_id, moment)
            arguments = (INSPECTED.name, receipt.contribution_id)
            with audit.require_success("P5", "retracting a defect"):
                admin.retract_contribution(
                    *arguments, reason="fault test", timeout_seconds=LIVENESS_TIMEOUT_SECONDS
                )
                if moment == "published during the sync":
                    admin.wait_until_retracted(*arguments, LIVENESS_TIMEOUT_SECONDS)

        if moment == "after an offline summary":
            station.sync_contributions(timeout_seconds=0)  # as if no node answered
        if moment.endswith("during the sync"):
            client.interruption = retract_defect
        else:
            retract_defect()
        for _ in range(2):
            _sync_until_sent(admin, station)
            assert client.interruption is None, "the sync did not reach the retraction"
            _expect_absence(admin, defect)


def retract_during_sync(testbed: FaultTestbed) -> None:
    """Retract a defect whose second image waits at its station, at each moment of a sync."""
    moments = [
        "just before the sync",
        "after an offline summary",
        "acknowledged during the sync",
        "published during the sync",
    ]
    config = read_config_file(testbed.cluster.client_config_path, ClientConfig)
    endpoints = [testbed.cluster.endpoints[index] for index in testbed.nodes]
    with (
        _InterruptedClient(
            testbed.history, endpoints, config.token, ca_certificate=config.ca_certificate
        ) as client,
        audit.require_success("P5", "syncing during a retraction"),
    ):
        trials = list(itertools.product(moments, _SCORING_PATHS))
        for moment, scoring in testbed.rng.sample(trials, len(trials)):
            _retract_one_defect(testbed, client, moment, scoring)
    testbed.expect_publishing()
