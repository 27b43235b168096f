"""Load from a faulty station, and from administrators who review what screening holds."""

from __future__ import annotations

import contextlib
import itertools
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from refbank.errors import ConflictError, NotFoundError, ReviewError, UnavailableError
from refbank.protocol.ledger import Receipt, compute_contribution_id
from refbank.testing.faults.part_types import PART_TYPES, SUMMARY_PART_TYPES, WorkloadPartType
from refbank.testing.faults.summary_load import CALL_TIMEOUT_SECONDS, Upload
from refbank.testing.history import RecordingClient
from refbank.testing.history.events import FAULTY_SUFFIX, compute_rows_digest
from refbank.testing.upgrade.load import approve_held_upload
from refbank.vectors import Vectors

_ROW_COUNT = 100


def sample_faulty_vectors(rng: np.random.Generator, part_type: WorkloadPartType) -> Vectors:
    """Return the rows of a camera with a wrong gain, or of one that sends noise."""
    vectors = part_type.sample_vectors(rng, _ROW_COUNT)
    if rng.random() < 0.3:
        vectors = rng.normal(0.0, vectors.std(), vectors.shape).astype(np.float32)
    return vectors * np.float32(rng.choice([255, 1000]))


def approve_healthy_uploads(
    client: RecordingClient, part_type: WorkloadPartType, timeout_seconds: float
) -> list[Receipt]:
    """Screening holds a few healthy uploads, because the workload's banks are small."""
    with contextlib.suppress(NotFoundError):  # A restore can remove the part type or an upload.
        held = client.list_held_contributions(part_type.name, timeout_seconds=timeout_seconds)
        return [
            approve_held_upload(
                client, part_type.name, item.contribution_id, timeout_seconds=timeout_seconds
            )
            for item in held
            if not item.station_id.endswith(FAULTY_SUFFIX)
        ]
    return []


class ReviewLoad:
    """Each public method is one step, which a thread repeats."""

    def __init__(self, name: str, node_clients: Sequence[RecordingClient]) -> None:
        """Each of `node_clients` knows one node."""
        self._station_id, self._node_clients = name + FAULTY_SUFFIX, node_clients
        self._sequences = itertools.count(1)
        self._uploads: list[Upload] = []
        self._pool = ThreadPoolExecutor(4)

    def _choose_client(self, rng: np.random.Generator) -> RecordingClient:
        return self._node_clients[int(rng.integers(len(self._node_clients)))]

    def _compute_id(self, upload: Upload) -> str:
        digest = compute_rows_digest(upload.vectors)
        return compute_contribution_id(upload.part_type.name, self._station_id, digest)

    def _send_upload(self, client: RecordingClient, upload: Upload) -> Receipt:
        return client.submit_contribution(
            upload.part_type.name,
            upload.vectors,
            station_id=self._station_id,
            sequence=upload.sequence,
            timeout_seconds=CALL_TIMEOUT_SECONDS,
        )

    def _send_rival(self, client: RecordingClient, upload: Upload) -> Receipt:
        rival = Upload(upload.part_type, upload.sequence, upload.vectors[::-1])
        return self._send_upload(client, rival)

    def _read_state(self, client: RecordingClient, upload: Upload) -> Receipt:
        return client.get_contribution(
            upload.part_type.name, self._compute_id(upload), timeout_seconds=CALL_TIMEOUT_SECONDS
        ).receipt

    def _approve_upload(self, client: RecordingClient, upload: Upload) -> Receipt:
        return client.approve_contribution(
            upload.part_type.name, self._compute_id(upload), timeout_seconds=CALL_TIMEOUT_SECONDS
        )

    def _reject_upload(self, client: RecordingClient, upload: Upload) -> None:
        client.reject_contribution(
            upload.part_type.name, self._compute_id(upload), timeout_seconds=CALL_TIMEOUT_SECONDS
        )

    @staticmethod
    def _run_call(
        call: Callable[[RecordingClient, Upload], Receipt | None],
        client: RecordingClient,
        upload: Upload,
    ) -> None:
        """Retract whatever is acknowledged, so that the bank stays useful to the other checks."""
        with contextlib.suppress(ReviewError, ConflictError, UnavailableError):
            if (receipt := call(client, upload)) is not None:
                client.retract_contribution(
                    receipt.part_type,
                    receipt.contribution_id,
                    reason="faulty station",
                    timeout_seconds=CALL_TIMEOUT_SECONDS,
                )

    def send_faulty_upload(self, rng: np.random.Generator) -> None:
        part_type = SUMMARY_PART_TYPES[rng.integers(len(SUMMARY_PART_TYPES))]
        upload = Upload(part_type, next(self._sequences), sample_faulty_vectors(rng, part_type))
        clients = [self._choose_client(rng) for _ in range(2)]
        list(self._pool.map(self._run_call, [self._send_upload] * 2, clients, [upload] * 2))
        try:
            self._read_state(clients[0], upload)
        except ReviewError:
            self._uploads.append(upload)
        except NotFoundError:  # Neither upload took effect.
            return

    def review_faulty_upload(self, rng: np.random.Generator) -> None:
        """Race a rejection with resends, and sometimes an approval, through different nodes."""
        if not self._uploads:
            return
        upload = self._uploads[rng.integers(len(self._uploads))]
        if rng.random() < 0.8:  # The others are reviewed again later.
            self._uploads.remove(upload)
        calls: list[Callable[[RecordingClient, Upload], Receipt | None]] = [self._send_upload]
        match rng.choice(["reject", "approve", "race"], p=[0.5, 0.2, 0.3]):
            case "reject":
                calls += [self._reject_upload, self._send_rival, self._read_state]
            case "approve":
                calls += [self._approve_upload, self._approve_upload, self._read_state]
            case "race":
                calls += [self._approve_upload, self._reject_upload, self._read_state]
        clients = [self._choose_client(rng) for _ in calls]
        list(self._pool.map(self._run_call, calls, clients, itertools.repeat(upload)))

    def review_healthy_uploads(self, rng: np.random.Generator) -> None:
        part_type = PART_TYPES[rng.integers(len(PART_TYPES))]
        approve_healthy_uploads(self._choose_client(rng), part_type, CALL_TIMEOUT_SECONDS)
