"""Sends again what a restore has lost after the outbox deleted its vectors."""

from __future__ import annotations

import numpy as np

from refbank.station.contributions.outbox import (
    Outbox,
    OutboxEntry,
    compute_fingerprints,
    find_fingerprints,
)
from refbank.station.contributions.reference_set import PatchState, ReferenceSet
from refbank.station.contributions.row_origins import read_row_origins
from refbank.station.database import Database


def _recheck_patches(reference_set: ReferenceSet, batch_ids: set[int]) -> None:
    batch_ids -= {*reference_set.list_quarantined_batch_ids()}
    for segment, indices, _ in reference_set.read_sent_patches(batch_ids):
        segment.coverage["state"][indices] = PatchState.WITHHELD
        reference_set.uncover_patches(segment, indices)


def rebuild_entry(database: Database, reference_set: ReferenceSet, entry: OutboxEntry) -> None:
    """Refill `entry` from the stored patches, and record the batches whose rows are missing.

    If all of them are stored, it gets its original rows in their order. It then keeps its
    contribution ID, so it is not screened again, and a retraction can be repeated by that ID.
    """
    outbox, mark_batches = Outbox(database), reference_set.mark_incomplete
    if entry.was_acknowledged:  # The status lists these.
        mark_batches = reference_set.evicted_covers.mark_uncovered
    with database.open_transaction():
        fingerprints, origins = read_row_origins(reference_set, outbox, entry)
        outbox.delete_vectors(entry)
        mark_batches({*entry.batch_ids} - {*reference_set.list_batch_ids()})
        if len(fingerprints) == 0:  # The recheck decides which of these patches are uncovered.
            _recheck_patches(reference_set, {*entry.batch_ids})
            return
        dimension = database.read_properties().dimension or 1
        vectors = np.zeros((len(fingerprints), dimension), np.float32)
        batch_ids, is_stored = origins["batch_id"], np.zeros(len(fingerprints), np.bool_)
        for segment, _, patches in reference_set.read_sent_patches(entry.batch_ids):
            indices = find_fingerprints(fingerprints, compute_fingerprints(patches))
            is_found = (indices >= 0) & (batch_ids == segment.batch_id)
            vectors[is_found] = patches[indices[is_found]]
            is_stored |= is_found
        mark_batches(set(batch_ids[~is_stored].tolist()))
        if is_stored.any():
            outbox.write_vectors(entry, vectors[is_stored], batch_ids[is_stored])
