"""Reads any committed version from permanent blobs alone."""

from __future__ import annotations

import numpy as np

from refbank.banks.row_changes import read_row_changes, replay_row_changes
from refbank.banks.store import PartTypeStore
from refbank.banks.vector_reader import VectorReader
from refbank.errors import NotFoundError
from refbank.protocol.manifests import Manifest
from refbank.search import ExactIndex
from refbank.vectors import VectorIds, Vectors

_RECORDS_PER_BATCH = 256


def read_row_ids(store: PartTypeStore, manifest: Manifest) -> VectorIds:
    """Return the ascending vector IDs of the version's rows, checked against `rows_digest`."""
    return replay_row_changes(store.blobs, manifest)


def read_vectors(store: PartTypeStore, vector_ids: VectorIds) -> Vectors:
    """Return the vectors of `vector_ids`, which the store's history must list."""
    head = store.history.get_head()
    if head is None:
        raise NotFoundError("the part type has an empty bank: no version yet")
    dimension = store.read_manifest(head[1]).dimension
    return VectorReader(store.blobs, store.history.get_table(), dimension).read_vectors(vector_ids)


def read_removed_ids(store: PartTypeStore, after_version: int, version: int) -> VectorIds:
    """Return the ascending IDs that any version in (`after_version`, `version`] removed."""
    versions = store.history.list_versions(after_version, version)
    batches = [np.empty(0, np.int64)]
    for start in range(0, len(versions), _RECORDS_PER_BATCH):
        removed = [
            read_row_changes(store.blobs, item.row_changes)["removed"].copy()
            for item in versions[start : start + _RECORDS_PER_BATCH]
        ]
        batches.append(np.concatenate(removed))
    ids = np.sort(np.concatenate(batches))
    distinct_ids: VectorIds = ids[np.diff(ids, prepend=-1) > 0]
    return distinct_ids


def rebuild_index(store: PartTypeStore, manifest: Manifest, thread_count: int) -> ExactIndex:
    """Return one index over all rows of a committed version."""
    store.extend_history(manifest)
    row_ids = read_row_ids(store, manifest)
    vectors = read_vectors(store, row_ids)
    return ExactIndex.build(vectors, row_ids=row_ids, thread_count=thread_count)
