"""Cells with their centers and bases, and the assignment of rows to them."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numba import float32, int8, int64
from numba.types import CPointer
from numpy.typing import NDArray

from refbank.compute.compiler import compile_entry_point, compile_inline
from refbank.compute.simd import (
    load_vector,
    prefetch_bytes,
    reduce_sum,
    round_lanes,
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
from refbank.compute.threads import MIN_THREAD_ROWS, run_in_ranges
from refbank.forks import cached_property
from refbank.search.cpu.format.anchors import NO_ANCHORS, encode_anchors
from refbank.search.cpu.format.centers import CenterCodes
from refbank.search.cpu.format.coarse_bases import encode_coarse_bases
from refbank.search.cpu.format.layout import (
    CELL,
    HEAD_AXES,
    LEAF_ROWS,
    LEAF_VECTOR_BYTES,
    MAX_STAGE_COUNT,
    PANEL_AXES,
    PARTITION,
    PLANE_AXES,
    ROW_CODE_LIMIT,
    WORD_SCALE,
    compute_width,
    count_blocks,
)
from refbank.search.cpu.format.projection import (
    PROJECTION,
    RELATIVE_MARGIN,
    TILE_ROWS,
    allocate_projection,
    project_rows,
)
from refbank.search.cpu.format.separators import Separators
from refbank.vectors import MAX_MAGNITUDE, Vectors

Indices = NDArray[np.int64]

# A row's measurements in a cell: its first panel's coordinates, its residual norm and its norm.
RESIDUAL_COLUMN = PANEL_AXES
NORM_COLUMN = PANEL_AXES + 1
MEASUREMENT_COUNT = PANEL_AXES + 2
# An added row whose residual or norm exceeds its cell's typical one by this factor has drifted.
DRIFT_RATIO = 2.5
# The same for the residual in a component's cell, where one foreign row raises every support.
COMPONENT_DRIFT_RATIO = 1.5
NO_SKETCHES = np.empty((0, PLANE_AXES), np.int8)
SKETCH_RANGE = 2  # in typical radii

MEASURE_TASK = StructType(
    "MeasureTask",
    partition=PARTITION,
    projection=PROJECTION,
    vectors=CPointer(float32),
    count=int64,
    row_indices=CPointer(int64),
    labels=CPointer(int64),
    measurements=CPointer(float32),
    sketch_count=int64,
    sketches=CPointer(int8),
)


@dataclass(frozen=True)
class CellModel:
    """A cell before encoding. `basis` is orthonormal, with zero columns only beyond full rank."""

    center: NDArray[np.float32]
    basis: NDArray[np.float64] | None  # None for the identity basis
    typical_radius: float
    typical_residual: float


@dataclass(frozen=True)
class Partition:
    """The arrays of `layout.PARTITION`. Search results are exact for any cells and labels."""

    cells: NDArray[Any]
    centers: NDArray[np.float32]
    bases: NDArray[np.int16]
    center_codes: CenterCodes
    separators: Separators | None = None
    anchors: NDArray[np.float32] | None = None  # [anchor][PLANE_AXES]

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
            rank = count_blocks(dimension, PANEL_AXES) * PANEL_AXES
            basis_start, error = -1, float(RELATIVE_MARGIN)
            if model.basis is not None:
                words, basis_error = _quantize_basis(model.basis, width)
                basis_start, rank = start, len(words) // width
                error += basis_error + np.sqrt(dimension) / (2 * WORD_SCALE) * (1 + basis_error)
                bases[start : start + len(words)] = words
                start += len(words)
            layout = compute_cell_layout(basis_start, rank, dimension)
            cells[index] = (*layout, error, model.typical_radius, model.typical_residual)
        return cls(cells, centers, bases, CenterCodes.encode(centers[:, :dimension]))

    @property
    def dimension(self) -> int:
        return self.center_codes.dimension

    @property
    def width(self) -> int:
        return int(self.centers.shape[1])

    @cached_property
    def struct(self) -> Struct:
        anchors, radius = self.anchors, float(self.cells["typical_radius"][0])
        return create_struct(
            PARTITION,
            anchors=NO_ANCHORS if anchors is None else encode_anchors(anchors, radius),
            dimension=self.dimension,
            width=self.width,
            cell_count=len(self.cells),
            cells=self.cells,
            centers=self.centers,
            bases=self.bases,
        )

    @cached_property
    def coarse_bases(self) -> Struct | None:
        if self.separators:  # They leave few cells that these would rule out.
            return None
        offsets = self.centers.astype(np.float64) - self.center_codes.origin
        return encode_coarse_bases(self.cells, self.bases, offsets)

    def measure_rows(
        self,
        vectors: Vectors,
        row_indices: Indices,
        labels: Indices,
        thread_count: int,
        sketches: NDArray[np.int8] = NO_SKETCHES,
    ) -> NDArray[np.float32]:
        """Return the measurements of each `vectors[row_indices[i]]` in cell `labels[i]`.

        It is fastest if equal labels are adjacent. `sketches` receives each row's first 63
        coordinates and the norm of all others.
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
                sketch_count=len(sketches[start:end]),
                sketches=sketches[start:end],
            ).run_kernel(_measure_rows)

        run_in_ranges(process_range, len(labels), MIN_THREAD_ROWS, thread_count)
        return measurements

    def get_sites(self) -> Vectors:
        """Return the points whose Voronoi regions `assign_rows` follows."""
        sites = self.centers
        if self.separators:
            codes = self.separators.center_codes
            points = codes.origin + codes.decode_offsets()
            sites = np.clip(points, -MAX_MAGNITUDE, MAX_MAGNITUDE).astype(np.float32)
        return sites[:, : self.dimension]

    def assign_rows(self, vectors: Vectors, thread_count: int) -> tuple[Indices, NDArray[np.bool_]]:
        """Return a cell for each new row, and whether the row resembles that cell's rows.

        The cell is that of the nearest site, or else cell 0, which is the widest.
        """
        labels, _ = (self.separators or self).center_codes.find_nearest(vectors, thread_count)
        residual_limits = DRIFT_RATIO * self.cells["typical_residual"]
        if self.separators:
            labels = self.separators.component_cells[labels]
            residual_limits[1:] *= COMPONENT_DRIFT_RATIO / DRIFT_RATIO
        fits, pending = np.empty(len(labels), np.bool_), sort_labels(labels)
        for _ in range(2):
            measurements = self.measure_rows(vectors, pending, labels[pending], thread_count)
            cells = self.cells[labels[pending]]
            is_near = measurements[:, NORM_COLUMN] <= DRIFT_RATIO * cells["typical_radius"]
            residuals = measurements[:, RESIDUAL_COLUMN]
            fits[pending] = is_near & (residuals <= residual_limits[labels[pending]])
            pending = np.flatnonzero(~fits)
            labels[pending] = 0
        return labels, fits


