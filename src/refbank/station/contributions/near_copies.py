"""Finds other images of a withdrawn part. Unsent ones are quarantined, and sent ones reported.

journal/withdrawals.md has the error rates.
"""

from __future__ import annotations

import itertools
from collections.abc import Callable, Collection

import numpy as np

from refbank.errors import NotFoundError
from refbank.search import ExactIndex, search_indexes
from refbank.station.contributions.outbox import Outbox, compute_fingerprints
from refbank.station.contributions.quarantine import COPY_RADIUS_SHARE, Neighborhood
from refbank.station.contributions.reference_set import PatchState, ReferenceSet
from refbank.station.part_type_client import REQUEST_PATCH_COUNT, PartTypeClient
from refbank.vectors import Distances, VectorIds, Vectors

_SAMPLE_SEGMENT_COUNT = 16
_TYPICAL_PATCH_COUNT = 256
# A patch this many times as isolated as a typical one may have two copies among its nearest rows.
_ISOLATION_FACTOR = 2.0
# Few normal patches are near a patch that is this many times as novel, so its radius is wider.
_ANOMALY_FACTOR, _ANOMALY_RADIUS_SHARE = 1.25, 0.75

Search = Callable[[Vectors, VectorIds | None], tuple[Distances, VectorIds]]


def _measure_neighbors(search: Search, patches: Vectors) -> tuple[Distances, Distances]:
    """Return the distances to the nearest row that differs from the patch, and to the third row."""
    nearest, third = [], []
    for start in range(0, len(patches), REQUEST_PATCH_COUNT):
        part = patches[start : start + REQUEST_PATCH_COUNT]
        first_distances, first_ids = search(part, None)
        second_distances, second_ids = search(part, first_ids)
        nearest.append(np.where(first_distances > 0, first_distances, second_distances))
        third.append(search(part, np.column_stack([first_ids, second_ids]))[0])
    return np.concatenate(nearest), np.concatenate(third)


def create_neighborhood(
    search: Search, patches: Vectors, stored_distances: Distances, normal_patches: Vectors
) -> Neighborhood:
    """A patch's novelty is its distance to the bank without the patch and its copies.

    In the bank, the rows of one defect hide each other. `stored_distances` are from before that.
    """
    nearest, third = _measure_neighbors(search, patches)
    stride = max(1, len(normal_patches) // _TYPICAL_PATCH_COUNT)
    typical = np.median(_measure_neighbors(search, normal_patches[::stride])[1])
    novelties = np.maximum(
        np.where(third > _ISOLATION_FACTOR * typical, third, nearest),
        np.where(np.isfinite(stored_distances), stored_distances, 0.0),
    )
    is_anomalous = novelties > _ANOMALY_FACTOR * typical
    shares = np.where(is_anomalous, _ANOMALY_RADIUS_SHARE, COPY_RADIUS_SHARE)
    return Neighborhood(patches, novelties, 0.0, shares)


class NearCopies:
    """Every step is idempotent. The caller records that it is complete."""

    def __init__(self, reference_set: ReferenceSet, outbox: Outbox, bank: PartTypeClient) -> None:
        self._reference_set, self._outbox, self._bank = reference_set, outbox, bank

    def _search_bank(self, patches: Vectors, ids: VectorIds | None) -> tuple[Distances, VectorIds]:
        result = self._bank.score_background_patches(patches, None, ids)
        return result.distances.astype(np.float64), result.vector_ids

    def _create_neighborhood(
        self, batch_id: int, other_ids: Collection[int]
    ) -> Neighborhood | None:
        own = list(self._reference_set.read_all_patches([batch_id]))
        others = self._reference_set.read_all_patches(other_ids)
        sample = [patches for _, patches in itertools.islice(others, _SAMPLE_SEGMENT_COUNT)]
        if not own or not sample:
            return None
        patches, normal_patches = np.concatenate([rows for _, rows in own]), np.concatenate(sample)
        stored = np.concatenate([segment.coverage["distance"] for segment, _ in own])
        try:
            return create_neighborhood(self._search_bank, patches, stored, normal_patches)
        except NotFoundError:  # The station's other patches stand in for the empty bank.
            indexes = [ExactIndex.build(normal_patches)]
            return create_neighborhood(
                lambda rows, ids: search_indexes(indexes, rows, excluded_row_ids=ids),
                patches,
                stored,
                normal_patches,
            )

    def mark_copies(self, batch_id: int) -> None:
        reference_set, outbox = self._reference_set, self._outbox
        other_ids = {*reference_set.list_batch_ids()} - {
            *reference_set.list_quarantined_batch_ids()
        }
        if (neighborhood := self._create_neighborhood(batch_id, other_ids)) is None:
            return
        sent_batch_ids: dict[int, int] = {}  # of the copies that were sent, by fingerprint
        for segment, patches in reference_set.read_all_patches(other_ids):
            is_copy, states = neighborhood.find_members(patches, False), segment.coverage["state"]
            keys = compute_fingerprints(patches[is_copy & (states == PatchState.SENT)]).tolist()
            sent_batch_ids |= dict.fromkeys(keys, segment.batch_id)
            if len(indices := np.flatnonzero(is_copy & (states == PatchState.WITHHELD))):
                reference_set.set_state(segment.array_id, indices, PatchState.QUARANTINED)
        for entry in outbox.list_entries():
            if (vectors := outbox.read_all_vectors(entry)) is not None:
                origins = outbox.read_origins(entry)
                is_copy = neighborhood.find_members(vectors, False) & (origins != batch_id)
                if entry.is_unsent():
                    outbox.quarantine_rows(entry, is_copy)
                    continue
                batch_ids = set(origins[is_copy & (origins > 0)].tolist())
            else:
                fingerprints = outbox.read_fingerprints(entry) if sent_batch_ids else None
                keys = [] if fingerprints is None else fingerprints.tolist()
                batch_ids = {sent_batch_ids[key] for key in keys if key in sent_batch_ids}
            if batch_ids:
                entry.copy_batch_ids = sorted(batch_ids.union(entry.copy_batch_ids))
                outbox.write_entry(entry)
