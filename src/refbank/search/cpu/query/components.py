"""Finds each query's component, whose separators then bound the query's distance to each cell."""

from __future__ import annotations

import numpy as np

from refbank.compute.compiler import compile_function, compile_inline
from refbank.compute.simd import (
    convert_to_float,
    load_vector,
    select_maximum,
    store_vector,
)
from refbank.compute.structs import Pointer, StructPointer
from refbank.search.cpu.format.centers import CENTER_BATCH_ROWS, find_minimum_index, score_centers
from refbank.search.cpu.format.layout import LEAF_ROWS
from refbank.search.cpu.format.projection import (
    ABSOLUTE_MARGIN,
    INFINITY,
    RELATIVE_MARGIN,
    ROUND_UP,
)
from refbank.search.cpu.format.separators import BLOCK_CELLS
from refbank.search.cpu.runtime.products import STEP_BYTES, multiply_tile


@compile_inline
def _find_separators(search: StructPointer, sites_number: int) -> StructPointer:
    subindex = search.subindexes
    while subindex.sites_number != sites_number:
        subindex = subindex[1]
    return subindex.separators


@compile_inline
def _score_sites(search: StructPointer, sites: StructPointer, queries: Pointer, count: int) -> int:
    """Write one row of `plane_scores` for each of `queries[:count]`, and return its length."""
    workspace, stride = search.workspace, sites.block_count * LEAF_ROWS
    buffers, scores = workspace.center_buffers, workspace.plane_scores
    score_centers(sites, search.patches, queries, count, buffers, scores, stride)
    return int(stride)


@compile_function
def assign_components(search: StructPointer, start: int, end: int) -> None:
    """Set the `query_components` of a range of the open queries."""
    for first in range(start, end, CENTER_BATCH_ROWS):
        count, queries = min(CENTER_BATCH_ROWS, end - first), search.shared.open_queries + first
        for sites_number in range(search.sites_count):
            sites = _find_separators(search, sites_number).center_codes
            components = search.shared.query_components + sites_number * search.patch_count
            stride = _score_sites(search, sites, queries, count)
            for index in range(count):
                scores = search.workspace.plane_scores + index * stride
                components[queries[index]] = find_minimum_index(scores, stride)


@compile_inline
def sort_by_component(search: StructPointer) -> None:
    """Reorder the open queries, so that those of a component share one read of its normals."""
    queries, components = search.shared.open_queries, search.shared.query_components
    copies, ends = search.workspace.members, search.workspace.component_ends
    component_limit = _find_separators(search, 0).center_codes.block_count * LEAF_ROWS
    for component in range(component_limit):
        ends[component] = 0
    for index in range(search.schedule.open_count):
        copies[index] = queries[index]
        ends[components[queries[index]]] += 1
    for component in range(1, component_limit):
        ends[component] += ends[component - 1]
    for index in range(search.schedule.open_count):
        component = components[copies[index]]
        ends[component] -= 1
        queries[ends[component]] = copies[index]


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


@compile_function
def bound_cells(search: StructPointer, sites_number: int, start: int, end: int) -> None:
    """Write a range of the open queries' `center_scores` for each subindex with these sites.

    A score is a lower bound on the squared distance to the cell's rows. The cell of a query's
    nearest site gets -1, and that of its nearest robust site 0.
    """
    shared, buffers = search.shared, search.workspace.center_buffers
    sites = _find_separators(search, sites_number).robust_codes
    components = shared.query_components + sites_number * search.patch_count
    for first in range(start, end, CENTER_BATCH_ROWS):
        count, queries = min(CENTER_BATCH_ROWS, end - first), shared.open_queries + first
        stride = _score_sites(search, sites, queries, count)
        for index in range(count):
            component, codes = int(components[queries[index]]), buffers.codes + index * sites.width
            scores = search.workspace.plane_scores + index * stride
            robust_component = find_minimum_index(scores, stride)
            bounds = shared.center_scores + (first + index) * search.column_count
            for subindex_number in range(search.subindex_count):
                subindex = search.subindexes[subindex_number]
                if subindex.sites_number == sites_number:
                    _bound_query(subindex, component, buffers.rows[index], codes, bounds)
                    cells = subindex.separators.component_cells
                    if cells[robust_component] > 0:
                        bounds[cells[robust_component]] = 0
                    if cells[component] > 0:
                        bounds[cells[component]] = -1
                bounds = bounds + subindex.center_codes.block_count * LEAF_ROWS