def compute_cell_layout(basis_start: int, rank: int, dimension: int) -> tuple[int, ...]:
    """Return the integer fields of `layout.CELL`."""
    stage_count = count_stages(rank) if basis_start >= 0 else 1
    leaf_bytes = LEAF_VECTOR_BYTES * (1 + stage_count) + LEAF_ROWS * rank
    return basis_start, leaf_bytes, stage_count, rank, rank < dimension


def count_stages(rank: int) -> int:
    """Return the number of stages of a basis. The last of several has at least `HEAD_AXES` axes."""
    return 1 + sum((HEAD_AXES << stage) + HEAD_AXES <= rank for stage in range(MAX_STAGE_COUNT - 1))


def _quantize_basis(basis: NDArray[np.float64], width: int) -> tuple[NDArray[np.float64], float]:
    """Return the int16 values of `basis` in storage order, and the spectral norm of their error."""
    words = np.zeros((width, basis.shape[1]))
    words[: len(basis)] = np.rint(basis * WORD_SCALE)
    difference = words[: len(basis)] / WORD_SCALE - basis
    panels = words.reshape(width // 2, 2, -1, PANEL_AXES).transpose(2, 0, 3, 1)
    return panels.ravel(), np.sqrt(np.linalg.eigvalsh(difference.T @ difference)[-1])


def sort_labels(labels: Indices) -> Indices:
    """Return the stable order of nonnegative `labels`; NumPy radix-sorts types of 16 bits."""
    return np.argsort(labels.astype(np.min_scalar_type(labels.max(initial=0))), kind="stable")


@compile_inline
def _write_sketch(
    cell: StructPointer, row: StructPointer, coordinates: Pointer, sketch: Pointer
) -> None:
    coordinates[PLANE_AXES - 1] = 0
    values = load_vector(coordinates, PLANE_AXES)
    coordinates[PLANE_AXES - 1] = np.sqrt(max(row.squared_norm - reduce_sum(values * values), 0))
    factor = np.float32(ROW_CODE_LIMIT / SKETCH_RANGE) / cell.typical_radius
    values = select_maximum(load_vector(coordinates, PLANE_AXES) * factor, -ROW_CODE_LIMIT)
    store_vector(sketch, round_lanes(select_minimum(values, ROW_CODE_LIMIT)))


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
            if task.sketch_count:
                sketch = task.sketches + (start + index) * PLANE_AXES
                _write_sketch(partition.cells[0], projection.rows[index], coordinates, sketch)
        start = end
