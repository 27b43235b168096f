"""Relates the rows of an outbox entry to the stored patches."""

from __future__ import annotations

import time

import numpy as np
from numpy.typing import NDArray

from refbank.protocol.origins import ApprovalRows, Origins
from refbank.replication.threads import iterate_between_live_searches
from refbank.station.contributions.outbox import Outbox, OutboxEntry, compute_fingerprints
from refbank.station.contributions.reference_set import ReferenceSet
from refbank.vectors import Vectors, compute_vectors_digest


def create_origins(
    reference_set: ReferenceSet, vectors: Vectors, batch_ids: NDArray[np.int64]
) -> Origins:
    """`batch_ids` has one for each row. An evicted patch has no index."""
    patch_indices: dict[tuple[int, int], int] = {}  # by batch ID and fingerprint
    for segment, indices, patches in reference_set.read_sent_patches(set(batch_ids.tolist())):
        if (start := reference_set.find_first_patch_index(segment)) is not None:
            keys = ((segment.batch_id, key) for key in compute_fingerprints(patches).tolist())
            patch_indices.update(zip(keys, (start + indices).tolist(), strict=True))
    rows: dict[int, dict[int, int | None]] = {}
    row_keys = zip(batch_ids.tolist(), compute_fingerprints(vectors).tolist(), strict=True)
    for row_index, key in enumerate(iterate_between_live_searches(row_keys)):
        rows.setdefault(key[0], {})[row_index] = patch_indices.get(key)
    approvals = tuple(
        ApprovalRows(
            approval=reference_set.read_approval(batch_id),
            row_indices=tuple(indices_by_row),
            patch_indices=tuple(indices_by_row.values()),
        )
        for batch_id, indices_by_row in sorted(rows.items())
    )
    return Origins(approvals=approvals, sent_at=time.time())


def find_row_batch_ids(
    reference_set: ReferenceSet, outbox: Outbox, entry: OutboxEntry, dimension: int
) -> NDArray[np.int64]:
    """Return the batch ID of each row as it was uploaded. It is below 1 where it is unknown."""
    vectors = outbox.read_all_vectors(entry)
    if vectors is not None and compute_vectors_digest(vectors) == entry.digest:
        return outbox.read_origins(entry)
    batch_ids = np.zeros(entry.byte_count // (4 * dimension), np.int64)
    fingerprints = outbox.read_fingerprints(entry)
    if fingerprints is not None and len(fingerprints) == len(batch_ids):
        for segment, patches in reference_set.read_all_patches(entry.batch_ids):
            is_found = np.isin(fingerprints, compute_fingerprints(patches))
            batch_ids[is_found & (batch_ids == 0)] = segment.batch_id
    return batch_ids
