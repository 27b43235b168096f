"""Exact search of a scope whose float32 rows are not all in memory, with two rounds of reads.

The kernel reads no row. It lowers a query's bound U to a candidate's distance as *estimated* from
the codes, plus a margin, and lists each candidate with a rigorous lower bound. Every row that is
not listed is therefore farther than the final U. The listed rows are then read and verified.

If the verified distance is at most U, it is exact. Otherwise the estimate was too low, and that
query is searched again with the verified distance as a fixed bound. The estimates thus affect only
speed, never results.

The list has a fixed capacity. Once it is full, the kernel marks rows and queries instead. Each
marked row is then read once, and compared with all marked queries.
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np
from numba import float32, int64
from numba.types import CPointer
from numpy.typing import NDArray

from refbank.compute.atomics import acquire_lock, release_lock
from refbank.compute.compiler import compile_entry_point
from refbank.compute.structs import (
    Struct,
    StructType,
    cast_pointer,
    create_struct,
    view_struct,
)
from refbank.compute.threads import map_in_threads, yield_thread
from refbank.search.cpu.format.partition import Indices
from refbank.search.cpu.format.row_source import count_read_rows
from refbank.search.cpu.format.scope import Scope
from refbank.search.cpu.format.scope_rows import RowBlock
from refbank.search.cpu.format.subindex import Subindex
from refbank.search.cpu.query.reach import is_nearer
from refbank.search.cpu.query.workspace import DEFERRAL, DEFERRED_ROW, QUERY
from refbank.search.cpu.runtime.cancellation import Cancellation
from refbank.search.cpu.runtime.distances import compute_pointer_distance
from refbank.vectors import Vectors

# Relative to an estimate's worst-case error. A smaller one prunes more, but repeats more queries.
ESTIMATE_MARGIN = 0.5
LIST_CAPACITY = 2**18  # 4 MiB, of which a search touches only what it uses
MIN_THREAD_READS = 1024  # A read costs about 1 ms under the GIL, besides 3 us for each row.

VERIFY_TASK = StructType(
    "VerifyTask",
    dimension=int64,
    patches=CPointer(float32),
    queries=QUERY,
    vectors=CPointer(float32),
    row_ids=CPointer(int64),
    pair_count=int64,
    pair_queries=CPointer(int64),
    pair_rows=CPointer(int64),
)

Queries = NDArray[Any]


def _create_deferral(margin: float, capacity: int, query_count: int, row_count: int) -> Struct:
    return create_struct(
        DEFERRAL,
        is_enabled=capacity > 0,
        margin=margin,
        free_count=np.array([capacity], np.int64),
        rows=np.empty(capacity, DEFERRED_ROW.record_dtype),
        marked_queries=np.zeros(query_count, np.uint8),
        marked_rows=np.zeros(row_count, np.uint8),
    )


NO_DEFERRAL = _create_deferral(0, 0, 0, 0)


@dataclass(frozen=True)
class DeferredSearch:
    """A result below `accepted_distance` is the distance to some row, not always the nearest."""

    run_kernel: Callable[[Scope, Vectors, Queries, Struct], None]
    scope: Scope
    accepted_distance: float
    thread_count: int
    cancellation: Cancellation

    def search_batch(self, patches: Vectors, queries: Queries) -> None:
        """Lower `distance` and set `row_id` of `queries`, as the kernel does with resident rows."""
        bounds = self._search_once(patches, queries, ESTIMATE_MARGIN)
        repeated = np.flatnonzero(self._is_open(queries) & (queries["distance"] > bounds))
        if len(repeated):
            self._search_once(patches[repeated], subset := queries[repeated], np.inf)
            queries[repeated] = subset

    def _is_open(self, queries: Queries) -> NDArray[np.bool_]:
        return np.asarray((queries["row_id"] < 0) | (queries["distance"] >= self.accepted_distance))

    def _search_once(self, patches: Vectors, queries: Queries, margin: float) -> NDArray[Any]:
        """Verify the listed rows, and return bounds beyond which all others lie."""
        estimates, position_count = queries.copy(), self.scope.rows.position_count
        deferral = _create_deferral(margin, LIST_CAPACITY, len(queries), position_count)
        self.run_kernel(self.scope, patches, estimates, deferral)
        self.cancellation.raise_if_cancelled()
        # The row with the least estimate goes first, because it usually eliminates the others.
        has_estimate = estimates["distance"] < queries["distance"]
        first_positions = np.where(has_estimate, estimates["row_id"], -1)
        first = np.flatnonzero(has_estimate)
        self._verify_rows(patches, queries, first, first_positions[first])

        free_count = int(deferral.get_field("free_count")[0])
        listed = deferral.get_field("rows")[max(free_count, 0) :]
        limits = np.where(self._is_open(queries), queries["distance"], -np.inf)
        listed = listed[listed["lower_bound"] <= limits[listed["query"]]]
        listed = listed[listed["position"] != first_positions[listed["query"]]]
        self._verify_rows(patches, queries, listed["query"], listed["position"])
        if free_count < 0:
            is_marked = (deferral.get_field("marked_queries") != 0) & self._is_open(queries)
            subset = queries[is_marked]
            self._search_marked_rows(patches[is_marked], subset, deferral.get_field("marked_rows"))
            queries[is_marked] = subset
        bounds: NDArray[Any] = estimates["distance"]
        return bounds

    def _verify_rows(
        self, patches: Vectors, queries: Queries, owners: Indices, positions: Indices
    ) -> None:
        """Update query `owners[i]` with its canonical distance to the row at `positions[i]`."""

        def verify_block(block: RowBlock) -> None:
            if len(positions) > MIN_THREAD_READS:
                yield_thread()
            create_struct(
                VERIFY_TASK,
                dimension=patches.shape[1],
                patches=patches,
                queries=queries,
                vectors=block.read_rows(self.cancellation),
                row_ids=block.row_ids,
                pair_count=len(block.requests),
                pair_queries=owners[block.requests].astype(np.int64),
                pair_rows=block.request_rows,
            ).run_kernel(_verify_pairs)

        size = max(-(-len(positions) // self.thread_count), MIN_THREAD_READS)
        blocks = self.scope.rows.split_blocks(positions, size)
        map_in_threads(verify_block, blocks, self.thread_count)

    def _search_marked_rows(
        self, patches: Vectors, queries: Queries, marks: NDArray[np.uint8]
    ) -> None:
        if len(queries) == 0:
            return
        # A home cell is one of the whole scope.
        home_columns, queries["home_column"] = queries["home_column"].copy(), -1
        size = count_read_rows(patches.shape[1])
        for block in self.scope.rows.split_blocks(np.flatnonzero(marks), size):
            subindex = Subindex.build(block.read_rows(self.cancellation), block.row_ids, 1, 0)
            self.run_kernel(Scope([subindex]), patches, queries, NO_DEFERRAL)
        queries["home_column"] = home_columns


@compile_entry_point
def _verify_pairs(argument: Any) -> None:
    task = view_struct(argument, VERIFY_TASK)
    for pair in range(task.pair_count):
        query, row = task.queries[task.pair_queries[pair]], task.pair_rows[pair]
        patch = task.patches + task.pair_queries[pair] * task.dimension
        vector = task.vectors + row * task.dimension
        distance = compute_pointer_distance(patch, vector, task.dimension)
        acquire_lock(cast_pointer(query, int64))
        if is_nearer(query, distance, task.row_ids[row]):
            query.distance, query.row_id = distance, task.row_ids[row]
        release_lock(cast_pointer(query, int64))
