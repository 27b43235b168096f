"""Orders the rows of each cell as a k-d tree, so that leaves and groups have small boxes."""

from __future__ import annotations

from typing import Any

import numpy as np
from numba import float32, int64
from numba.types import CPointer
from numpy.typing import NDArray

from refbank.compute.compiler import compile_entry_point, compile_function
from refbank.compute.structs import Pointer, StructType, create_struct, view_struct
from refbank.compute.threads import MIN_THREAD_ROWS, run_in_ranges
from refbank.search.cpu.format.layout import BOX_AXES, GROUP_ROWS, LEAF_ROWS, PLANE_AXES
from refbank.search.cpu.format.partition import (
    MEASUREMENT_COUNT,
    NORM_COLUMN,
    RESIDUAL_COLUMN,
    Indices,
    Partition,
    sort_labels,
)
from refbank.search.cpu.indexing.grouping import order_by_balanced_kmeans
from refbank.vectors import Vectors

VARIANCE_SAMPLE_ROWS = 128
# Rounds of balanced k-means, each of 0.2 microseconds a row. The most are for a large cell that
# serves any number of queries. See journal/search-leaf-planes.md.
MIN_ROUND_COUNT, ROUND_COUNT, MAX_ROUND_COUNT = 3, 12, 48
ROWS_PER_ROUND = 8192
# A row is an outlier if its residual exceeds the cell's typical one by this factor.
OUTLIER_RATIO = 1.25

ORDER_TASK = StructType(
    "OrderTask",
    measurements=CPointer(float32),
    positions=CPointer(int64),
    keys=CPointer(float32),
    run_count=int64,
    run_starts=CPointer(int64),
    outlier_counts=CPointer(int64),
    stack=CPointer(int64),
)


def choose_round_count(row_count: int, query_count: float) -> int:
    """Return the rounds of balanced k-means for the first segment of a partition."""
    if query_count < np.inf:
        return ROUND_COUNT
    return min(max(row_count // ROWS_PER_ROUND, ROUND_COUNT), MAX_ROUND_COUNT)


def order_rows(
    partition: Partition,
    vectors: Vectors,
    labels: Indices,
    clusters: Indices | None,
    thread_count: int,
    round_count: int,
) -> tuple[Indices, Indices, NDArray[np.float32]]:
    """Return the row indices in storage order, where each run starts, and each cell's radius.

    A run is the rows with one cell in `labels` and one cluster, and is ordered as one tree. With
    anchors, there is one run, and the tree only starts a balanced k-means.
    """
    run_labels = labels if clusters is None else labels * (clusters.max() + 1) + clusters
    by_label = sort_labels(run_labels)
    labels = labels[by_label]
    run_starts = np.flatnonzero(np.diff(run_labels[by_label], prepend=-1, append=-1))
    sketches = np.empty((0 if partition.anchors is None else len(labels), PLANE_AXES), np.int8)
    measurements = partition.measure_rows(vectors, by_label, labels, thread_count, sketches)
    radii = np.zeros(len(partition.cells), np.float32)
    run_radii = np.maximum.reduceat(measurements[:, NORM_COLUMN], run_starts[:-1])
    np.maximum.at(radii, labels[run_starts[:-1]], run_radii)
    limits = OUTLIER_RATIO * partition.cells["typical_residual"]
    is_outlier = measurements[:, RESIDUAL_COLUMN] > limits[labels]
    outlier_counts = np.add.reduceat(is_outlier, run_starts[:-1], dtype=np.int64)
    positions, keys = np.arange(len(labels)), np.empty(len(labels), np.float32)

    def process_range(start: int, end: int) -> None:
        create_struct(
            ORDER_TASK,
            measurements=measurements,
            positions=positions,
            keys=keys,
            run_count=end - start,
            run_starts=run_starts[start:],
            outlier_counts=outlier_counts[start:],
            stack=np.empty(256, np.int64),
        ).run_kernel(_order_runs)

    min_run_count = 1 + len(outlier_counts) * MIN_THREAD_ROWS // len(labels)
    run_in_ranges(process_range, len(outlier_counts), min_run_count, thread_count)
    if len(sketches):
        positions = order_by_balanced_kmeans(sketches, positions, round_count, thread_count)
    return by_label[positions], run_starts, radii


@compile_function
def _find_widest_axis(measurements: Pointer, positions: Pointer, start: int, end: int) -> int:
    stride = max(1, (end - start) // VARIANCE_SAMPLE_ROWS)
    widest_axis, widest_variance = 0, -1.0
    for axis in range(BOX_AXES):
        total = squares = count = 0.0
        for index in range(start, end, stride):
            value = np.float64(measurements[positions[index] * MEASUREMENT_COUNT + axis])
            total, squares, count = total + value, squares + value * value, count + 1
        if squares - total * total / count > widest_variance:
            widest_axis, widest_variance = axis, squares - total * total / count
    return widest_axis


@compile_function
def _split_range(task: Any, axis: int, start: int, middle: int, end: int) -> None:
    """Move the `middle - start` rows that are smallest on `axis` to the front (quickselect)."""
    positions, keys = task.positions, task.keys
    for index in range(start, end):
        keys[index] = task.measurements[positions[index] * MEASUREMENT_COUNT + axis]
    low, high, state = start, end - 1, 1
    while low < high:
        state = (state * 48271) % 2147483647
        pivot, left, right = keys[low + state % (high - low + 1)], low, high
        while left <= right:
            while keys[left] < pivot:
                left += 1
            while keys[right] > pivot:
                right -= 1
            if left <= right:
                keys[left], keys[right] = keys[right], keys[left]
                positions[left], positions[right] = positions[right], positions[left]
                left, right = left + 1, right - 1
        if right < middle:
            low = left
        if middle < left:
            high = right


@compile_entry_point
def _order_runs(argument: Any) -> None:
    task = view_struct(argument, ORDER_TASK)
    stack = task.stack
    for run in range(task.run_count):
        start, end = task.run_starts[run], task.run_starts[run + 1]
        # Outliers fill the last leaves, so that all other leaves have small residuals.
        middle = start + ((end - start - task.outlier_counts[run]) & -LEAF_ROWS)
        if task.outlier_counts[run] == 0:
            middle = end
        elif middle > start:
            _split_range(task, int64(RESIDUAL_COLUMN), start, middle, end)
        stack[0], stack[1], stack[2], stack[3], size = start, middle, middle, end, 4
        while size:
            size -= 2
            start, end = stack[size], stack[size + 1]
            if end - start <= LEAF_ROWS:
                continue
            unit = GROUP_ROWS if end - start > GROUP_ROWS else LEAF_ROWS
            middle = start + (end - start + unit) // (2 * unit) * unit
            axis = _find_widest_axis(task.measurements, task.positions, start, end)
            _split_range(task, axis, start, middle, end)
            stack[size + 1], stack[size + 2], stack[size + 3] = middle, middle, end
            size += 4
