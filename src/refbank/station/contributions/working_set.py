"""Chooses the segments that one sync scores and summarizes, so that a backlog does not slow it.

A segment is due if it has a patch that `Segment.find_due` selects.
journal/station-backlog.md has the measurements behind the constants.
"""

from __future__ import annotations

import itertools
import math
from dataclasses import dataclass

from refbank.station.contributions.reference_set import UNSCORED_VERSION, ReferenceSet

# A sync takes as many due patches of earlier syncs as the largest of these limits.
_NEW_PATCH_SHARE = 0.3  # of its new patches
_DUE_PATCH_SHARE = 1 / 24  # of all due ones, so that each has its turn within about a day
MIN_PATCH_COUNT = 16_384
# With few new patches, waiting ones make up this many candidates for each vector of the budget.
_CANDIDATES_PER_VECTOR = 3
MAX_UNDIVIDED_COUNT = 2**17  # candidates
GROUP_VECTOR_COUNT = 16_384  # selected from each group; a station with small parts selects as many
_MIN_GROUP_BATCH_COUNT = 8


@dataclass(frozen=True)
class WorkingSet:
    array_ids: list[int]
    # The largest residual radius of the segments that are left to later syncs; None if none is.
    deferred_radius: float | None = None
    # False while waiting patches fill the budget, which leaves none for redundant patches.
    measures_risks: bool = True
    has_valid_radii: bool = False  # The segments' stored residual radii are known to be bounds.


@dataclass(frozen=True, order=True)
class _DueSegment:
    """The most urgent is the smallest."""

    priority: float  # minus the residual radius if patches wait for the budget; otherwise 0
    scored_version: int
    array_id: int
    due_count: int
    residual_radius: float


def choose_working_set(
    reference_set: ReferenceSet, array_ids: list[int], threshold: float, available_count: int
) -> WorkingSet:
    """Defer the least urgent due segments of `array_ids`. The budget has `available_count` left.

    A deferred segment keeps the residual radius of its last summary, which stays a bound because
    an evicted row is still an acknowledged vector. A segment that is new, or has lost a cover to a
    removal or a restore, is never deferred. Without new patches, only waiting ones are.
    """
    summaries, new_count, due_segments = reference_set.read_summaries(), 0, []
    measures_risks = sum(count for count, _ in summaries.values()) < available_count
    for segment in reference_set.read_segments(array_ids):
        due_count = len(segment.find_due(threshold, measures_risks))
        version = segment.scored_version
        if (summary := summaries.get(segment.array_id)) is None:
            new_count += due_count
        elif due_count and version != UNSCORED_VERSION:
            waiting_count, radius = summary
            priority = -radius if waiting_count else 0.0
            due_segments.append(_DueSegment(priority, version, segment.array_id, due_count, radius))
    total_count = sum(item.due_count for item in due_segments)
    limit = max(_NEW_PATCH_SHARE * new_count, _DUE_PATCH_SHARE * total_count, MIN_PATCH_COUNT)
    waiting_limit = max(limit, _CANDIDATES_PER_VECTOR * available_count - new_count)
    covered_limit = limit if new_count else math.inf
    taken_count, deferred_radii = 0, dict[int, float]()
    for item in sorted(due_segments):
        if taken_count < (waiting_limit if item.priority else covered_limit):
            taken_count += item.due_count
        else:
            deferred_radii[item.array_id] = item.residual_radius
    return WorkingSet(
        [array_id for array_id in array_ids if array_id not in deferred_radii],
        max(deferred_radii.values(), default=None),
        measures_risks,
        has_valid_radii=True,
    )


def split_batches(
    reference_set: ReferenceSet, array_ids: list[int], threshold: float, available_count: int
) -> list[list[int]]:
    """Return groups of whole batches, to be summarized one at a time. Usually there is one.

    The cost of a selection grows with the product of its candidates and its size. One that ends at
    its budget gains little from the points of other parts, so a large one is divided.
    """
    batches, uncovered_count = dict[int, list[int]](), 0
    for segment in reference_set.read_segments(array_ids):
        batches.setdefault(segment.batch_id, []).append(segment.array_id)
        uncovered_count += len(segment.find_withheld(threshold))
    if uncovered_count <= max(MAX_UNDIVIDED_COUNT, 2 * available_count):
        return [array_ids]
    count = min(round(available_count / GROUP_VECTOR_COUNT), len(batches) // _MIN_GROUP_BATCH_COUNT)
    items = list(batches.values())
    return [sorted(itertools.chain(*items[i::count])) for i in range(count)] or [array_ids]
