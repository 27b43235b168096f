"""Compares the upgraded cluster with the events that the load recorded."""

from __future__ import annotations

import contextlib
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

import numpy as np

from refbank.client.sync_client import Client
from refbank.errors import ContributionRejectedError
from refbank.simulation.brute_force import compute_nearest_distances
from refbank.testing.upgrade.load import (
    CHECKED_PATCH_COUNT,
    PART_TYPE,
    TIMEOUT_SECONDS,
    Acknowledgement,
    Event,
    Hold,
    Inspection,
    Rejection,
    Removal,
    Upload,
    approve_held_upload,
    read_head_version,
    sample_inspected_part,
    sample_part,
)
from refbank.vectors import Vectors


def _compute_row_keys(rows: Vectors) -> list[bytes]:
    """The first values identify a random row."""
    return [row.tobytes() for row in rows[:, :4]]


def _list_removed_keys(removal: Removal) -> list[bytes]:
    rows = sample_part(removal.part_index)
    return _compute_row_keys(rows[list(removal.row_indices or range(len(rows)))])


class UpgradeAudit:
    def __init__(self, client: Client, events: Sequence[Event]) -> None:
        self._client = client
        self._acknowledgements = [e for e in events if isinstance(e, Acknowledgement)]
        self._removed_keys = {e: _list_removed_keys(e) for e in events if isinstance(e, Removal)}
        self._holds = [e for e in events if isinstance(e, Hold)]
        self._rejected_ids = {e.contribution_id for e in events if isinstance(e, Rejection)}
        self._inspections = [e for e in events if isinstance(e, Inspection)]

    def _check_reviews(self) -> Iterator[str]:
        """Also approve the uploads that are still held, so that their withdrawals must apply."""
        held = self._client.list_held_contributions(PART_TYPE, timeout_seconds=TIMEOUT_SECONDS)
        held_ids = {item.contribution_id for item in held}
        approved_ids = {item.receipt.contribution_id for item in self._acknowledgements}
        for hold in self._holds:
            is_decided = hold.contribution_id in approved_ids | self._rejected_ids
            if is_decided == (hold.contribution_id in held_ids):
                yield f"{hold} is {'held again' if is_decided else 'no longer held'}"
            elif hold.contribution_id in self._rejected_ids:
                with contextlib.suppress(ContributionRejectedError):
                    hold.upload.send_rows(self._client)
                    yield f"{hold} was acknowledged after its rejection"
            elif not is_decided:
                receipt = approve_held_upload(
                    self._client, PART_TYPE, hold.contribution_id, timeout_seconds=TIMEOUT_SECONDS
                )
                head_version = read_head_version(self._client)
                self._acknowledgements.append(Acknowledgement(receipt, head_version, hold.upload))

    def _check_resends(self) -> Iterator[str]:
        for item in self._acknowledgements:
            if item.upload and item.upload.send_rows(self._client) != item.receipt:
                yield f"a resend of {item.upload} got another receipt"

    def _check_stations(self) -> Iterator[str]:
        versions = defaultdict(list)
        for item in self._inspections:
            if item.outcome != ("pass", "fail")[item.part_index % 2]:
                yield f"station_id={item.station_id} gave outcome={item.outcome}: {item.reason}"
            else:
                versions[item.station_id].append(item.version or 0)
        for station_id, numbers in versions.items():
            if any(a > b for a, b in itertools.pairwise(numbers)):
                yield f"station_id={station_id} went back a version"

    def _check_version(self, version: int, rows: Vectors) -> Iterator[str]:
        listed = Counter(
            self._client.list_contribution_ids(PART_TYPE, version, timeout_seconds=TIMEOUT_SECONDS)
        )
        for item in self._acknowledgements:
            if version > item.head_version and listed[item.receipt.contribution_id] != 1:
                yield f"{item.receipt} is not listed exactly once"
        yield from (f"the rejected upload {i} is listed" for i in self._rejected_ids if listed[i])
        keys = set(_compute_row_keys(rows))
        for removal, removed_keys in self._removed_keys.items():
            if version > removal.head_version and not keys.isdisjoint(removed_keys):
                yield f"a later version has rows of {removal}"
        if judged := [i for i in self._inspections if i.version == version and i.distances]:
            patches = [sample_inspected_part(i.part_index)[:CHECKED_PATCH_COUNT] for i in judged]
            expected = compute_nearest_distances(np.concatenate(patches), rows)
            distances = np.concatenate([item.distances for item in judged])
            if not np.allclose(distances, expected, rtol=1e-6, atol=0):
                yield f"version={version} has wrong distances"

    def _check_remaining_rows(self, rows: Vectors) -> Iterator[str]:
        """A bank that has never reached its capacity has every row that nobody removed."""
        keys = set(_compute_row_keys(rows)).union(*self._removed_keys.values())
        for upload in filter(None, (item.upload for item in self._acknowledgements)):
            if not keys.issuperset(_compute_row_keys(sample_part(upload.part_index))):
                yield f"the bank lacks rows of {upload} that nobody removed"

    def list_violations(self, capacity: int) -> Iterator[str]:
        yield from self._check_stations()
        yield from self._check_reviews()
        yield from self._check_resends()
        receipt = Upload("audit", 1, 0).send_rows(self._client, skip_review=True)
        # Every earlier upload and removal is then published too.
        for version in range(1, self._client.wait_until_published(receipt, TIMEOUT_SECONDS) + 1):
            rows = self._client.export_vectors(PART_TYPE, version, timeout_seconds=TIMEOUT_SECONDS)
            yield from self._check_version(version, rows)
        records = self._client.list_contributions(PART_TYPE, timeout_seconds=TIMEOUT_SECONDS)
        if sum(record.receipt.row_count for record in records) <= capacity:
            yield from self._check_remaining_rows(rows)
