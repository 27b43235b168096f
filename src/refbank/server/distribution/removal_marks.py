"""Marks the patches of a score that a removed row covers, for callers without a Station. No I/O."""

from __future__ import annotations

import dataclasses

import numpy as np

from refbank.protocol.removed_rows import HeadRemovals
from refbank.protocol.scores import ScoreQuery, ScoreResult
from refbank.replication.removed_row_list import RemovedRowList
from refbank.scoring.guarded_views import GuardedViews


@dataclasses.dataclass(frozen=True)
class GuardState:
    """What a node knows of one part type's removals."""

    rows: RemovedRowList
    head: HeadRemovals | None  # None until the node has a signed head
    views: GuardedViews  # without at least `rows`
    awaits_copies: bool = False  # A station may know of further removals.

    def mark_result(self, result: ScoreResult, query: ScoreQuery) -> ScoreResult:
        """Add this node's marks and position. While it lacks a removal's rows, it marks all."""
        rows, head, ids = self.rows, self.head, result.vector_ids
        if head is None or self.awaits_copies or not rows.has_removals(head.start, result.version):
            is_removed = np.ones(len(ids), np.bool_)
        elif not (rows.guarded_ranges or head.ranges):
            is_removed = None
        else:
            is_removed = rows.guarded_ranges.contains_ids(ids)
            if has_new_notices := not rows.has_removals(head.position, result.version):
                is_removed |= head.ranges.contains_ids(ids)
            if has_new_notices or (
                not query.without_removed_rows
                and rows.may_be_in_version(head.position.lineage, result.version)
            ):
                is_removed |= ids < 0  # The search has omitted the patch's row.
        if head is None:
            return result.add_marks(is_removed, None, None)
        return result.add_marks(is_removed, head.position.epoch, head.position.revision)
