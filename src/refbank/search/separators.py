"""Hyperplanes that separate each component from each cell, where balls overlap too much.

A separator's normal points from the cell's center to the component's mean, but avoids the axes
along which the cell's rows vary. Its support is the largest height of any of those rows. A query
uses the separators of its own component.
"""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from refbank.search.centers import CenterCodes, find_minimum_index, score_centers
from refbank.search.compiler import compile_function
from refbank.search.layout import CODE_OFFSET, LEAF_ROWS, ROW_CODE_LIMIT, SEPARATORS, count_blocks
from refbank.search.products import STEP_BYTES, multiply_tile
from refbank.search.projection import ABSOLUTE_MARGIN, RELATIVE_MARGIN, ROUND_DOWN, ROUND_UP, ZERO
from refbank.search.simd import convert_to_float, load_vector, select_maximum, store_vector
from refbank.search.structs import Pointer, Struct, StructPointer, allocate_aligned, create_struct
from refbank.vectors import Vectors

# Exceeds the error of a float32 product of 4,096 elements with a unit vector, in any order.
HEIGHT_MARGIN = 2.0**-11
HEIGHT_BATCH_ROWS = 2048


@dataclass(frozen=True)
class Separators:
    """The arrays of `layout.SEPARATORS`."""

    center_codes: CenterCodes
    component_cells: NDArray[np.int64]
    normals: NDArray[np.uint8]
    scales: NDArray[np.float32]

    @classmethod
    def encode(
        cls,
        sites: CenterCodes,
        component_cells: NDArray[np.int64],
        cell_count: int,
        cell_normals: Iterable[NDArray[np.float64]],
    ) -> Separators:
        """Quantize each cell's normals of any length, which have shape (component, dimension)."""
        count, block_count = len(component_cells), count_blocks(cell_count, LEAF_ROWS)
        normals = allocate_aligned(count * block_count * LEAF_ROWS * len(sites.origin), np.uint8)
        normals = normals.reshape(count, block_count, -1, LEAF_ROWS, 4)
        scales = np.zeros((count, block_count * LEAF_ROWS), np.float32)
        codes = np.zeros((count, len(sites.origin)))
        for cell, values in enumerate(cell_normals):
            magnitudes = np.maximum(np.abs(values).max(axis=1, keepdims=True), 1e-100)
            codes[:, : sites.dimension] = np.rint(values / magnitudes * ROW_CODE_LIMIT)
            block, lane = divmod(cell, LEAF_ROWS)
            normals[:, block, :, lane] = (codes + CODE_OFFSET).reshape(count, -1, 4)
            scales[:, cell] = ROUND_DOWN / np.maximum(np.linalg.norm(codes, axis=1), 1)
        return cls(sites, component_cells, normals, scales)

    def decode_normals(self, cell: int) -> Vectors:
        """Return the normal of `cell` for each component; none is longer than 1."""
        (block, lane), dimension = divmod(cell, LEAF_ROWS), self.center_codes.dimension
        codes = self.normals[:, block, :, lane].reshape(len(self.scales), -1)[:, :dimension]
        return (codes.astype(np.float32) - CODE_OFFSET) * self.scales[:, cell, None]

    def measure_supports(self, cell: int, rows: Vectors) -> NDArray[np.float32]:
        """Return for each component an upper bound on the heights of the `rows` of `cell`."""
        normals, dimension = self.decode_normals(cell), rows.shape[1]
        supports = np.full(len(normals), -np.inf, np.float32)
        for start in range(0, len(rows), HEIGHT_BATCH_ROWS):
            offsets = rows[start : start + HEIGHT_BATCH_ROWS] - self.center_codes.origin[:dimension]
            norm = np.sqrt(np.einsum("ij,ij->i", offsets, offsets).max())
            margin = HEIGHT_MARGIN * norm + ABSOLUTE_MARGIN
            supports = np.maximum(supports, (offsets @ normals.T).max(axis=0) + margin)
        return supports

    @cached_property
    def struct(self) -> Struct:
        return create_struct(
            SEPARATORS,
            center_codes=self.center_codes.struct,
            component_cells=self.component_cells,
            normals=self.normals,
            scales=self.scales,
        )


@compile_function
def bound_cells(
    search: StructPointer, part: StructPointer, query_indices: Pointer, count: int, bounds: Pointer
) -> None:
    """Write lower bounds on the squared distances from `count` queries to the rows of each cell.

    The cell of a query's own component gets -1. The rows of `bounds` have `search.column_count`
    elements, and `count` is at most `CENTER_BATCH_ROWS`.
    """
    separators, block_count = part.separators, part.center_codes.block_count
    sites, buffers = separators.center_codes, search.workspace.center_buffers
    scores, stride = search.workspace.plane_scores, sites.block_count * LEAF_ROWS
    score_centers(sites, search.patches, query_indices, count, buffers, scores, stride)
    for index in range(count):
        row, codes = buffers.rows[index], buffers.codes + index * sites.width
        component = find_minimum_index(scores + index * stride, stride)
        error = row.error * ROUND_UP + RELATIVE_MARGIN * np.sqrt(row.term)
        for block_index in range(block_count):
            first = (component * block_count + block_index) * LEAF_ROWS
            normals = separators.normals + first * sites.width
            upcoming = normals + LEAF_ROWS * sites.width
            prefetch_step = LEAF_ROWS * STEP_BYTES if block_index + 1 < block_count else 0
            (products,) = multiply_tile(
                normals, LEAF_ROWS, sites.dimension, (codes,), (row.bias,), upcoming, prefetch_step
            )
            heights = convert_to_float(products) * load_vector(separators.scales + first, LEAF_ROWS)
            supports = load_vector(part.supports + first, LEAF_ROWS)
            gaps = select_maximum(heights * (row.factor / -2) - supports - error, ZERO)
            store_vector(bounds + block_index * LEAF_ROWS, gaps * gaps)
        if separators.component_cells[component]:
            bounds[separators.component_cells[component]] = -1
        bounds = bounds + search.column_count
