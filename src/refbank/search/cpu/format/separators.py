"""Hyperplanes that separate each component from each cell, where balls overlap too much.

A separator's normal points from the cell's center to the component's mean, but avoids the axes
along which the cell's rows vary. Its support is the largest height of any of those rows. A query
uses the separators of its own component.
"""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from refbank.forks import cached_property
from refbank.search.cpu.format.centers import (
    CENTER_BATCH_ROWS,
    CenterCodes,
    find_minimum_index,
    score_centers,
)
from refbank.search.cpu.format.layout import (
    CODE_OFFSET,
    LEAF_ROWS,
    ROW_CODE_LIMIT,
    SEPARATORS,
    count_blocks,
)
from refbank.search.cpu.format.projection import (
    ABSOLUTE_MARGIN,
    INFINITY,
    RELATIVE_MARGIN,
    ROUND_DOWN,
    ROUND_UP,
)
from refbank.search.cpu.runtime.compiler import compile_function, compile_inline
from refbank.search.cpu.runtime.products import STEP_BYTES, multiply_tile
from refbank.search.cpu.runtime.simd import (
    convert_to_float,
    load_vector,
    select_maximum,
    store_vector,
)
from refbank.search.cpu.runtime.structs import (
    Pointer,
    Struct,
    StructPointer,
    allocate_aligned,
    create_struct,
)
from refbank.vectors import Vectors

# Exceeds the error of a float32 product of 4,096 elements with a unit vector, in any order.
HEIGHT_MARGIN = 2.0**-11
HEIGHT_BATCH_ROWS = 2048
BLOCK_CELLS = 16


@dataclass(frozen=True)
class Separators:
    """The arrays of `layout.SEPARATORS`. Heights are measured from `robust_codes.origin`."""

    center_codes: CenterCodes
    robust_codes: CenterCodes
    component_cells: NDArray[np.int64]
    normals: NDArray[np.uint8]
    scales: NDArray[np.float32]

    @classmethod
    def encode(
        cls,
        sites: CenterCodes,
        robust_sites: CenterCodes,
        component_cells: NDArray[np.int64],
        cell_count: int,
        cell_normals: Iterable[NDArray[np.float64]],
    ) -> Separators:
        """Quantize each cell's normals of any length, which have shape (component, dimension)."""
        count, block_count = len(component_cells), count_blocks(cell_count, BLOCK_CELLS)
        normals = allocate_aligned(count * block_count * BLOCK_CELLS * len(sites.origin), np.uint8)
        normals = normals.reshape(count, block_count, -1, BLOCK_CELLS, 4)
        scales = np.zeros((count, block_count * BLOCK_CELLS), np.float32)
        codes = np.zeros((count, len(sites.origin)))
        for cell, values in enumerate(cell_normals):
            magnitudes = np.maximum(np.abs(values).max(axis=1, keepdims=True), 1e-100)
            codes[:, : sites.dimension] = np.rint(values / magnitudes * ROW_CODE_LIMIT)
            block, lane = divmod(cell, BLOCK_CELLS)
            normals[:, block, :, lane] = (codes + CODE_OFFSET).reshape(count, -1, 4)
            scales[:, cell] = ROUND_DOWN / np.maximum(np.linalg.norm(codes, axis=1), 1)
        return cls(sites, robust_sites, component_cells, normals, scales)

    def decode_normals(self, cell: int) -> Vectors:
        """Return the normal of `cell` for each component; none is longer than 1."""
        (block, lane), dimension = divmod(cell, BLOCK_CELLS), self.center_codes.dimension
        codes = self.normals[:, block, :, lane].reshape(len(self.scales), -1)[:, :dimension]
        return (codes.astype(np.float32) - CODE_OFFSET) * self.scales[:, cell, None]

    def measure_supports(self, cell: int, rows: Vectors) -> NDArray[np.float32]:
        """Return for each component an upper bound on the heights of the `rows` of `cell`."""
        normals, dimension = self.decode_normals(cell), rows.shape[1]
        supports = np.full(len(normals), -np.inf, np.float32)
        for start in range(0, len(rows), HEIGHT_BATCH_ROWS):
            offsets = rows[start : start + HEIGHT_BATCH_ROWS] - self.robust_codes.origin[:dimension]
            norm = np.sqrt(np.einsum("ij,ij->i", offsets, offsets).max())
            margin = HEIGHT_MARGIN * norm + ABSOLUTE_MARGIN
            supports = np.maximum(supports, (offsets @ normals.T).max(axis=0) + margin)
        return supports

    @cached_property
    def struct(self) -> Struct:
        return create_struct(
            SEPARATORS,
            center_codes=self.center_codes.struct,
            robust_codes=self.robust_codes.struct,
            column_count=self.scales.shape[1],
            component_cells=self.component_cells,
            normals=self.normals,
            scales=self.scales,
        )


