"""Supporting hyperplanes between the groups of one large cell.

Where overlapping clusters differ in more axes than a box covers, the direction between two
cluster centers still separates them. For groups a and g, the difference of a point's squared
distances to their centers is an affine function, whose maximum over the rows of g is stored.
A query uses its nearest center as the anchor a. A shard has further centers without groups, which
are the anchors of the queries that belong to other shards.
"""

from __future__ import annotations

import math
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

import numpy as np
from numba import float32, int64
from numba.types import CPointer
from numpy.typing import NDArray

from refbank.compute.compiler import (
    compile_entry_point,
    compile_function,
    compile_inline,
)
from refbank.compute.simd import (
    convert_to_float,
    load_vector,
    select_maximum,
    select_minimum,
    store_vector,
)
from refbank.compute.structs import (
    Pointer,
    Struct,
    StructPointer,
    StructType,
    allocate_aligned,
    create_struct,
    view_struct,
)
from refbank.compute.threads import run_in_ranges
from refbank.forks import cached_property
from refbank.search.cpu.format.centers import (
    CENTER_BATCH_ROWS,
    CENTER_BUFFERS,
    CenterCodes,
    allocate_center_buffers,
    find_minimum_index,
    score_centers,
)
from refbank.search.cpu.format.layout import (
    BOX_LANES,
    CENTER_CODES,
    LEAF_ROWS,
    NEAR_GROUP_COUNT,
    PLANES,
    count_blocks,
)
from refbank.search.cpu.format.projection import (
    ABSOLUTE_MARGIN,
    INFINITY,
    RELATIVE_MARGIN,
    ROUND_DOWN,
    ROUND_UP,
    ZERO,
)
from refbank.search.cpu.format.segment import Segment
from refbank.search.cpu.indexing.kmeans import run_kmeans
from refbank.search.cpu.runtime.cancellation import poll_cancellation
from refbank.system.blas import limit_blas_threads
from refbank.vectors import Vectors

# A center score is below the true value by less than this times the two squared code norms.
SCORE_MARGIN = np.float32(2 * RELATIVE_MARGIN)
TABLE_LIMIT = 32000

SUPPORT_TASK = StructType(
    "SupportTask",
    center_codes=CENTER_CODES,
    buffers=CENTER_BUFFERS,
    scores=CPointer(float32),
    vectors=CPointer(float32),
    group_rows=CPointer(int64),
    group_start=int64,
    group_end=int64,
    maxima=CPointer(float32),  # [group][anchor]
    errors=CPointer(float32),
)


@dataclass(frozen=True)
class Planes:
    """The arrays of `layout.PLANES`, for the rows of one cell in the first segment."""

    cell: NDArray[np.int64]
    table: NDArray[np.int16]
    scales: NDArray[np.float32]
    center_codes: CenterCodes

    @classmethod
    def encode(
        cls, segment: Segment, cell: int, thread_count: int, query_sample: Vectors | None = None
    ) -> Planes:
        """Measure every group of `cell` against every anchor."""
        group_rows = segment.get_group_rows(cell)
        count = len(group_rows) - 1
        anchors = np.array(
            [segment.vectors[start:end].mean(0) for start, end in pairwise(group_rows)]
        )
        if query_sample is not None:
            anchors = _add_query_anchors(anchors, query_sample, thread_count)
        center_codes = CenterCodes.encode(anchors)
        column_count = center_codes.block_count * LEAF_ROWS
        maxima = np.full((count, column_count), -np.inf, np.float32)
        errors = np.zeros(count, np.float32)

        def process_range(start: int, end: int) -> None:
            create_struct(
                SUPPORT_TASK,
                center_codes=center_codes.struct,
                buffers=allocate_center_buffers(len(center_codes.origin)),
                scores=allocate_aligned(CENTER_BATCH_ROWS * column_count, np.float32),
                vectors=segment.vectors,
                group_rows=group_rows,
                group_start=start,
                group_end=end,
                maxima=maxima,
                errors=errors,
            ).run_kernel(_measure_supports)

        run_in_ranges(process_range, count, 1, thread_count)
        centers = center_codes.decode_offsets()
        norms = np.square(centers).sum(axis=1)
        norm_sums = norms[:, None] + norms[:count]
        margins = SCORE_MARGIN * norm_sums + float(ABSOLUTE_MARGIN) ** 2
        with limit_blas_threads():
            squared_distances = norm_sums - 2 * centers @ centers[:count].T
        slopes = 2 * np.sqrt(squared_distances + margins)
        supports = maxima[:, : len(anchors)].T + slopes * errors + 2 * margins
        shape = len(anchors), 2, count_blocks(count, LEAF_ROWS) * LEAF_ROWS
        table = allocate_aligned(math.prod(shape), np.int16).reshape(shape)
        scales = np.empty(shape[:2], np.float32)
        table[:, 1] = 1
        for side, values in enumerate((supports, slopes)):
            scales[:, side] = np.maximum(np.abs(values).max(axis=1) / TABLE_LIMIT, 1e-36)
            table[:, side, :count] = np.ceil(values / scales[:, side, None]) + 1
        return cls(np.array([cell]), table, scales, center_codes)

    @cached_property
    def struct(self) -> Struct:
        return create_struct(
            PLANES, center_codes=self.center_codes.struct, table=self.table, scales=self.scales
        )


