"""Sends again what a restore has lost after the outbox deleted its vectors."""

from __future__ import annotations

import numpy as np

from refbank.station.contributions.outbox import Outbox, OutboxEntry, compute_fingerprints
from refbank.station.contributions.reference_set import PatchState, ReferenceSet
from refbank.station.database import Database


def rebuild_entry(database: Database, reference_set: ReferenceSet, entry: OutboxEntry) -> None:
    """Refill `entry` from the stored patches.

    If all of them are stored, it gets its original rows in their order. It then keeps its
    contribution ID, so it is not screened again, and a retraction can be repeated by that ID.
    """
    outbox = Outbox(database)
    with database.open_transaction():
        if (fingerprints := outbox.read_fingerprints(entry)) is None:
            # Its rows are unknown, so the recheck decides which of these patches are uncovered.
            for segment, indices, _ in reference_set.read_sent_patches(entry.batch_ids):
                segment.coverage["state"][indices] = PatchState.WITHHELD
                segment.coverage["distance"][indices] = np.inf
                reference_set.write_coverage(segment)
            outbox.delete_vectors(entry)
            return
        dimension = database.read_properties().dimension or 1
        vectors = np.zeros((len(fingerprints), dimension), np.float32)
        origins = np.zeros(len(fingerprints), np.int64)  # 0 until the row is found
        for segment, _, patches in reference_set.read_sent_patches(entry.batch_ids):
            indices_by_key = {
                key: i for i, key in enumerate(compute_fingerprints(patches).tolist())
            }
            indices = np.array([indices_by_key.get(key, -1) for key in fingerprints.tolist()])
            vectors[indices >= 0] = patches[indices[indices >= 0]]
            origins[indices >= 0] = segment.batch_id
        outbox.delete_vectors(entry)
        if origins.any():
            outbox.write_vectors(entry, vectors[origins > 0], origins[origins > 0])
