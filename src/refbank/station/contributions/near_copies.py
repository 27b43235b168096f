"""Finds other images of a withdrawn part. Unsent ones are quarantined, and sent ones reported.

journal/withdrawals.md has the error rates.
"""

from __future__ import annotations

import itertools
from collections.abc import Callable, Collection

import numpy as np

from refbank.errors import NotFoundError
from refbank.search import ExactIndex, search_indexes
from refbank.station.contributions.outbox import Outbox, OutboxEntry, compute_fingerprints
from refbank.station.contributions.quarantine import COPY_RADIUS_SHARE, Neighborhood, Quarantine
from refbank.station.contributions.reference_set import PatchState, ReferenceSet
from refbank.station.part_type_client import REQUEST_PATCH_COUNT, PartTypeClient
from refbank.vectors import Distances, VectorIds, Vectors

_SAMPLE_SEGMENT_COUNT = 16
_TYPICAL_PATCH_COUNT = 256
# A patch this many times as isolated as a typical one may have two copies among its nearest rows.
_ISOLATION_FACTOR = 2.0
# Few normal patches are near a patch that is this many times as novel, so its radius is wider.
_ANOMALY_FACTOR, _ANOMALY_RADIUS_SHARE = 1.25, 0.75
# A part that was novel as a whole is a variant once this many similar batches have been sent.
_VARIANT_BATCH_COUNT = 3
_VARIANT_SEGMENT_COUNT = 64  # that are compared with the part, at most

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