def _add_query_anchors(centers: Vectors, query_sample: Vectors, thread_count: int) -> Vectors:
    """Return `centers` and the half of the sample's cluster centers that is farthest from them."""
    cluster_count = min(len(centers), len(query_sample)) // 2 + 1
    candidates, _ = run_kmeans(query_sample, cluster_count, 1, thread_count)
    _, scores = CenterCodes.encode(centers).find_nearest(candidates, thread_count)
    return np.concatenate([centers, candidates[scores > np.median(scores)]])


@compile_entry_point
def _measure_supports(argument: Any) -> None:
    task = view_struct(argument, SUPPORT_TASK)
    center_codes, rows = task.center_codes, task.buffers.rows
    column_count = center_codes.block_count * LEAF_ROWS
    for group in range(task.group_start, task.group_end):
        maxima, end = task.maxima + group * column_count, task.group_rows[group + 1]
        for first in range(task.group_rows[group], end, CENTER_BATCH_ROWS):
            count, vectors = (
                min(CENTER_BATCH_ROWS, end - first),
                task.vectors + first * center_codes.dimension,
            )
            score_centers(
                center_codes,
                vectors,
                task.buffers.numbers,
                count,
                task.buffers,
                task.scores,
                column_count,
            )
            for index in range(count):
                scores = task.scores + index * column_count
                own_score = scores[group] + SCORE_MARGIN * rows[index].term
                task.errors[group] = max(task.errors[group], rows[index].error)
                for column in range(0, column_count, LEAF_ROWS):
                    differences = own_score - load_vector(scores + column, LEAF_ROWS)
                    previous = load_vector(maxima + column, LEAF_ROWS)
                    store_vector(maxima + column, select_maximum(differences, previous))


@compile_inline
def _list_near_groups(scores: Pointer, count: int, target: Pointer, minima: Pointer) -> None:
    """Write the indices of some of the least `scores[:count]`: at most one in each of 64 lanes."""
    values = load_vector(scores, LEAF_ROWS)
    for start in range(LEAF_ROWS, count, LEAF_ROWS):
        values = select_minimum(load_vector(scores + start, LEAF_ROWS), values)
    store_vector(minima, values)
    for rank in range(NEAR_GROUP_COUNT):
        lane = column = find_minimum_index(minima, LEAF_ROWS)
        while column + LEAF_ROWS < count and scores[column] != minima[lane]:
            column += LEAF_ROWS
        target[rank], minima[lane] = column, INFINITY


@compile_function
def bound_groups(
    search: StructPointer,
    planes: StructPointer,
    group_count: int,
    slot_start: int,
    slot_end: int,
    slot_count: int,
    lists_near_groups: bool,
) -> None:
    """Set the anchors of a range of the slots, and their `group_bounds` for all groups or none."""
    workspace, center_codes = search.workspace, planes.center_codes
    buffers, column_count = workspace.center_buffers, center_codes.block_count * LEAF_ROWS
    table_width = (group_count + LEAF_ROWS - 1) & -LEAF_ROWS
    for first in range(slot_start, slot_end, CENTER_BATCH_ROWS):
        if poll_cancellation(search):
            return
        count = min(CENTER_BATCH_ROWS, slot_end - first)
        for index in range(count):
            workspace.members[index] = workspace.slots[first + index].query
        score_centers(
            center_codes,
            search.patches,
            workspace.members,
            count,
            buffers,
            workspace.plane_scores,
            column_count,
        )
        for index in range(count):
            scores, row = workspace.plane_scores + index * column_count, buffers.rows[index]
            anchor = find_minimum_index(scores, column_count)
            workspace.slots[first + index].anchor = anchor
            if lists_near_groups and search.queries[workspace.members[index]].row_id < 0:
                near_groups = workspace.near_groups + (first + index) * NEAR_GROUP_COUNT
                _list_near_groups(scores, column_count, near_groups, workspace.sketches)
            supports, scales = planes.table + anchor * 2 * table_width, planes.scales + 2 * anchor
            anchor_score, error = scores[anchor] + SCORE_MARGIN * row.term, row.error * ROUND_UP
            support_scale, slope_scale = scales[0], scales[1]
            bounds = workspace.group_bounds + (first + index) * BOX_LANES
            for column in range(group_count, (group_count + BOX_LANES - 1) & -BOX_LANES):
                scores[column] = INFINITY
            for column in range(0, group_count, BOX_LANES):
                support = (
                    convert_to_float(load_vector(supports + column, BOX_LANES)) * support_scale
                )
                slope = convert_to_float(load_vector(supports + (table_width + column), BOX_LANES))
                excess = load_vector(scores + column, BOX_LANES) - anchor_score - support
                bound = select_maximum(excess / (slope * slope_scale) * ROUND_DOWN - error, ZERO)
                store_vector(bounds + column * slot_count, bound * bound)
