"""Probes of liveness during a run, and the reads that complete its history."""

from __future__ import annotations

import contextlib
import functools
import time
import uuid
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from refbank.errors import HeldForReviewError, RefbankError, ReviewQuotaError
from refbank.testing.faults.part_types import (
    INSPECTED,
    PART_TYPES,
    SUMMARY_PART_TYPES,
    WorkloadPartType,
)
from refbank.testing.faults.review_load import approve_healthy_uploads
from refbank.testing.faults.station_load import PlantDirectory
from refbank.testing.history import HistoryWriter, RecordingClient, events
from refbank.testing.history.model import list_versions
from refbank.testing.upgrade.load import approve_held_upload

# Far below the 900 s of P5, since the workload's merges take about a second.
LIVENESS_TIMEOUT_SECONDS = 180.0
_POLL_INTERVAL_SECONDS = 0.1
_MAX_SYNC_COUNT = 50
_MAX_PROBE_PATCH_COUNT = 1000


class PromiseError(Exception):
    """A violation after which the run cannot continue."""

    def __init__(self, promise: str, description: str) -> None:
        super().__init__(f"{promise}: {description}")
        self.event = events.Failure(promise=promise, description=description)


@contextlib.contextmanager
def require_success(promise: str, action: str) -> Iterator[None]:
    try:
        yield
    except RefbankError as error:
        raise PromiseError(promise, f"{action} failed: {error!r}") from error


def wait_until_resolved(promise: str, list_problems: Callable[[], list[str]]) -> None:
    deadline = time.monotonic() + LIVENESS_TIMEOUT_SECONDS
    while problems := list_problems():
        if time.monotonic() > deadline:
            raise PromiseError(promise, f"after {LIVENESS_TIMEOUT_SECONDS:g} s: {problems[:5]}")
        time.sleep(_POLL_INTERVAL_SECONDS)


def publish_probe(
    client: RecordingClient,
    part_type: WorkloadPartType,
    row_count: int = 4,
    noise_norm: float = 0.0,
) -> int:
    """Submit a contribution, wait for its version, score on that, and return its number."""
    vectors = part_type.sample_vectors(rng := np.random.default_rng(), row_count)
    if noise_norm:
        vectors += rng.normal(0.0, noise_norm / part_type.dimension**0.5, vectors.shape)
    with require_success("P5", f"publishing to part_type={part_type.name}"):
        submit = functools.partial(
            client.submit_contribution,
            part_type.name,
            vectors,
            station_id=f"probe-{uuid.uuid4().hex[:8]}",
            sequence=1,
            timeout_seconds=LIVENESS_TIMEOUT_SECONDS,
        )
        try:
            receipt = submit()
        except ReviewQuotaError:  # The node's disk is nearly full.
            receipt = submit(skip_review=True)
        except HeldForReviewError as error:
            receipt = approve_held_upload(
                client,
                part_type.name,
                error.contribution_id,
                timeout_seconds=LIVENESS_TIMEOUT_SECONDS,
            )
        version = client.wait_until_published(receipt, LIVENESS_TIMEOUT_SECONDS)
        patches = vectors[:_MAX_PROBE_PATCH_COUNT]
        client.score_patches(part_type.name, patches, timeout_seconds=LIVENESS_TIMEOUT_SECONDS)
    return version


def publish_probes(client: RecordingClient) -> None:
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda part_type: publish_probe(client, part_type), PART_TYPES))


def create_part_types(client: RecordingClient, bank_scale: int = 1) -> None:
    for part_type in SUMMARY_PART_TYPES:
        part_type.create_on_cluster(client, LIVENESS_TIMEOUT_SECONDS, bank_scale)
        if bank_scale > 1:  # The load alone would fill a large bank only after the last fault.
            publish_probe(client, part_type, bank_scale * part_type.capacity)
    INSPECTED.create_on_cluster(client, LIVENESS_TIMEOUT_SECONDS)
    publish_probes(client)


def _settle_station(client: RecordingClient, history: HistoryWriter, plant: PlantDirectory) -> None:
    """Sync until the station has nothing to send, and record what the bank must then cover."""
    with plant.open_station(client) as station:
        for _ in range(_MAX_SYNC_COUNT):
            approve_healthy_uploads(client, INSPECTED, LIVENESS_TIMEOUT_SECONDS)
            version = publish_probe(client, INSPECTED)
            receipts, state = station.sync_contributions(), station.get_state()
            held = approve_healthy_uploads(client, INSPECTED, LIVENESS_TIMEOUT_SECONDS)
            has_work = held or state.waiting_patch_count or state.unsent_contribution_count
            if not (receipts or has_work or state.last_sync_error):
                history.record_event(
                    events.Coverage(
                        part_type=INSPECTED.name,
                        station_id=station.station_id,
                        version=version,
                        patches=events.pack_array(plant.read_approved_patches()),
                    )
                )
                return
    raise PromiseError("P5", f"{plant.name} has {state} after {_MAX_SYNC_COUNT} syncs")


def complete_history(
    client: RecordingClient,
    history: HistoryWriter,
    plants: Iterable[PlantDirectory],
    restores: Sequence[events.Restore | events.Recovery] = (),
) -> None:
    """Publish what is pending and record every version. The plants must have been stopped."""
    with require_success("P1", "reading the versions"):
        for plant in plants:
            _settle_station(client, history, plant)
        for part_type in PART_TYPES:
            approve_healthy_uploads(client, part_type, LIVENESS_TIMEOUT_SECONDS)
            own_restores = [r for r in restores if r.part_type == part_type.name]
            for version in list_versions(publish_probe(client, part_type), own_restores):
                client.record_snapshot(part_type.name, version)
