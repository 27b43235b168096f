"""Projection and quantization with error bounds, shared by rows and queries.

docs/proofs/search-bounds.md derives the margins.
"""

from __future__ import annotations

import numpy as np
from numba import float32, int16, int32, int64
from numba.types import CPointer

from refbank.compute.compiler import compile_function, compile_inline
from refbank.compute.simd import (
    apply_hadamard,
    clear_signs,
    convert_to_float,
    create_zeros,
    load_prefix,
    load_vector,
    reduce_maximum,
    reduce_sum,
    round_lanes,
    select_maximum,
    store_vector,
)
from refbank.compute.structs import (
    Pointer,
    Struct,
    StructPointer,
    StructType,
    allocate_aligned,
    create_struct,
)
from refbank.search.cpu.format.layout import PANEL_AXES, WORD_SCALE
from refbank.search.cpu.runtime.products import STEP_BYTES, multiply_tile

# Exceeds three times the relative error of a float32 sum of 4,096 squares in 16 lanes.
RELATIVE_MARGIN = np.float32(2**-14)
# Exceeds every underflow error in a distance, and keeps products of two scales normal.
ABSOLUTE_MARGIN = np.float32(1e-16)
ROUND_UP = np.float32(1 + RELATIVE_MARGIN)
ROUND_DOWN = np.float32(1 - RELATIVE_MARGIN)
ZERO = np.float32(0)
TWO = np.float32(2)
INFINITY = np.float32(np.inf)

TILE_ROWS = 8

PROJECTED_ROW = StructType(
    "ProjectedRow",
    norm=float32,  # upper bound on the distance to the cell's center
    error=float32,  # upper bound on the norm of the coordinates' error
    residual_low=float32,  # bounds on the distance to the cell's affine subspace
    residual_high=float32,
    squared_norm=float32,
)
PROJECTION = StructType(
    "Projection",
    rows=PROJECTED_ROW,
    offsets=CPointer(float32),
    words=CPointer(int16),
    coordinates=CPointer(float32),
    upcoming_basis_start=int64,  # prefetched during the next multiplication, or -1
)


def allocate_projection(width: int) -> Struct:
    """Return the buffers that `project_rows` writes: `TILE_ROWS` rows of `width` elements."""
    return create_struct(
        PROJECTION,
        rows=PROJECTED_ROW.allocate(TILE_ROWS),
        offsets=allocate_aligned(TILE_ROWS * width, np.float32),
        words=allocate_aligned(TILE_ROWS * width, np.int16),
        coordinates=allocate_aligned(TILE_ROWS * width, np.float32),
        upcoming_basis_start=-1,
    )


@compile_inline
def compute_norm_bound(squared_norm: np.float32) -> np.float32:
    """Return an upper bound on a norm, given its square as computed in float32."""
    return np.float32(np.sqrt(squared_norm) * ROUND_UP + ABSOLUTE_MARGIN)


@compile_inline
def subtract_center(
    row: Pointer, center: Pointer, dimension: int, width: int, offsets: Pointer
) -> np.float32:
    """Write `row - center`, padded with zeros to `width`, and return its squared norm."""
    even_squares = odd_squares = create_zeros(16)
    complete_end = dimension & -32
    for axis in range(0, complete_end, 32):
        even = load_vector(row + axis, 16) - load_vector(center + axis, 16)
        odd = load_vector(row + (axis + 16), 16) - load_vector(center + (axis + 16), 16)
        store_vector(offsets + axis, even)
        store_vector(offsets + (axis + 16), odd)
        even_squares += even * even
        odd_squares += odd * odd
    for axis in range(complete_end, width, 16):
        even = load_prefix(row + axis, dimension - axis) - load_vector(center + axis, 16)
        store_vector(offsets + axis, even)
        even_squares += even * even
    return np.float32(reduce_sum(even_squares + odd_squares))


@compile_inline
def find_largest_magnitude(values: Pointer, length: int) -> np.float32:
    """Return the largest magnitude in `values[:length]`, or `ABSOLUTE_MARGIN` if that is larger."""
    magnitudes = create_zeros(16) + ABSOLUTE_MARGIN
    for axis in range(0, length, 16):
        magnitudes = select_maximum(magnitudes, clear_signs(load_vector(values + axis, 16)))
    return np.float32(reduce_maximum(magnitudes))


