"""Splits a search into kernel calls and threads, and implements the verdict and threshold modes."""

from __future__ import annotations

import threading
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from refbank.compute.compiler import compile_cached
from refbank.compute.structs import (
    Struct,
    bind_structs,
    create_struct,
    view_struct,
)
from refbank.compute.threads import get_job_runner, map_in_threads, run_on_threads
from refbank.forks import cached_property
from refbank.search.cpu.format.homes import encode_homes
from refbank.search.cpu.format.layout import SKETCH_AXES
from refbank.search.cpu.format.partition import Indices, sort_labels
from refbank.search.cpu.format.scope import Scope
from refbank.search.cpu.indexing.strata import MIN_NORM, compute_norms
from refbank.search.cpu.query.cascade import create_schedule, is_finished, search_batch
from refbank.search.cpu.query.deferral import NO_DEFERRAL, DeferredSearch
from refbank.search.cpu.query.samples import SAMPLE_SIZES
from refbank.search.cpu.query.schedule import NEVER
from refbank.search.cpu.query.ties import MAX_TIED_NORM_RATIO
from refbank.search.cpu.query.workspace import (
    BATCH_QUERIES,
    MAX_BATCH_QUERIES,
    QUERY,
    SEARCH,
    acquire_workspace,
    release_workspace,
)
from refbank.search.cpu.runtime.cancellation import Cancellation
from refbank.search.cpu.runtime.tiles import request_tiles
from refbank.vectors import Distances, VectorIds, Vectors

# Each thread takes whole batches if there are this many for it. Otherwise, they share each batch.
MIN_THREAD_BATCHES = 2
# The pairs of a query and a row that amortize one more thread, and a query's fixed cost in rows.
MIN_THREAD_PAIRS, QUERY_COST_ROWS = 2**21, 2**15
MIN_VERDICT_QUERIES = 8
MIN_LEAF_PLANE_QUERIES = 2048  # Fewer do not amortize deriving the leaf planes.
MIN_TILE_VISITORS = 48  # Fewer would leave most of each AMX tile empty.
MIN_HOME_CELLS = 64  # Fewer centers are as fast to scan as their sketches.
HOME_QUERIES_PER_CELL = 16  # Fewer queries do not amortize measuring the exclusion radii.
# Exclusion radius / typical radius. A smaller one settles few patches; a larger is slow to measure.
MIN_EXCLUSION_RATIO, MAX_EXCLUSION_RATIO = 1.25, 2.0

_NEW_QUERY = QUERY.allocate(1)
_NEW_QUERY[["distance", "row_id", "excluded_row_id", "home_column"]] = np.inf, -1, -1, -1
_NEW_QUERY["smaller_excluded_row_id"] = -1


