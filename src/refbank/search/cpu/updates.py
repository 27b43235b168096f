"""Builds the subindexes of an index, and adds rows to them."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from refbank.search.cpu.format.partition import Indices
from refbank.search.cpu.format.subindex import (
    MergeLimits,
    Subindex,
    collect_rows,
    group_subindexes,
    list_segments,
)
from refbank.search.cpu.indexing.strata import NormRange, compute_norms, split_strata
from refbank.search.cpu.indexing.subsets import label_duplicates, split_subsets
from refbank.search.cpu.runtime.cancellation import Cancellation
from refbank.search.cpu.self_check import check_kernels
from refbank.vectors import VectorIds, Vectors


def build_subindexes(
    vectors: Vectors,
    row_ids: VectorIds,
    thread_count: int,
    query_count: float = np.inf,
    query_sample: Vectors | None = None,
) -> list[Subindex]:
    """Return one subindex for each subset of each stratum of the rows, with the largest first."""
    norms, subindexes = compute_norms(vectors), []
    for rows in split_strata(norms):
        check_kernels()
        stratum, ids = _select_rows(vectors, row_ids, rows)
        sample = None
        if query_sample is not None:
            is_similar = NormRange.measure(norms[rows]).accept_norms(compute_norms(query_sample))
            sample = query_sample[is_similar] if is_similar.any() else None
        for subset in split_subsets(stratum):
            subset_rows = _select_rows(stratum, ids, subset)
            subindexes.append(Subindex.build(*subset_rows, thread_count, query_count, sample))
            sample = None  # Few of its patches resemble the smaller subsets.
    return subindexes


def _select_rows(vectors: Vectors, row_ids: VectorIds, rows: Indices) -> tuple[Vectors, VectorIds]:
    """Return the ascending `rows` of both arrays, without a copy if those are all rows."""
    return (vectors, row_ids) if len(rows) == len(row_ids) else (vectors[rows], row_ids[rows])


@dataclass(frozen=True)
class Updater:
    """Merges or retrains at most `limits.max_row_count` rows at once, which bounds its memory."""

    thread_count: int
    limits: MergeLimits
    cancellation: Cancellation

    def add_rows(
        self, subindexes: Sequence[Subindex], vectors: Vectors, row_ids: VectorIds
    ) -> list[Subindex]:
        norms, updated = compute_norms(vectors), []
        is_pending = np.ones(len(row_ids), np.bool_)
        for stratum in group_subindexes(subindexes):
            is_member = is_pending & stratum[0].norm_range.accept_norms(norms)
            members = _select_rows(vectors, row_ids, np.flatnonzero(is_member))
            updated += self._update_stratum(stratum, *members)
            is_pending &= ~is_member
        others = _select_rows(vectors, row_ids, np.flatnonzero(is_pending))
        return updated + build_subindexes(*others, self.thread_count)

    def _update_stratum(
        self, subindexes: list[Subindex], vectors: Vectors, row_ids: VectorIds
    ) -> list[Subindex]:
        """Return `subindexes` with the added rows. It builds them again once most have changed."""
        segments = list_segments(subindexes)
        row_count = len(row_ids) + sum(subindex.live_count for subindex in subindexes)
        is_outdated = 2 * segments[0].live_count < max(row_count, len(segments[0].row_ids))
        if is_outdated and row_count <= self.limits.max_row_count:
            rows = collect_rows(segments, vectors, row_ids, self.cancellation)
            return build_subindexes(*rows, self.thread_count)
        spread = float(np.median(subindexes[0].partition.cells["typical_radius"]))
        is_duplicate = label_duplicates(vectors, spread) > 0
        ordinary_rows = _select_rows(vectors, row_ids, np.flatnonzero(~is_duplicate))
        subindexes[0], unfit_vectors, unfit_ids = subindexes[0].add_rows(
            *ordinary_rows, self.thread_count, self.limits, self.cancellation
        )
        vectors = np.concatenate([unfit_vectors, vectors[is_duplicate]])
        row_ids = np.concatenate([unfit_ids, row_ids[is_duplicate]])
        limits = self.limits._replace(min_row_count=0)  # Training costs far more than encoding.
        while len(subindexes) > 1 and limits.permit_merge(subindexes[-1].live_count, len(row_ids)):
            merged = subindexes.pop().segments
            vectors, row_ids = collect_rows(merged, vectors, row_ids, self.cancellation)
        return subindexes + build_subindexes(vectors, row_ids, self.thread_count)