class _Novelties:
    """A patch's novelty is its distance to the bank without the patch and its copies."""

    def __init__(self, search: Search, patches: Vectors, normal_patches: Vectors) -> None:
        nearest, third = _measure_neighbors(search, patches)
        stride = max(1, len(normal_patches) // _TYPICAL_PATCH_COUNT)
        self.typical = float(np.median(_measure_neighbors(search, normal_patches[::stride])[1]))
        self._patches = patches
        self._current = np.where(third > _ISOLATION_FACTOR * self.typical, third, nearest)

    def create_neighborhood(self, stored_distances: Distances) -> Neighborhood:
        """In the bank, the rows of a defect hide each other. `stored_distances` predate that."""
        novelties = np.maximum(self._current, stored_distances)
        is_anomalous = novelties > _ANOMALY_FACTOR * self.typical
        shares = np.where(is_anomalous, _ANOMALY_RADIUS_SHARE, COPY_RADIUS_SHARE)
        return Neighborhood(self._patches, novelties, 0.0, shares)


class NearCopies:
    """Every step is idempotent. The caller records that it is complete."""

    def __init__(self, reference_set: ReferenceSet, outbox: Outbox, bank: PartTypeClient) -> None:
        self._reference_set, self._outbox, self._bank = reference_set, outbox, bank

    def _search_bank(self, patches: Vectors, ids: VectorIds | None) -> tuple[Distances, VectorIds]:
        result = self._bank.score_background_patches(patches, None, ids)
        return result.distances.astype(np.float64), result.vector_ids

    def _measure_novelties(self, patches: Vectors, other_ids: Collection[int]) -> _Novelties:
        others = self._reference_set.read_all_patches(other_ids)
        sample = [rows for _, rows in itertools.islice(others, _SAMPLE_SEGMENT_COUNT)]
        normal_patches = np.concatenate(sample or [patches])
        try:
            return _Novelties(self._search_bank, patches, normal_patches)
        except NotFoundError:  # The station's other patches stand in for the empty bank.
            indexes = [ExactIndex.build(normal_patches)]
            return _Novelties(
                lambda rows, ids: search_indexes(indexes, rows, excluded_row_ids=ids),
                patches,
                normal_patches,
            )

    def _measure_variant_distances(
        self, patches: Vectors, neighborhood: Neighborhood, other_ids: Collection[int]
    ) -> Distances:
        """Return the radius around each patch with sent rows of _VARIANT_BATCH_COUNT batches."""
        entries = (e for e in self._outbox.list_entries() if e.receipt and not e.is_retracted)
        sent_ids = {i for entry in entries for i in entry.batch_ids}.intersection(other_ids)
        similar_segments = (
            (segment.batch_id, rows)
            for segment, _, rows in self._reference_set.read_sent_patches(sent_ids)
            if neighborhood.find_members(rows, False).any()
        )
        distances: dict[int, Distances] = {}
        for batch_id, rows in itertools.islice(similar_segments, _VARIANT_SEGMENT_COUNT):
            nearest = ExactIndex.build(rows).search(patches)[0]
            distances[batch_id] = np.minimum(nearest, distances.get(batch_id, np.inf))
        if len(distances) < _VARIANT_BATCH_COUNT:
            return np.full(len(patches), np.inf)
        radii: Distances = np.sort(list(distances.values()), axis=0)[_VARIANT_BATCH_COUNT - 1]
        return radii

    def _create_neighborhoods(
        self, patches: Vectors, stored_distances: Distances, other_ids: Collection[int]
    ) -> tuple[Neighborhood, Neighborhood]:
        """Return those of the sent copies and of the unsent ones.

        If the whole part was novel, its stored distances span every later part of that variant.
        Where several of those are in the bank, a quarantine would only discard good patches.
        """
        novelties = self._measure_novelties(patches, other_ids)
        stored = np.where(np.isfinite(stored_distances), stored_distances, 0.0)
        neighborhood = novelties.create_neighborhood(stored)
        if np.median(stored) <= _ANOMALY_FACTOR * novelties.typical:
            return neighborhood, neighborhood
        radii = self._measure_variant_distances(patches, neighborhood, other_ids)
        limited = np.minimum(stored, np.maximum(radii, novelties.typical))
        return neighborhood, novelties.create_neighborhood(limited)

    def mark_copies(
        self, withdrawn_patches: Vectors, stored_distances: Distances, last_batch_id: int
    ) -> None:
        """Search the batches up to `last_batch_id`. A later approval is a new decision."""
        reference_set, outbox = self._reference_set, self._outbox
        quarantined_ids = reference_set.list_quarantined_batch_ids()
        other_ids = {*reference_set.list_batch_ids()} - {*quarantined_ids}
        sent, unsent = self._create_neighborhoods(withdrawn_patches, stored_distances, other_ids)
        earlier_ids = {batch_id for batch_id in other_ids if batch_id <= last_batch_id}
        sent_batch_ids: dict[int, int] = {}  # of the copies that were sent, by fingerprint
        for segment, patches in reference_set.read_all_patches(earlier_ids):
            is_copy, states = sent.find_members(patches, False), segment.coverage["state"]
            keys = compute_fingerprints(patches[is_copy & (states == PatchState.SENT)]).tolist()
            sent_batch_ids |= dict.fromkeys(keys, segment.batch_id)
            if len(indices := np.flatnonzero(is_copy & (states == PatchState.WITHHELD))):
                is_copy = unsent.find_members(patches[indices], False)
                reference_set.quarantine_patches(segment, indices[is_copy])
        for entry in outbox.list_entries():
            if (vectors := outbox.read_all_vectors(entry)) is not None:
                origins = outbox.read_origins(entry)
                is_copy = (unsent if entry.has_new_rows() else sent).find_members(vectors, False)
                is_copy &= (origins > 0) & (origins <= last_batch_id)
                is_copy &= ~np.isin(origins, quarantined_ids)
                self._report_copies(entry, set(origins[is_copy].tolist()))
                if entry.has_new_rows():
                    Quarantine(reference_set, outbox).quarantine_entry_rows(entry, is_copy)
            elif sent_batch_ids and (fingerprints := outbox.read_fingerprints(entry)) is not None:
                batch_ids = {sent_batch_ids.get(key, 0) for key in fingerprints.tolist()}
                self._report_copies(entry, batch_ids.intersection(entry.batch_ids))

    def _report_copies(self, entry: OutboxEntry, batch_ids: set[int]) -> None:
        """An unsent entry becomes suspect if the cluster turns out to have it."""
        if batch_ids:
            entry.copy_batch_ids = sorted(batch_ids.union(entry.copy_batch_ids))
            self._outbox.write_entry(entry)
