"""Removes a cell's members that are too far from its subspace, before they are projected.

No row is nearer to a query than the difference of their distances to the subspace. Where the balls
of many cells overlap, that rules out most of them. See `format/coarse_bases.py`.
"""

from __future__ import annotations

import numpy as np

from refbank.compute.compiler import compile_function, compile_inline
from refbank.compute.simd import (
    convert_to_float,
    create_zeros,
    load_vector,
    map_tuple,
    reduce_sum,
    store_vector,
)
from refbank.compute.structs import Pointer, StructPointer
from refbank.search.cpu.format.layout import CODE_OFFSET, PANEL_AXES
from refbank.search.cpu.format.projection import (
    ROUND_UP,
    TILE_ROWS,
    TWO,
    compute_norm_bound,
    find_largest_magnitude,
    quantize_values,
    subtract_center,
)
from refbank.search.cpu.runtime.products import (
    QUERY_CODE_LIMIT,
    STEP_BYTES,
    multiply_bytes,
    multiply_tile,
)

MIN_TESTED_MEMBERS = 8  # Fewer do not amortize reading another copy of the basis.
_TILE_VALUES = TILE_ROWS * PANEL_AXES


@compile_function
def encode_queries(
    search: StructPointer, subindex: StructPointer, queries: Pointer, count: int
) -> None:
    """Quantize the offsets of `queries[:count]` from the subindex's origin."""
    shared, offsets = search.shared, search.workspace.center_buffers.offsets
    origin, width = subindex.center_codes.origin, subindex.partition.width
    for index in range(count):
        position = subindex.coarse_number * search.patch_count + queries[index]
        record, patch = (
            shared.coarse_queries[position],
            search.patches + queries[index] * search.dimension,
        )
        subtract_center(patch, origin, search.dimension, width, offsets)
        record.scale = find_largest_magnitude(offsets, width) / np.float32(QUERY_CODE_LIMIT)
        codes = shared.coarse_codes + position * width
        code_sum, record.square, record.error = quantize_values(offsets, width, record.scale, codes)
        record.bias, record.norm = -CODE_OFFSET * int(code_sum), compute_norm_bound(record.square)


@compile_inline
def _get_codes(query: int, codes: Pointer, width: int) -> Pointer:
    return codes + query * width


@compile_inline
def _get_bias(query: int, records: StructPointer) -> np.int32:
    return np.int32(records[query].bias)


@compile_function
def select_members(
    search: StructPointer, subindex: StructPointer, cell_index: int, members: Pointer, count: int
) -> int:
    """Move those of `members[:count]` that may reach the cell to the front; return how many."""
    cell = subindex.coarse_bases.cells[cell_index]
    if cell.start < 0:
        return count
    width, rank = subindex.partition.width, subindex.partition.cells[cell_index].rank
    first_position = subindex.coarse_number * search.patch_count
    records = search.shared.coarse_queries[first_position]
    query_codes = search.shared.coarse_codes + first_position * width
    basis, squares = subindex.coarse_bases.codes + cell.start, search.workspace.projection.offsets
    kept_count = 0
    for first in range(0, count, TILE_ROWS):
        tile, last = members + first, min(TILE_ROWS, count - first) - 1
        queries = (
            tile[0],
            tile[min(1, last)],
            tile[min(2, last)],
            tile[min(3, last)],
            tile[min(4, last)],
            tile[min(5, last)],
            tile[min(6, last)],
            tile[last],
        )
        codes = map_tuple(_get_codes, queries, query_codes, width)
        biases = map_tuple(_get_bias, queries, records)
        store_vector(squares, create_zeros(_TILE_VALUES))
        step = 0 if first else PANEL_AXES * STEP_BYTES
        for axis in range(0, rank, PANEL_AXES):
            panel = basis + axis * width
            upcoming = panel + (rank + 1) * width  # The next cell is usually active too.
            products = multiply_tile(panel, PANEL_AXES, width, codes, biases, upcoming, step)
            for index in range(TILE_ROWS):
                values, target = convert_to_float(products[index]), squares + index * PANEL_AXES
                store_vector(target, load_vector(target, PANEL_AXES) + values * values)
        for index in range(last + 1):
            query = tile[index]
            record = records[query]
            product = multiply_bytes(
                basis + rank * width, query_codes + query * width, record.bias, width
            )
            factor = record.scale * cell.scale
            square = record.square * cell.norm_factor + cell.normal_square
            square -= (
                reduce_sum(load_vector(squares + index * PANEL_AXES, PANEL_AXES)) * factor * factor
            )
            square -= TWO * (np.float32(product) * record.scale * cell.normal_scale)
            square -= TWO * record.norm * cell.normal_error
            reach = search.queries[query].bound + record.error + subindex.residual_radii[cell_index]
            members[kept_count] = query
            kept_count += not square > reach * reach * ROUND_UP
    return kept_count
