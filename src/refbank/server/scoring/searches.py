"""A request for a search of loaded shards, and how several of them become one search."""

from __future__ import annotations

import math
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from refbank.errors import RefbankError, UnavailableError
from refbank.scoring.guarded_views import GuardedViews
from refbank.search import CPU_BACKEND, Cancellation, ExactIndex, concatenate_patches
from refbank.server.scoring.fair_queue import Job
from refbank.vectors import Distances, VectorIds, Vectors

Scores = tuple[Distances, VectorIds]


class CallAbandonedError(UnavailableError):
    def __str__(self) -> str:
        return "the search was stopped, because its caller cancelled it or its timeout passed"


@dataclass(eq=False, kw_only=True)
class SearchJob(Job):
    indexes: Sequence[ExactIndex]
    patches: Vectors
    upper_bounds: Distances | None = None
    excluded_ids: VectorIds | None = None
    views: GuardedViews | None = None  # if the search ignores removed rows
    top_count: int | None = None
    sufficient_distance: float = 0.0
    deadline: float = math.inf  # by `time.monotonic`
    # A worker calls it once, unless the job has been cancelled.
    deliver_outcome: Callable[[SearchJob, Scores | RefbankError], None]
    is_cancelled: bool = False
    receive_seconds: float = 0.0  # from the first bytes of its frame to the last
    created_at: float = field(default_factory=time.monotonic)
    started_at: float = field(init=False)
    finished_at: float = field(init=False)

    def __post_init__(self) -> None:
        self.patch_count = len(self.patches)
        is_full = self.top_count is None and self.sufficient_distance == 0 and self.views is None
        if is_full and self.upper_bounds is None and self.excluded_ids is None:
            self.merge_key = tuple(self.indexes)
        mode = self.top_count is None, self.sufficient_distance == 0, self.upper_bounds is None
        self.workload = self.workload, mode, self.patch_count.bit_length()


def search_jobs(jobs: Sequence[SearchJob], cancellation: Cancellation) -> list[Scores]:
    """Several `jobs` have one `merge_key`. No patch's result depends on the other patches."""
    first = jobs[0]
    distances, vector_ids = CPU_BACKEND.search_indexes(
        first.views.get_views(first.indexes) if first.views else first.indexes,
        concatenate_patches([job.patches for job in jobs]),
        upper_bounds=first.upper_bounds,
        excluded_row_ids=first.excluded_ids,
        top_count=first.top_count,
        sufficient_distance=first.sufficient_distance,
        cancellation=cancellation,
    )
    results, end = [], 0
    for job in jobs:
        rows = slice(end, end := end + job.patch_count)
        results.append((distances[rows], vector_ids[rows]))
    return results
