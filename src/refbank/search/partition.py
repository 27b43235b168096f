"""Cells with their centers and bases, and the assignment of rows to them."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
from numba import float32, int64
from numba.types import CPointer
from numpy.typing import NDArray

from refbank.search.centers import CenterCodes
from refbank.search.compiler import compile_entry_point
from refbank.search.layout import (
    CELL,
    PANEL_AXES,
    PARTITION,
    WORD_SCALE,
    compute_width,
    count_blocks,
)
from refbank.search.projection import (
    ABSOLUTE_MARGIN,
    PROJECTION,
    RELATIVE_MARGIN,
    TILE_ROWS,
    allocate_projection,
    project_rows,
)
from refbank.search.simd import load_vector, prefetch_bytes, store_vector
from refbank.search.structs import Struct, StructType, allocate_aligned, create_struct, view_struct
from refbank.search.threads import run_in_ranges
from refbank.vectors import Vectors

Indices = NDArray[np.int64]

# A row's measurements in a cell: its first panel's coordinates, its residual norm and its norm.
RESIDUAL_COLUMN = PANEL_AXES
NORM_COLUMN = PANEL_AXES + 1
MEASUREMENT_COUNT = PANEL_AXES + 2
# A row is an outlier if its residual or norm exceeds the cell's typical value by this factor.
OUTLIER_RATIO = 1.25
ALTERNATIVE_CELL_COUNT = 8

MEASURE_TASK = StructType(
    "MeasureTask",
    partition=PARTITION,
    projection=PROJECTION,
    vectors=CPointer(float32),
    count=int64,
    row_indices=CPointer(int64),
    labels=CPointer(int64),
    measurements=CPointer(float32),
)


@dataclass(frozen=True)
class CellModel:
    """A cell before encoding. `basis` has orthonormal columns; None is the identity basis."""

    center: NDArray[np.float32]
    basis: NDArray[np.float64] | None
    typical_radius: float
    typical_residual: float


@dataclass(frozen=True)
class Partition:
    """The arrays of `layout.PARTITION`. Search results are exact for any cells and labels."""

    cells: NDArray[Any]
    centers: NDArray[np.float32]
    bases: NDArray[np.int16]
    center_codes: CenterCodes

    @classmethod
    def encode(cls, models: Sequence[CellModel]) -> Partition:
        """Quantize the bases and bound the error of projecting on them."""
        dimension = len(models[0].center)
        width = compute_width(dimension)
        cells = CELL.allocate(len(models))
        centers = allocate_aligned(len(models) * width, np.float32).reshape(-1, width)
        axis_count = sum(model.basis.shape[1] for model in models if model.basis is not None)
        bases, start = allocate_aligned(axis_count * width, np.int16), 0
        for index, model in enumerate(models):
            centers[index, :dimension] = model.center
            typical = model.typical_radius, model.typical_residual
            if model.basis is None:
                rank = count_blocks(dimension, PANEL_AXES) * PANEL_AXES
                cells[index] = -1, rank, RELATIVE_MARGIN, *typical
                continue
            rank = model.basis.shape[1]
            words = np.zeros((width, rank))
            words[:dimension] = np.rint(model.basis * WORD_SCALE)
            difference = words[:dimension] / WORD_SCALE - model.basis
            basis_error = np.sqrt(np.linalg.eigvalsh(difference.T @ difference)[-1])
            offset_error = np.sqrt(dimension) / (2 * WORD_SCALE) * (1 + basis_error)
            cells[index] = start, rank, basis_error + offset_error + RELATIVE_MARGIN, *typical
            panels = words.reshape(width // 2, 2, -1, PANEL_AXES).transpose(2, 0, 3, 1)
            bases[start : start + words.size] = panels.ravel()
            start += words.size
        return cls(cells, centers, bases, CenterCodes.encode(centers[:, :dimension]))

    @property
    def dimension(self) -> int:
        return self.center_codes.dimension

    @property
    def width(self) -> int:
        return int(self.centers.shape[1])

    @cached_property
    def struct(self) -> Struct:
        return create_struct(
            PARTITION,
            dimension=self.dimension,
            width=self.width,
            cell_count=len(self.cells),
            cells=self.cells,
            centers=self.centers,
            bases=self.bases,
        )

    def measure_rows(
        self, vectors: Vectors, row_indices: Indices, labels: Indices, thread_count: int
    ) -> NDArray[np.float32]:
        """Return the measurements of each `vectors[row_indices[i]]` in cell `labels[i]`.

        It is fastest if equal labels are adjacent.
        """
        measurements = np.empty((len(labels), MEASUREMENT_COUNT), np.float32)

        def process_range(start: int, end: int) -> None:
            create_struct(
                MEASURE_TASK,
                partition=self.struct,
                projection=allocate_projection(self.width),
                vectors=vectors,
                count=end - start,
                row_indices=row_indices[start:end],
                labels=labels[start:end],
                measurements=measurements[start:end],
            ).run_kernel(_measure_rows)

        run_in_ranges(process_range, len(labels), thread_count)
        return measurements

    def compute_misfits(
        self, vectors: Vectors, row_indices: Indices, labels: Indices, thread_count: int
    ) -> NDArray[np.float64]:
        """Return the larger of each row's residual and norm, relative to its cell's typical one."""
        order = sort_labels(labels)
        measurements = self.measure_rows(vectors, row_indices[order], labels[order], thread_count)
        misfits = np.zeros(len(labels))
        for column, name in (RESIDUAL_COLUMN, "typical_residual"), (NORM_COLUMN, "typical_radius"):
            typical = self.cells[name].astype(np.float64) + ABSOLUTE_MARGIN
            misfits[order] = np.maximum(
                misfits[order], measurements[:, column] / typical[labels[order]]
            )
        return misfits

    def reassign_outliers(
        self, vectors: Vectors, labels: Indices, thread_count: int
    ) -> tuple[Indices, NDArray[np.float64]]:
        """Move each outlier to a nearby cell in which it is none; return labels and misfits.

        The nearest center often belongs to another subspace, and one such row loosens the
        residual bound of its whole leaf.
        """
        labels = labels.copy()
        misfits = self.compute_misfits(vectors, np.arange(len(labels)), labels, thread_count)
        all_outliers = np.flatnonzero(misfits > OUTLIER_RATIO)
        for start in range(0, len(all_outliers), 65536):
            outliers = all_outliers[start : start + 65536]
            rows = vectors[outliers]
            cells, _ = self.center_codes.find_nearest(rows, ALTERNATIVE_CELL_COUNT, thread_count)
            row_indices = np.repeat(np.arange(len(rows)), cells.shape[1])
            alternatives = self.compute_misfits(rows, row_indices, cells.ravel(), thread_count)
            alternatives = alternatives.reshape(cells.shape)
            best = np.arange(len(rows)), alternatives.argmin(axis=1)
            is_better = alternatives[best] * OUTLIER_RATIO < misfits[outliers]
            labels[outliers[is_better]] = cells[best][is_better]
            misfits[outliers[is_better]] = alternatives[best][is_better]
        return labels, misfits


def sort_labels(labels: Indices) -> Indices:
    """Return the stable order of nonnegative `labels`; NumPy radix-sorts types of 16 bits."""
    return np.argsort(labels.astype(np.min_scalar_type(labels.max(initial=0))), kind="stable")


@compile_entry_point
def _measure_rows(argument: Any) -> None:
    task = view_struct(argument, MEASURE_TASK)
    partition, projection, labels = task.partition, task.projection, task.labels
    start = 0
    while start < task.count:
        end = start + 1
        while end < min(task.count, start + TILE_ROWS) and labels[end] == labels[start]:
            end += 1
        for upcoming in range(end, min(task.count, 2 * end - start)):
            source = task.vectors + task.row_indices[upcoming] * partition.dimension
            prefetch_bytes(source, 4 * partition.dimension)
        row_indices = task.row_indices + start
        project_rows(partition, labels[start], task.vectors, row_indices, end - start, projection)
        for index in range(end - start):
            target = task.measurements + (start + index) * MEASUREMENT_COUNT
            coordinates = projection.coordinates + index * partition.width
            store_vector(target, load_vector(coordinates, PANEL_AXES))
            target[RESIDUAL_COLUMN] = projection.rows[index].residual_low
            target[NORM_COLUMN] = projection.rows[index].norm
        start = end