@compile_inline
def _bound_query(
    subindex: StructPointer, component: int, row: StructPointer, codes: Pointer, bounds: Pointer
) -> None:
    """Write the bounds of one query, given its `CODED_ROW` and its codes."""
    separators, sites = subindex.separators, subindex.separators.center_codes
    error = row.error * ROUND_UP + RELATIVE_MARGIN * np.sqrt(row.term)
    for column in range(0, separators.column_count, BLOCK_CELLS):
        first = component * separators.column_count + column
        normals = separators.normals + first * sites.width
        upcoming, step = normals + BLOCK_CELLS * sites.width, BLOCK_CELLS * STEP_BYTES
        (products,) = multiply_tile(
            normals, BLOCK_CELLS, sites.dimension, (codes,), (row.bias,), upcoming, step
        )
        heights = convert_to_float(products) * load_vector(separators.scales + first, BLOCK_CELLS)
        gaps = (
            heights * (row.factor / -2)
            - load_vector(subindex.supports + first, BLOCK_CELLS)
            - error
        )
        # Every reach exceeds this minimum, but the cell does not count as containing the query.
        gaps = select_maximum(gaps, ABSOLUTE_MARGIN / 2)
        store_vector(bounds + column, gaps * gaps)
    for column in range(separators.column_count, subindex.center_codes.block_count * LEAF_ROWS):
        bounds[column] = INFINITY


@compile_inline
def _sort_by_counting(
    keys: Pointer, count: int, ends: Pointer, key_limit: int, order: Pointer
) -> None:
    """Write the indices that sort `keys[:count]` to `order`. `ends[:key_limit]` is scratch."""
    for key in range(key_limit):
        ends[key] = 0
    for index in range(count):
        ends[keys[index]] += 1
    for key in range(1, key_limit):
        ends[key] += ends[key - 1]
    for index in range(count):
        ends[keys[index]] -= 1
        order[ends[keys[index]]] = index


@compile_function
def bound_cells(
    search: StructPointer,
    subindex: StructPointer,
    queries: Pointer,
    open_count: int,
    bounds: Pointer,
) -> None:
    """Write lower bounds on the squared distances from `queries` to each cell's rows.

    The cell of a query's nearest site gets -1, and that of its nearest robust site 0. Each row of
    `bounds` has `search.column_count` elements.
    """
    workspace, separators, sites = (
        search.workspace,
        subindex.separators,
        subindex.separators.center_codes,
    )
    buffers, scores, stride = (
        workspace.center_buffers,
        workspace.plane_scores,
        sites.block_count * LEAF_ROWS,
    )
    components, order, ends = (
        workspace.query_components,
        workspace.query_order,
        workspace.component_ends,
    )
    for first in range(0, open_count, CENTER_BATCH_ROWS):
        count, indices = min(CENTER_BATCH_ROWS, open_count - first), queries + first
        score_centers(sites, search.patches, indices, count, buffers, scores, stride)
        for index in range(count):
            components[first + index] = find_minimum_index(scores + index * stride, stride)
    # In this order, the queries of one component share one read of its normals.
    _sort_by_counting(components, open_count, ends, stride, order)
    for index in range(open_count):
        workspace.members[index] = queries[order[index]]
    for first in range(0, open_count, CENTER_BATCH_ROWS):
        count, indices = min(CENTER_BATCH_ROWS, open_count - first), workspace.members + first
        score_centers(
            separators.robust_codes, search.patches, indices, count, buffers, scores, stride
        )
        for index in range(count):
            position = order[first + index]
            component, target = int(components[position]), bounds + position * search.column_count
            _bound_query(
                subindex,
                component,
                buffers.rows[index],
                buffers.codes + index * sites.width,
                target,
            )
            robust_component = find_minimum_index(scores + index * stride, stride)
            cells = separators.component_cells
            if cells[robust_component] > 0:
                target[cells[robust_component]] = 0
            if cells[component] > 0:
                target[cells[component]] = -1
