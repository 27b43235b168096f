"""The rows that a later version has and an earlier one lacks, read from permanent blobs."""

from __future__ import annotations

import numpy as np

from refbank.banks.row_changes import read_row_changes
from refbank.banks.store import PartTypeStore
from refbank.banks.vector_reader import VectorReader
from refbank.search import ExactIndex, search_indexes
from refbank.server.archive.archive import Archive
from refbank.vectors import Distances, VectorIds, Vectors

_BATCH_BYTES = 64 * 2**20


def read_added_ids(store: PartTypeStore, after_version: int, version: int) -> VectorIds:
    """Return the ascending IDs of the rows of `version` that `after_version` lacks."""
    added, removed = [np.empty(0, np.int64)], [np.empty(0, np.int64)]
    for item in store.history.list_versions(after_version, version):
        changes = read_row_changes(store.blobs, item.row_changes)
        added.append(changes["added"].copy())
        removed.append(changes["removed"].copy())
    # An ID's additions and removals alternate, so a new row has one addition more.
    ids, counts = np.unique(np.concatenate(added), return_counts=True)
    removed_ids = np.sort(np.concatenate(removed))
    removal_counts = removed_ids.searchsorted(ids, "right") - removed_ids.searchsorted(ids)
    added_ids: VectorIds = ids[counts > removal_counts]
    return added_ids


async def search_rows(
    archive: Archive, row_ids: VectorIds, patches: Vectors, upper_bounds: Distances
) -> tuple[Distances, VectorIds]:
    """Return each patch's distance to the nearest of `row_ids`, and that row.

    A patch that no row brings below its upper bound gets that bound, and -1.
    """
    store, dimension = archive.store, archive.part_type.dimension
    distances, nearest_ids = upper_bounds.astype(np.float64), np.full(len(patches), -1)

    def search_batch(ids: VectorIds) -> None:
        rows = VectorReader(store.blobs, store.history.get_table(), dimension).read_vectors(ids)
        index = ExactIndex.build(rows, row_ids=ids, expected_query_count=len(patches))
        found, found_ids = search_indexes([index], patches, upper_bounds=distances)
        found = found.astype(np.float32)  # as in a verdict
        is_nearer = found < distances
        distances[is_nearer], nearest_ids[is_nearer] = found[is_nearer], found_ids[is_nearer]

    batch_size = max(_BATCH_BYTES // (4 * dimension), 1)
    for start in range(0, len(row_ids) if len(patches) else 0, batch_size):
        await archive.fetcher.read_locally(search_batch, row_ids[start : start + batch_size])
    return distances, nearest_ids