class Search:
    """One search. Its methods lower `distance` and set `row_id` in the records of `queries`."""

    def __init__(
        self,
        scopes: Sequence[Scope],
        patches: Vectors,
        thread_count: int,
        cancellation: Cancellation,
    ) -> None:
        cancellation.raise_if_cancelled()
        self._scopes, self._patches, self._thread_count = scopes, patches, thread_count
        self._cancellation = cancellation
        self._query_bytes = np.frombuffer(bytearray(_NEW_QUERY.tobytes()) * len(patches), np.uint8)
        self.queries: NDArray[Any] = np.frombuffer(self._query_bytes, QUERY.record_dtype)

    @cached_property
    def _norms(self) -> Distances:
        return compute_norms(self._patches)

    def find_nearest(
        self,
        selection: Indices | None = None,
        *,
        sufficient_distance: float = 0.0,
        is_seed_only: bool = False,
    ) -> None:
        """Search for the patches in `selection`, or for all.

        A result is only an upper bound if it is below `sufficient_distance` or `is_seed_only`.
        """
        if len(self._scopes) == 1 and self._scopes[0].norm_range.high > MIN_NORM:
            self._search_scope(self._scopes[0], selection, sufficient_distance, is_seed_only)
            return
        if selection is None:
            selection = np.arange(len(self._patches))
        norms = self._norms[selection]
        bounds = np.array([scope.norm_range.bound_distances(norms) for scope in self._scopes])
        # A patch starts in the stratum of its own norm, whose result usually rules out the others.
        first_scopes = np.maximum(bounds, 0).argmin(axis=0)
        for is_first in True, False:
            for number, scope in enumerate(self._scopes):
                is_due = (first_scopes == number) == is_first
                is_due &= bounds[number] <= self.queries["distance"][selection]
                if is_seed_only:
                    is_due &= self.queries["row_id"][selection] < 0
                may_tie = is_due & (scope.norm_range.high <= MAX_TIED_NORM_RATIO * norms)
                due = selection[is_due & ~may_tie]
                if may_tie.any():
                    untied = scope.get_tied_rows(self._cancellation).settle_queries(
                        self._patches, self.queries, selection[may_tie]
                    )
                    due = np.append(due, untied)
                if len(due):
                    self.queries["home_column"] = -1
                    self._search_scope(scope, due, sufficient_distance, is_seed_only)

    def _search_scope(
        self,
        scope: Scope,
        selection: Indices | None,
        sufficient_distance: float = 0.0,
        is_seed_only: bool = False,
    ) -> None:
        if selection is not None and len(selection) == len(self._patches):
            selection = None  # avoids a copy of the patches
        scope.query_count += len(self._patches if selection is None else selection)
        if scope.query_count > HOME_QUERIES_PER_CELL * scope.cell_count:
            prepare_homes(scope, self._thread_count, self._cancellation)
        if scope.query_count > MIN_LEAF_PLANE_QUERIES or scope.has_leaf_planes:
            scope.derive_lazy_arrays(self._thread_count, self._cancellation)
        batches = self._split_batches(scope, selection)
        run_batch = partial(self._search_batch, scope, sufficient_distance, is_seed_only)
        if len(batches) >= MIN_THREAD_BATCHES * self._thread_count:
            map_in_threads(partial(run_batch, 1), batches, self._thread_count)
        else:
            for batch in batches:
                run_batch(self._thread_count, batch)
        self._cancellation.raise_if_cancelled()

    def _search_batch(
        self,
        scope: Scope,
        sufficient_distance: float,
        is_seed_only: bool,
        thread_limit: int,
        batch: Indices | slice,
    ) -> None:
        """Search one batch on at most `thread_limit` threads."""
        if self._cancellation.is_cancelled:
            return
        patches, queries = self._patches[batch], self.queries[batch]
        run_kernel = partial(self._run_kernel, sufficient_distance, is_seed_only, thread_limit)
        if scope.rows.are_resident:
            run_kernel(scope, patches, queries, NO_DEFERRAL)
        else:
            accepted_distance = np.inf if is_seed_only else sufficient_distance
            DeferredSearch(
                run_kernel, scope, accepted_distance, thread_limit, self._cancellation
            ).search_batch(patches, queries)
        if not isinstance(batch, slice):
            self.queries[batch] = queries

    def _run_kernel(
        self,
        sufficient_distance: float,
        is_seed_only: bool,
        thread_limit: int,
        scope: Scope,
        patches: Vectors,
        queries: NDArray[Any],
        deferral: Struct,
    ) -> None:
        useful_count = len(queries) * (scope.row_count + QUERY_COST_ROWS) // MIN_THREAD_PAIRS
        thread_count = max(1, min(thread_limit, useful_count))
        min_sizes = (
            *scope.workspace_sizes,
            BATCH_QUERIES if len(queries) <= BATCH_QUERIES else MAX_BATCH_QUERIES,
        )
        sizes, workspace = acquire_workspace(min_sizes)
        search = create_struct(
            SEARCH,
            workspace=workspace,
            shared=workspace.get_field("shared"),
            schedule=create_schedule(),
            thread_count=thread_count,
            slice_nanoseconds=0,
            is_awaited=False,
            subindex_count=len(scope.partitions),
            subindexes=scope.subindexes,
            sites_count=scope.sites_count,
            homes=scope.homes,
            column_count=sum(scope.column_counts),
            dimension=self._patches.shape[1],
            patches=patches,
            patch_count=len(queries),
            queries=queries,
            sufficient_distance=sufficient_distance,
            is_seed_only=is_seed_only,
            min_tile_visitors=MIN_TILE_VISITORS if request_tiles() else NEVER,
            deferral=deferral,
            cancellation_flags=self._cancellation.flags,
        )
        run_slice = _SearchSlice(search, min_sizes)
        if (run_job := get_job_runner()) is not None:
            run_job(run_slice)
        else:
            run_on_threads(lambda _: run_slice(0.0), thread_count, thread_limit)
        release_workspace(sizes, workspace)

    def _split_batches(self, scope: Scope, selection: Indices | None) -> Sequence[Indices | slice]:
        """Return batches of patches that are near each other, so that they share leaf reads."""
        count = len(self._patches if selection is None else selection)
        batch_count = -(-count // BATCH_QUERIES)
        if batch_count <= 1 or (count <= MAX_BATCH_QUERIES and get_job_runner()):
            return [slice(None)] if selection is None else [selection]
        if scope.cell_count == 1:
            batches = np.array_split(np.arange(count), batch_count)
            if selection is None:
                return [slice(batch[0], batch[-1] + 1) for batch in batches]
            return [selection[batch] for batch in batches]
        patches = self._patches if selection is None else self._patches[selection]
        labels, scores, first_label = np.zeros(count, np.int64), np.full(count, np.inf), 0
        for partition, column_count in zip(scope.partitions, scope.column_counts, strict=True):
            cells, cell_scores = partition.center_codes.find_nearest(patches, self._thread_count)
            is_nearer = cell_scores < scores
            labels[is_nearer] = first_label + cells[is_nearer]
            scores[is_nearer] = cell_scores[is_nearer]
            first_label += column_count
        order = sort_labels(labels)
        return np.array_split(order if selection is None else selection[order], batch_count)

    def find_beyond(self, sufficient_distance: float) -> None:
        """Make the nearest distances of at least `sufficient_distance` exact."""
        scope, count = max(self._scopes, key=lambda scope: scope.row_count), len(self._patches)
        # A sample misses most of many separate clusters, and their home cells are as fast.
        has_many_homes = scope.homes.get_field("count") > SAMPLE_SIZES[0]
        samples = [] if has_many_homes else scope.get_samples(self._cancellation)
        selections = [np.empty(0, np.int64)]
        for start in range(0, count, BATCH_QUERIES):
            self._cancellation.raise_if_cancelled()
            selection = np.arange(start, min(start + BATCH_QUERIES, count))
            for sample in samples:
                if len(selection):
                    selection = sample.settle_queries(
                        self._patches, self.queries, selection, sufficient_distance
                    )
            selections.append(selection)
        selection = np.concatenate(selections)
        scope.query_count += count - len(selection)  # They would gain from home cells too.
        if len(selection):
            self.find_nearest(selection, sufficient_distance=sufficient_distance)

    def find_farthest(self, top_count: int) -> None:
        """Make the `top_count` largest nearest distances exact.

        A patch is dropped as soon as any row is nearer to it than `top_count` exact distances.
        """
        self.find_nearest(is_seed_only=True)
        order = np.argsort(-self.get_distances(), kind="stable")
        first, others = np.split(order, [max(3 * top_count, MIN_VERDICT_QUERIES)])
        self.find_nearest(first)
        threshold = float(np.sort(self.get_distances()[first])[-top_count])
        others = others[self.get_distances()[others] >= threshold]
        self.find_nearest(others, sufficient_distance=threshold)

    def get_distances(self) -> Distances:
        return self.get_results()[0]

    def get_results(self) -> tuple[Distances, VectorIds]:
        """Return the distances and row IDs, with infinity for the patches that have no row yet."""
        results = np.empty(len(self.queries)), np.empty(len(self.queries), np.int64)
        _copy_results(self._query_bytes, *results)
        return results


@partial(compile_cached, nogil=False)
def _copy_results(argument: Any, distances: Distances, row_ids: VectorIds) -> None:
    """NumPy would release the GIL three times for this."""
    queries = view_struct(argument, QUERY)
    for index in range(len(distances)):
        row_ids[index] = queries[index].row_id
        distances[index] = np.inf if row_ids[index] < 0 else queries[index].distance


class _SearchSlice:
    """The `Slice` of one kernel call. With `seconds=0`, it runs to the end."""

    def __init__(self, search: Struct, min_sizes: tuple[int, ...]) -> None:
        self._search, self._min_sizes, self._owner_id = search, min_sizes, threading.get_ident()
        self._schedule, self.thread_count = map(search.get_field, ("schedule", "thread_count"))

    @property
    def cpu_seconds(self) -> float:
        return float(self._schedule["cpu_nanoseconds"][0]) / 1e9

    def __call__(self, seconds: float, other_jobs: Sequence[_SearchSlice] = ()) -> bool:
        return self.prepare_call(seconds, other_jobs, threading.get_ident() == self._owner_id)()

    def prepare_call(
        self, seconds: float, other_jobs: Sequence[_SearchSlice], is_owner: bool = False
    ) -> Callable[[], bool]:
        jobs = (self, *other_jobs)
        fields: dict[str, Struct | int] = {"slice_nanoseconds": int(1e9 * seconds)}
        # The slots in the search's own workspace are shared, so it serves no other search.
        if borrows := bool(other_jobs) or not is_owner:
            min_sizes = tuple(map(max, zip(*(job._min_sizes for job in jobs), strict=True)))
            sizes, workspace = acquire_workspace(min_sizes)
            fields["workspace"] = workspace
        searches = [
            job._search.replace_fields(
                thread_count=job.thread_count, is_awaited=is_owner and job is self, **fields
            )
            for job in jobs
        ]
        run_kernel = bind_structs(search_batch, searches)

        def run_call() -> bool:
            run_kernel()
            if borrows:
                release_workspace(sizes, workspace)
            return is_finished(self._schedule)

        return run_call


def prepare_homes(scope: Scope, thread_count: int, cancellation: Cancellation) -> None:
    """Call `measure_homes` until it has succeeded once, if the scope is large enough to gain."""
    if not scope.home_lock.acquire(blocking=False):
        return
    if scope.cell_count >= MIN_HOME_CELLS and scope.partitions[0].dimension >= SKETCH_AXES:
        try:
            measure_homes(scope, thread_count, cancellation)
        except BaseException:
            scope.home_lock.release()
            raise


def measure_homes(
    scope: Scope, thread_count: int = 1, cancellation: Cancellation | None = None
) -> None:
    """Set `scope.homes`, by searching for each center outside its own cell."""
    dimension = scope.partitions[0].dimension
    centers = np.concatenate([partition.centers[:, :dimension] for partition in scope.partitions])
    radii = np.concatenate([partition.cells["typical_radius"] for partition in scope.partitions])
    pairs = zip(scope.partitions, scope.column_counts, strict=True)
    is_cell = [np.arange(count) < len(partition.cells) for partition, count in pairs]
    columns = np.flatnonzero(np.concatenate(is_cell))
    search = Search([scope], centers, thread_count, cancellation or Cancellation())
    search.queries["distance"] = MAX_EXCLUSION_RATIO * np.minimum(radii, np.quantile(radii, 0.9))
    search.queries["home_column"] = columns
    search._search_scope(scope, None)
    exclusion_radii = search.queries["distance"]
    is_home = exclusion_radii > MIN_EXCLUSION_RATIO * radii
    if is_home.mean() >= 0.5:
        scope.homes = encode_homes(centers[is_home], columns[is_home], exclusion_radii[is_home])