@compile_inline
def quantize_values(
    values: Pointer, length: int, scale: np.float32, codes: Pointer
) -> tuple[np.float32, np.float32, np.float32]:
    """Write the int8 codes of `values / scale`, which must be in range.

    Return the sum of the codes, the squared norm of `scale * codes`, and an upper bound on the
    distance between `scale * codes` and the values before their last few float32 roundings.
    """
    inverse_scale = np.float32(1) / scale
    sums = squares = squared_errors = create_zeros(16)
    for axis in range(0, length, 16):
        scaled = load_vector(values + axis, 16) * inverse_scale
        rounded = round_lanes(scaled)
        store_vector(codes + axis, rounded)
        sums += rounded
        squares += rounded * rounded
        squared_errors += (scaled - rounded) * (scaled - rounded)
    code_square = reduce_sum(squares)
    error = compute_norm_bound(reduce_sum(squared_errors)) + RELATIVE_MARGIN * np.sqrt(code_square)
    return reduce_sum(sums), code_square * scale * scale, error * scale + ABSOLUTE_MARGIN


@compile_inline
def balance_coordinates(coordinates: Pointer) -> None:
    """Rotate the first panel so that its axes have equal variance, which shrinks the scale."""
    store_vector(coordinates, apply_hadamard(load_vector(coordinates, PANEL_AXES)))


@compile_inline
def compute_score_term(
    squared_code_norm: np.float32, residual_low: np.float32, residual_high: np.float32
) -> np.float32:
    """Return one vector's own term of a code distance, less its share of the rounding error."""
    term = squared_code_norm * ROUND_DOWN + residual_low * residual_low
    return term - RELATIVE_MARGIN * residual_high * residual_high


@compile_function
def project_rows(
    partition: StructPointer,
    cell_index: int,
    vectors: Pointer,
    row_indices: Pointer,
    row_count: int,
    projection: StructPointer,
) -> None:
    """Project `vectors[row_indices[:row_count]]`, at most `TILE_ROWS` rows, into one cell."""
    dimension, width, cell = partition.dimension, partition.width, partition.cells[cell_index]
    center = partition.centers + cell_index * width
    words, coordinates = projection.words, projection.coordinates
    has_basis = cell.basis_start >= 0
    offsets = projection.offsets if has_basis else coordinates
    for index in range(row_count):
        row, source = projection.rows[index], vectors + row_indices[index] * dimension
        row.squared_norm = subtract_center(
            source, center, dimension, width, offsets + index * width
        )
        row.norm = compute_norm_bound(row.squared_norm)
        row.error = cell.projection_error * row.norm
        row.residual_low = row.residual_high = ZERO
    if not has_basis:
        return

    for index in range(row_count):
        factor = np.float32(WORD_SCALE) / projection.rows[index].norm
        for axis in range(index * width, (index + 1) * width, 32):
            store_vector(words + axis, round_lanes(load_vector(offsets + axis, 32) * factor))
    tile = (
        words,
        words + width,
        words + 2 * width,
        words + 3 * width,
        words + 4 * width,
        words + 5 * width,
        words + 6 * width,
        words + 7 * width,
    )
    zero, upcoming_basis = int32(0), partition.bases + projection.upcoming_basis_start
    biases = (zero, zero, zero, zero, zero, zero, zero, zero)
    step = PANEL_AXES * STEP_BYTES if projection.upcoming_basis_start >= 0 else 0
    projection.upcoming_basis_start = -1
    for axis in range(0, cell.rank, PANEL_AXES):
        panel = partition.bases + (cell.basis_start + axis * width)
        target = upcoming_basis + axis * width
        products = multiply_tile(panel, PANEL_AXES, 2 * dimension, tile, biases, target, step)
        for index in range(TILE_ROWS):
            factor = projection.rows[index].norm * np.float32(1 / (WORD_SCALE * WORD_SCALE))
            values = convert_to_float(products[index]) * factor
            store_vector(coordinates + (index * width + axis), values)

    for index in range(row_count):
        row, squares = projection.rows[index], create_zeros(16)
        for axis in range(index * width, index * width + cell.rank, 16):
            values = load_vector(coordinates + axis, 16)
            squares += values * values
        squared_residual = row.squared_norm - reduce_sum(squares)
        margin = row.error * (TWO * row.norm + row.error) + RELATIVE_MARGIN * row.norm * row.norm
        row.residual_low = np.sqrt(max(squared_residual - margin, ZERO))
        row.residual_high = np.sqrt(max(squared_residual + margin, ZERO)) + ABSOLUTE_MARGIN
