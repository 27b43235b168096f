"""The permanent record of which vector IDs each version added to the bank and removed from it.

A record also lists all rows once replaying the records since the last such snapshot would cost
more than reading one. So any version's rows cost a bounded multiple of its row count to read.
"""

from __future__ import annotations

import numpy as np
from blake3 import blake3

from refbank.banks.segments import Arrays, read_segment, write_segment
from refbank.banks.store import iterate_chain
from refbank.errors import InvalidInputError
from refbank.protocol.manifests import Manifest
from refbank.storage.blobs import BlobStore
from refbank.vectors import VectorIds

ROW_CHANGES_KIND = "row-changes"
_RECORD_COST = 512  # reading a record takes about as long as replaying this many IDs


def compute_rows_digest(row_ids: VectorIds) -> str:
    return blake3(row_ids.astype("<i8").tobytes()).hexdigest()


def subtract_ids(ids: VectorIds, excluded_ids: VectorIds) -> VectorIds:
    """Return the `ids` that are not in the ascending `excluded_ids`, in their order."""
    if len(excluded_ids) == 0:
        return ids
    positions = np.searchsorted(excluded_ids[:-1], ids)
    remaining: VectorIds = ids[excluded_ids[positions] != ids]
    return remaining


def read_row_changes(blobs: BlobStore, digest: str) -> Arrays:
    """Return ascending `added` and `removed`, `replay_cost` and, in a snapshot, `rows`."""
    return read_segment(blobs, digest, ROW_CHANGES_KIND)


def write_row_changes(
    blobs: BlobStore,
    parent: Manifest | None,
    row_ids: VectorIds,
    added: VectorIds,
    removed: VectorIds,
) -> str:
    cost = len(added) + len(removed) + _RECORD_COST
    if parent is not None:
        cost += int(read_row_changes(blobs, parent.row_changes)["replay_cost"])
    snapshot = {"rows": row_ids} if cost > 2 * len(row_ids) + 16 * _RECORD_COST else {}
    replay_cost = np.array(0 if snapshot else cost)
    return write_segment(
        blobs, ROW_CHANGES_KIND, added=added, removed=removed, replay_cost=replay_cost, **snapshot
    )


def replay_row_changes(blobs: BlobStore, manifest: Manifest) -> VectorIds:
    """Return the ascending vector IDs of the rows of a version or a draft."""
    parts = []
    for ancestor in iterate_chain(blobs, manifest):
        changes = read_row_changes(blobs, ancestor.row_changes)
        if "rows" in changes:
            parts.append(changes["rows"])
            break
        parts += [changes["added"], changes["removed"]]
    # Additions and removals of one ID alternate, so a row is an ID with an odd count.
    ids, counts = np.unique(np.concatenate(parts), return_counts=True)
    row_ids: VectorIds = ids[counts % 2 == 1]
    if compute_rows_digest(row_ids) != manifest.rows_digest:
        raise InvalidInputError(
            f"the row changes up to version={manifest.version} do not give "
            f"rows_digest={manifest.rows_digest}"
        )
    return row_ids
