"""Relates the rows of an outbox entry to their approvals and to the stored patches."""

from __future__ import annotations

import logging
import time
from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from refbank.protocol.origins import (
    MAX_ORIGINAL_COUNT,
    MAX_ORIGINS_BYTES,
    Approval,
    ApprovalRows,
    Original,
    Origins,
)
from refbank.station.contributions.outbox import (
    Fingerprints,
    Outbox,
    OutboxEntry,
    compute_fingerprints,
    find_fingerprints,
)
from refbank.station.contributions.reference_set import (
    UNKNOWN_PATCH_INDEX,
    PatchOrigins,
    ReferenceSet,
    create_patch_origins,
)
from refbank.system.priority import iterate_between_live_parts

_APPROVAL_OVERHEAD_BYTES = 64  # of its ApprovalRows
_ROW_BYTES = 32  # for its indices, also in the originals of a resend

logger = logging.getLogger(__name__)


def compute_max_row_count(approvals: Sequence[Approval]) -> int:
    """Return how many rows of these batches one upload can describe, whichever are selected."""
    sizes = np.sort([len(msgspec.json.encode(item)) for item in approvals])[::-1]
    totals = np.cumsum(sizes + _APPROVAL_OVERHEAD_BYTES + _ROW_BYTES)
    if (count := int(totals.searchsorted(MAX_ORIGINS_BYTES))) < len(totals):
        return count
    return count + (MAX_ORIGINS_BYTES - int(totals[-1:].sum())) // _ROW_BYTES


def _fit_origins(origins: Origins) -> Origins:
    """Release 0.6.0 has queued larger uploads. A withdrawal needs only each batch's identity."""
    for name in ("image_url", "operator", "part_id"):
        if len(msgspec.json.encode(origins)) <= MAX_ORIGINS_BYTES:
            break
        logger.warning("an upload of %d batches omits their %s", len(origins.approvals), name)
        approvals = (
            replace(a, approval=replace(a.approval, **{name: None})) for a in origins.approvals
        )
        origins = replace(origins, approvals=tuple(approvals))
    return origins


def read_row_origins(
    reference_set: ReferenceSet, outbox: Outbox, entry: OutboxEntry
) -> tuple[Fingerprints, PatchOrigins]:
    """Return one item for each known row of `entry`, in order. An unknown batch ID is 0.

    Releases up to 0.4.0 stored no origins with an entry, so they are found in the stored patches.
    """
    fingerprints = outbox.read_fingerprints(entry)
    if fingerprints is not None and (origins := outbox.read_patch_origins(entry)) is not None:
        return fingerprints, origins
    if (vectors := outbox.read_all_vectors(entry)) is not None:
        fingerprints, batch_ids = compute_fingerprints(vectors), outbox.read_batch_ids(entry)
    else:
        fingerprints = np.empty(0, np.uint64) if fingerprints is None else fingerprints
        batch_ids = np.zeros(len(fingerprints), np.int64)
    origins = create_patch_origins(batch_ids, np.full(len(batch_ids), UNKNOWN_PATCH_INDEX))
    if len(origins) == 0:
        return fingerprints, origins
    for segment, patches in reference_set.read_all_patches(entry.batch_ids):
        indices = find_fingerprints(fingerprints, compute_fingerprints(patches))
        is_found = (indices >= 0) & np.isin(origins["batch_id"], [0, segment.batch_id])
        origins[is_found] = reference_set.find_origins(
            segment.batch_id, segment.array_id, indices[is_found]
        )
    outbox.write_row_origins(entry, fingerprints, origins)
    return fingerprints, origins


def _list_originals(outbox: Outbox, entry: OutboxEntry) -> list[Original]:
    """Return the uploads with rows of `entry` that a lost ledger may have had, oldest first."""
    if not (entry.was_acknowledged or entry.was_held):
        return []
    digests, own = {*entry.superset_digests, entry.digest}, outbox.read_fingerprints(entry)
    originals = []
    for item in (item for item in outbox.list_entries() if item.digest in digests):
        fingerprints, indices = outbox.read_fingerprints(item), []
        if item.digest != entry.digest and own is not None and fingerprints is not None:
            indices = find_fingerprints(own, fingerprints).tolist()
        originals.append(
            Original(
                digest=item.digest,
                row_indices=tuple(index if index >= 0 else None for index in indices),
                receipt_signature=item.receipt_signature,
                acknowledged_at=item.acknowledged_at,
            )
        )
    return originals[:MAX_ORIGINAL_COUNT]


def create_origins(reference_set: ReferenceSet, outbox: Outbox, entry: OutboxEntry) -> Origins:
    """Describe all rows of `entry` for its upload."""
    rows: dict[int, dict[int, int | None]] = {}
    origins = read_row_origins(reference_set, outbox, entry)[1].tolist()
    for row_index, (batch_id, index) in enumerate(iterate_between_live_parts(origins)):
        rows.setdefault(batch_id, {})[row_index] = None if index == UNKNOWN_PATCH_INDEX else index
    approvals = tuple(
        ApprovalRows(
            approval=reference_set.read_approval(batch_id),
            row_indices=tuple(indices_by_row),
            patch_indices=tuple(indices_by_row.values()),
        )
        for batch_id, indices_by_row in sorted(rows.items())
    )
    originals = tuple(_list_originals(outbox, entry))
    return _fit_origins(Origins(approvals=approvals, sent_at=time.time(), originals=originals))
