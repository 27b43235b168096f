"""Redundant patches: covered ones that are sent because evictions would leave them uncovered.

The merge keeps every sent vector covered. A withheld patch whose row is evicted stays uncovered
until its station syncs again. journal/station-filter.md has the measurements behind the constants,
whose distances are multiples of the filter threshold.
"""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from refbank.station.contributions.reference_set import (
    PatchOrigins,
    PatchState,
    ReferenceSet,
    Segment,
)
from refbank.vectors import Vectors

REDUNDANT_PER_REQUIRED_PATCH = 2.5
# A patch once found beyond this distance is sent in that sync or never, so that a defect
# which was approved by mistake stays in one contribution.
NOVEL_DISTANCE = 1.5
_MAX_RISK = 1.25
_MIN_ASSUMED_SHARE = 0.1
_DOUBLE_EVICTION_WEIGHT = 0.02
_MIN_DISTANCE = 0.2  # The evicted row stays covered, so a patch this near it almost does too.
_RISK_PER_DISTANCE = 0.6  # 1 in the worst case, when the patch and the two rows are collinear
_SAFE_GAP = 1.1  # Only closest pairs lose a row, so the next version keeps one this isolated.
_RISK_DTYPE = np.dtype(
    [("risk", np.float32), ("row_index", np.int32), ("array_id", np.int64), ("batch_id", np.int64)]
)


def choose_distance_floor(threshold: float, uncovered_share: float) -> float:
    """Return the distance below which a second or third row need not be the nearest one.

    `uncovered_share` is that of some patches, whereas the sync's own decides what is a risk.
    """
    return max(_MAX_RISK - max(uncovered_share, _MIN_ASSUMED_SHARE), 0.0) * threshold


def compute_fallback_distances(
    second_distances: NDArray[np.floating[Any]],
    third_distances: NDArray[np.floating[Any]],
    threshold: float,
) -> NDArray[np.floating[Any]]:
    """Return the distances to the rows that would cover each patch after evictions.

    A version evicts both nearest rows far less often than one, so a distant third row makes a
    smaller risk than a distant second row.
    """
    limit = _MAX_RISK * threshold
    excess = np.clip(third_distances - limit, 0, threshold)
    discounted = np.minimum(third_distances, limit) + _DOUBLE_EVICTION_WEIGHT * excess
    distances: NDArray[np.floating[Any]] = np.maximum(second_distances, discounted)
    return distances


def _list_risks(segment: Segment, threshold: float, min_risk: float) -> NDArray[np.void]:
    """Return the patches whose distance after an eviction is above `min_risk`."""
    row_indices = segment.find_withheld(_MIN_DISTANCE * threshold)
    coverage = segment.coverage[row_indices]
    distances, fallback_distances = coverage["distance"], coverage["fallback_distance"]
    risks = np.minimum(fallback_distances, threshold + _RISK_PER_DISTANCE * distances)
    is_at_risk = (risks > min_risk) & (distances <= threshold) & ~coverage["is_novel"]
    is_at_risk &= fallback_distances < distances + _SAFE_GAP * threshold
    items = np.empty(np.count_nonzero(is_at_risk), _RISK_DTYPE)
    items["risk"], items["row_index"] = risks[is_at_risk], row_indices[is_at_risk]
    items["array_id"], items["batch_id"] = segment.array_id, segment.batch_id
    return items


def take_redundant_patches(
    reference_set: ReferenceSet,
    segments: Iterable[Segment],
    threshold: float,
    uncovered_share: float,
    max_count: int,
) -> Iterator[tuple[Vectors, PatchOrigins]]:
    """Mark the `max_count` riskiest patches as sent, and yield them with their origins.

    The larger the `uncovered_share` of the new patches, the more rows the next version evicts, and
    the likelier it is that a patch loses both of its rows. The accepted risk falls accordingly.
    `segments` have ascending array IDs.
    """
    if max_count == 0:
        return
    min_risk = (_MAX_RISK - uncovered_share) * threshold
    risks = [_list_risks(segment, threshold, min_risk) for segment in segments]
    items = np.concatenate([np.empty(0, _RISK_DTYPE), *risks])
    items = items[np.sort(np.argsort(items["risk"], kind="stable")[-max_count:])]
    starts = np.unique(items["array_id"], return_index=True)[1]
    for group in np.split(items, starts)[1:]:
        array_id, batch_id = int(group["array_id"][0]), int(group["batch_id"][0])
        row_indices = group["row_index"].astype(np.intp)
        if (vectors := reference_set.read_patches(array_id, row_indices)) is not None:
            reference_set.set_state(array_id, row_indices, PatchState.SENT)
            yield vectors, reference_set.find_origins(batch_id, array_id, row_indices)
