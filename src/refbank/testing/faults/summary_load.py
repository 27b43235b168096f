"""Load from plain clients: uploads, resends, retractions, scores and reads of the head."""

from __future__ import annotations

import contextlib
import itertools
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np

from refbank.errors import ConflictError, HeldForReviewError, UnavailableError
from refbank.protocol.ledger import Receipt
from refbank.protocol.withdrawals import RowSelection
from refbank.testing.faults.part_types import PART_TYPES, SUMMARY_PART_TYPES, WorkloadPartType
from refbank.testing.history import RecordingClient
from refbank.vectors import Vectors

CALL_TIMEOUT_SECONDS = 8.0
_BURST_SIZE = 8
_QUERY_ROW_COUNT = 10
_MAX_UPLOAD_SCALE = 30  # The checker scans every input for each row that a version changes.


@dataclass(frozen=True)
class Upload:
    part_type: WorkloadPartType
    sequence: int
    vectors: Vectors


class SummaryLoad:
    """Each public method is one step, which a thread repeats."""

    def __init__(
        self,
        station_id: str,
        client: RecordingClient,
        node_clients: Sequence[RecordingClient],
        report_progress: Callable[[str, float], None],
        first_version: int = 1,
    ) -> None:
        """`client` knows all nodes; each of `node_clients` knows one."""
        self._station_id, self._client, self._node_clients = station_id, client, node_clients
        self._report_progress, self._first_version = report_progress, first_version
        self._sequences = itertools.count(1)
        self._acknowledged: list[tuple[Upload, Receipt]] = []
        self._pool = ThreadPoolExecutor(_BURST_SIZE)

    def _create_upload(self, rng: np.random.Generator, part_type: WorkloadPartType) -> Upload:
        row_count = int(rng.integers(1, 60))
        if rng.random() < 0.2:  # These fill a scaled bank; the others add small deltas to it.
            created = self._client.get_part_type(
                part_type.name, timeout_seconds=CALL_TIMEOUT_SECONDS
            )
            row_count *= min(max(created.capacity // part_type.capacity, 1), _MAX_UPLOAD_SCALE)
        vectors = part_type.sample_vectors(rng, row_count)
        if rng.random() < 0.2:  # Rows that are repeated, within and between contributions.
            earlier = [u.vectors[:3] for u, _ in self._acknowledged if u.part_type == part_type]
            vectors = np.concatenate([vectors, vectors[:2], *earlier[-2:]])
        return Upload(part_type, next(self._sequences), vectors)

    def _send_upload(
        self, client: RecordingClient, upload: Upload, timeout_seconds: float = CALL_TIMEOUT_SECONDS
    ) -> None:
        with contextlib.suppress(UnavailableError, HeldForReviewError):
            receipt = client.submit_contribution(
                upload.part_type.name,
                upload.vectors,
                station_id=self._station_id,
                sequence=upload.sequence,
                timeout_seconds=timeout_seconds,
            )
            self._acknowledged.append((upload, receipt))
            # Every version above the head that this returns must list the contribution.
            client.get_manifest(upload.part_type.name, timeout_seconds=CALL_TIMEOUT_SECONDS)

    def _send_rival_upload(self, client: RecordingClient, upload: Upload) -> None:
        with contextlib.suppress(ConflictError):
            self._send_upload(client, upload)

    def send_contribution(self, rng: np.random.Generator) -> None:
        part_type = SUMMARY_PART_TYPES[rng.integers(len(SUMMARY_PART_TYPES))]
        upload = self._create_upload(rng, part_type)
        clients = [self._node_clients[i] for i in rng.permutation(len(self._node_clients))[:3]]
        match rng.choice(["once", "parallel", "rival", "unacknowledged", "late", "burst"]):
            case "once":
                self._send_upload(self._client, upload)
            case "parallel":
                list(self._pool.map(self._send_upload, clients, itertools.repeat(upload)))
            case "rival":  # Two contents for one identity: at most one may be acknowledged.
                rival = Upload(part_type, upload.sequence, upload.vectors + 1 / 64)
                list(self._pool.map(self._send_rival_upload, clients, [upload, rival]))
            case "unacknowledged":  # The call is abandoned in flight, and resent elsewhere.
                self._send_upload(clients[0], upload, timeout_seconds=rng.uniform(0.002, 0.05))
                self._send_upload(clients[-1], upload)
            case "late" if self._acknowledged:
                recent_count = rng.choice([4, len(self._acknowledged)])
                candidates = self._acknowledged[-recent_count:]
                old, _ = candidates[rng.integers(len(candidates))]
                self._send_upload(clients[0], old)
                renumbered = Upload(old.part_type, upload.sequence, old.vectors)
                self._send_rival_upload(clients[-1], renumbered)
            case "burst" if rng.random() < 0.3:
                uploads = [self._create_upload(rng, part_type) for _ in range(_BURST_SIZE)]
                list(self._pool.map(self._send_upload, itertools.repeat(self._client), uploads))

    def retract_contribution(self, rng: np.random.Generator) -> None:
        candidates = self._acknowledged[-rng.choice([2, 1000]) :]
        if candidates:
            _, receipt = candidates[rng.integers(len(candidates))]
            self._client.retract_contribution(
                receipt.part_type,
                receipt.contribution_id,
                reason="fault test",
                timeout_seconds=CALL_TIMEOUT_SECONDS,
            )
            self._client.get_manifest(receipt.part_type, timeout_seconds=CALL_TIMEOUT_SECONDS)

    def withdraw_rows(self, rng: np.random.Generator) -> None:
        if candidates := self._acknowledged[-rng.choice([2, 1000]) :]:
            _, receipt = candidates[rng.integers(len(candidates))]
            indices = tuple(rng.integers(receipt.row_count, size=rng.integers(1, 10)).tolist())
            self._client.withdraw_rows(
                receipt.part_type,
                [RowSelection(contribution_id=receipt.contribution_id, row_indices=indices)],
                reason="fault test",
                timeout_seconds=CALL_TIMEOUT_SECONDS,
            )
            self._client.get_manifest(receipt.part_type, timeout_seconds=CALL_TIMEOUT_SECONDS)

    def wait_for_publication(self, rng: np.random.Generator) -> None:
        """Raise the client's floor through a wait, and record that version while it is new."""
        if self._acknowledged:
            _, receipt = self._acknowledged[-1]
            version = self._client.wait_until_published(receipt, CALL_TIMEOUT_SECONDS)
            if rng.random() < 0.2:
                self._client.record_snapshot(receipt.part_type, version)

    def read_head(self, rng: np.random.Generator) -> None:
        client = self._node_clients[int(rng.integers(len(self._node_clients)))]
        part_type = PART_TYPES[rng.integers(len(PART_TYPES))]
        client.get_manifest(part_type.name, timeout_seconds=1.0)

    def _create_patches(self, rng: np.random.Generator, part_type: WorkloadPartType) -> Vectors:
        """Return new rows, and rows of recent uploads, whose distances differ between versions."""
        recent = [u.vectors[:1] for u, _ in self._acknowledged[-12:] if u.part_type == part_type]
        return np.concatenate([part_type.sample_vectors(rng, _QUERY_ROW_COUNT), *recent])

    def score_part(self, rng: np.random.Generator) -> None:
        part_type = SUMMARY_PART_TYPES[rng.integers(len(SUMMARY_PART_TYPES))]
        patches, started_at = self._create_patches(rng, part_type), time.monotonic()
        result = self._client.score_patches(
            part_type.name,
            patches,
            top_count=3 if rng.random() < 0.15 else None,
            timeout_seconds=CALL_TIMEOUT_SECONDS,
        )
        self._report_progress(part_type.name, started_at)
        if rng.random() < 0.05:
            self._client.score_patches(
                part_type.name,
                patches,
                excluded_vector_ids=result.vector_ids,
                timeout_seconds=CALL_TIMEOUT_SECONDS,
            )

    def score_through_one_node(self, rng: np.random.Generator) -> None:
        """Score on the newest or an older version, with a client that knows a single endpoint."""
        client = self._node_clients[int(rng.integers(len(self._node_clients)))]
        part_type = PART_TYPES[rng.integers(len(PART_TYPES))]
        floor, version = self._client.get_floor(part_type.name), None
        # After a recovery, the first version exists only once the bank is published again.
        if floor is not None and floor[0] >= self._first_version and rng.random() < 0.25:
            version = max(self._first_version, floor[0] - int(rng.choice([0, 1, 2, 20])))
        patches = self._create_patches(rng, part_type)
        client.score_patches(part_type.name, patches, version=version, timeout_seconds=2.0)
