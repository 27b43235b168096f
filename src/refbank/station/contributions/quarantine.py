"""Keeps retracted and rejected rows, and other images of them, out of every later upload."""

from __future__ import annotations

from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

from refbank.errors import NotFoundError
from refbank.failpoints import trigger_failpoint
from refbank.protocol.ledger import ContributionRecord
from refbank.search import ExactIndex, search_indexes
from refbank.station.contributions.outbox import (
    Fingerprints,
    Outbox,
    OutboxEntry,
    compute_fingerprints,
)
from refbank.station.contributions.reference_set import PatchState, ReferenceSet
from refbank.station.part_type_client import REQUEST_PATCH_COUNT, PartTypeClient
from refbank.vectors import Distances, Vectors

# A patch within this share of a row's novelty is nearer to that row than to any other bank row.
# Unlike the filter threshold, this also works before the bank is full.
# journal/station-retractions.md has the error rates of other shares.
COPY_RADIUS_SHARE = 0.5


def measure_novelties(
    bank: PartTypeClient, vectors: Vectors, record: ContributionRecord | None
) -> Distances:
    """Return each row's distance to the bank without that row."""
    novelties, first_id = np.zeros(len(vectors)), record.first_vector_id if record else None
    try:
        for start in range(0, len(vectors), REQUEST_PATCH_COUNT):
            indices = np.arange(start, min(start + REQUEST_PATCH_COUNT, len(vectors)))
            excluded_ids = None if first_id is None else first_id + indices
            novelties[indices] = bank.score_background_patches(
                vectors[indices], None, excluded_ids
            ).distances
    except NotFoundError:  # The other rows stand in for the empty bank.
        indexes, own_ids = [ExactIndex.build(vectors)], np.arange(len(vectors))
        return search_indexes(indexes, vectors, excluded_row_ids=own_ids)[0]
    return novelties


class Neighborhood:
    """The patches that resemble some retracted or rejected rows."""

    def __init__(
        self,
        vectors: Vectors,
        novelties: Distances,
        cover_radius: float,
        shares: Distances | float = COPY_RADIUS_SHARE,
    ) -> None:
        radii = shares * np.where(np.isfinite(novelties), novelties, 0.0)
        # The nearest row's small radius must not hide a larger one, so each octave has an index.
        octaves = np.where(radii > 0, np.frexp(radii)[1], -np.inf)
        masks = (octaves == octave for octave in np.unique(octaves))
        self._groups = [(ExactIndex.build(vectors[mask]), radii[mask]) for mask in masks]
        self._cover_radius = cover_radius

    def find_members(
        self, patches: Vectors, is_withheld: NDArray[np.bool_] | bool
    ) -> NDArray[np.bool_]:
        """Return a mask of the copies of the rows, and of the withheld patches that they cover.

        Only copies count among the patches that were uploaded: the rows include normal ones,
        which have neighbors in nearly every contribution.
        """
        is_member = np.zeros(len(patches), np.bool_)
        for index, radii in self._groups:
            distances, row_indices = index.search(patches)
            is_member |= distances <= radii[row_indices]
            is_member |= is_withheld & (distances <= self._cover_radius)
        return is_member


class Quarantine:
    """Every step is idempotent. The caller records that it is complete."""

    def __init__(self, reference_set: ReferenceSet, outbox: Outbox) -> None:
        self._reference_set, self._outbox = reference_set, outbox

    def read_stored_novelties(self, vectors: Vectors, batch_ids: Collection[int]) -> Distances:
        """Return the distances to the bank that `vectors` had when they were sent, or 0."""
        novelties, index = np.zeros(len(vectors)), ExactIndex.build(vectors)
        for segment, indices, patches in self._reference_set.read_sent_patches(batch_ids):
            distances, row_indices = index.search(patches)
            stored = segment.coverage["distance"][indices]
            is_known = (distances == 0) & np.isfinite(stored)
            novelties[row_indices[is_known]] = stored[is_known]
        return novelties

    def quarantine_entry_rows(self, entry: OutboxEntry, is_selected: NDArray[np.bool_]) -> None:
        if is_selected.any():
            batch_ids = self._outbox.read_batch_ids(entry)[is_selected]
            self._reference_set.mark_incomplete(batch_ids.tolist())
            self._outbox.quarantine_rows(entry, is_selected)

    def quarantine_rows(self, fingerprints: Fingerprints, batch_ids: set[int]) -> None:
        """Keep the sent patches of `batch_ids` with `fingerprints` out of every resend."""
        outbox, reference_set = self._outbox, self._reference_set
        for entry in (e for e in outbox.list_entries() if not batch_ids.isdisjoint(e.batch_ids)):
            if (vectors := outbox.read_all_vectors(entry)) is not None:
                is_selected = np.isin(compute_fingerprints(vectors), fingerprints)
                self.quarantine_entry_rows(entry, is_selected)
        for segment, indices, patches in reference_set.read_sent_patches(batch_ids):
            is_selected = np.isin(compute_fingerprints(patches), fingerprints)
            reference_set.quarantine_patches(segment, indices[is_selected])
        reference_set.mark_incomplete(batch_ids)

    def quarantine_neighbors(self, neighborhood: Neighborhood) -> None:
        """Another image of the same defect may be in any batch, or already in the outbox."""
        for entry in self._outbox.list_entries():
            if (vectors := self._outbox.read_all_vectors(entry)) is not None:
                is_member = neighborhood.find_members(vectors, entry.has_new_rows())
                self.quarantine_entry_rows(entry, is_member)
                if is_member.any():
                    entry.has_quarantined_rows = True
                    self._outbox.write_entry(entry)
        reference_set = self._reference_set
        for segment in reference_set.read_segments(reference_set.list_array_ids()):
            states = segment.coverage["state"]
            indices = np.flatnonzero(states != PatchState.QUARANTINED)
            patches = (
                reference_set.read_patches(segment.array_id, indices) if len(indices) else None
            )
            if patches is not None:
                is_member = neighborhood.find_members(
                    patches, states[indices] == PatchState.WITHHELD
                )
                reference_set.quarantine_patches(segment, indices[is_member])
        trigger_failpoint("station-during-quarantine")
