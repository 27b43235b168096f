"""The public index and search functions."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from refbank.errors import InvalidInputError
from refbank.formats import check_format_version
from refbank.search.cpu.format.layout import FORMAT_VERSION
from refbank.search.cpu.format.partition import Indices
from refbank.search.cpu.format.scope import get_scopes
from refbank.search.cpu.format.segment import Segment
from refbank.search.cpu.format.stored_arrays import pack_arrays, unpack_arrays
from refbank.search.cpu.format.subindex import SIZE_RATIO, Subindex, collect_rows, group_subindexes
from refbank.search.cpu.indexing.strata import NormRange, compute_norms, split_strata
from refbank.search.cpu.indexing.subsets import label_duplicates, split_subsets
from refbank.search.cpu.query.query import Search, prepare_homes
from refbank.search.cpu.runtime.cancellation import Cancellation
from refbank.search.cpu.self_check import check_kernels
from refbank.vectors import Distances, VectorIds, Vectors, convert_to_rows


class ExactIndex:
    """An immutable set of rows with unique ids. Every method is thread-safe."""

    def __init__(self, dimension: int, subindexes: Sequence[Subindex]) -> None:
        self._subindexes = tuple(subindexes)
        self.dimension = dimension
        self.row_count = sum(subindex.live_count for subindex in subindexes)

    @classmethod
    def build(
        cls,
        vectors: ArrayLike,
        *,
        row_ids: ArrayLike | None = None,
        thread_count: int = 1,
        expected_query_count: float = np.inf,
        query_sample: ArrayLike | None = None,
    ) -> ExactIndex:
        """Index a copy of `vectors`. `row_ids` are unique and nonnegative; default: 0, 1, ...

        With `expected_query_count`, the build skips the steps that so few queries do not repay.
        `query_sample` holds typical patches if they differ from `vectors`, as for one shard of a
        bank. Both affect only speed.
        """
        rows = convert_to_rows(vectors, allow_empty=True)
        if row_ids is None:
            ids = np.arange(len(rows))
        else:
            ids = _convert_new_ids(row_ids, len(rows), "row_ids")
        if len(rows) == 0:
            return cls(rows.shape[1], [])
        if query_sample is not None:
            query_sample = convert_to_rows(query_sample, rows.shape[1], name="query_sample")
        subindexes = _build_subindexes(rows, ids, thread_count, expected_query_count, query_sample)
        if expected_query_count == np.inf:
            prepare_homes(get_scopes(subindexes)[0])
        return cls(rows.shape[1], subindexes)

    @classmethod
    def from_arrays(cls, arrays: Mapping[str, NDArray[Any]]) -> ExactIndex:
        """Wrap the result of `get_arrays` without copying; the arrays must not change."""
        check_format_version(int(arrays["format"][0]), FORMAT_VERSION, "the index")
        row_count, dimension = arrays["vectors"].shape
        if row_count == 0:
            return cls(dimension, [])
        subindex, vectors, row_ids = unpack_arrays(arrays)
        return cls(dimension, [subindex, *_build_subindexes(vectors, row_ids, 1)])

    def get_arrays(self) -> dict[str, NDArray[Any]]:
        """Return the index as read-only arrays. Rows added to the first subindex rebuild it."""
        arrays: dict[str, NDArray[Any]] = {"format": np.array([FORMAT_VERSION], np.int64)}
        no_rows = np.empty((0, self.dimension), np.float32)
        if self.row_count == 0:
            return arrays | {"vectors": no_rows}
        no_ids, subindexes = np.empty(0, np.int64), list(self._subindexes)
        if len(subindexes[0].segments) > 1:
            subindexes = _build_subindexes(*collect_rows(self._get_segments(), no_rows, no_ids), 1)
        other_rows = collect_rows(_list_segments(subindexes[1:]), no_rows, no_ids)
        return arrays | pack_arrays(subindexes[0], *other_rows)

    def get_row_ids(self) -> VectorIds:
        """Return the ids of all rows in ascending order."""
        ids = [segment.row_ids[segment.get_live_positions()] for segment in self._get_segments()]
        return np.sort(np.concatenate([np.empty(0, np.int64), *ids]))

    def get_vectors(self, row_ids: ArrayLike) -> Vectors:
        """Return a copy of the row with each of `row_ids`."""
        ids = _convert_ids(row_ids, "row_ids")
        vectors = np.empty((len(ids), self.dimension), np.float32)
        is_found = np.zeros(len(ids), np.bool_)
        for segment in self._get_segments():
            is_live, positions = segment.find_rows(ids)
            vectors[is_live] = segment.vectors[positions]
            is_found |= is_live
        _require_found(ids, is_found, "row_ids")
        return vectors

    def search(self, patches: ArrayLike) -> tuple[Vectors, VectorIds]:
        """Return each patch's nearest distance and row id, computed on the calling thread."""
        rows = convert_to_rows(patches, self.dimension, name="patches")
        if self.row_count == 0:
            raise InvalidInputError("the index is empty; expected at least one row")
        distances, row_ids = search_indexes([self], rows)
        return distances.astype(np.float32), row_ids

    def update(
        self,
        added_vectors: ArrayLike,
        added_row_ids: ArrayLike,
        removed_row_ids: ArrayLike,
        *,
        thread_count: int = 1,
    ) -> ExactIndex:
        """Return an index without `removed_row_ids` and then with the added rows.

        It shares its arrays with this index. Added rows go into the cells of their stratum's
        first subindex, and rows that fit none of them form subindexes of their own. Small
        segments and subindexes are merged as they accumulate, so the amortized cost follows the
        size of the change.
        """
        vectors = convert_to_rows(
            added_vectors, self.dimension, name="added_vectors", allow_empty=True
        )
        ids = _convert_new_ids(added_row_ids, len(vectors), "added_row_ids")
        check_kernels()
        subindexes = self._remove_rows(_convert_ids(removed_row_ids, "removed_row_ids"))
        for segment in _list_segments(subindexes):
            if len(present_ids := ids[segment.find_rows(ids)[0]]):
                raise InvalidInputError(
                    f"added_row_ids contains {present_ids[0]}, which is already in the index"
                )

        norms, updated_subindexes = compute_norms(vectors), []
        is_pending = np.ones(len(ids), np.bool_)
        for stratum in group_subindexes(subindexes):
            is_member = is_pending & stratum[0].norm_range.accept_norms(norms)
            members = _select_rows(vectors, ids, np.flatnonzero(is_member))
            updated_subindexes += _update_stratum(stratum, *members, thread_count)
            is_pending &= ~is_member
        updated_subindexes += _build_subindexes(vectors[is_pending], ids[is_pending], thread_count)
        return ExactIndex(self.dimension, updated_subindexes)

    def _get_segments(self) -> list[Segment]:
        return _list_segments(self._subindexes)

    def _remove_rows(self, row_ids: VectorIds) -> list[Subindex]:
        """Return the subindexes that still have rows after the removal."""
        subindexes, is_found = [], np.zeros(len(row_ids), np.bool_)
        for subindex in self._subindexes:
            segments = []
            for segment in subindex.segments:
                is_live, positions = segment.find_rows(row_ids)
                segments.append(segment.remove_rows(positions))
                is_found |= is_live
            subindexes.append(replace(subindex, segments=tuple(segments)))
        _require_found(row_ids, is_found, "removed_row_ids")
        return [subindex for subindex in subindexes if subindex.live_count]


def _list_segments(subindexes: Sequence[Subindex]) -> list[Segment]:
    return [segment for subindex in subindexes for segment in subindex.segments]


def _build_subindexes(
    vectors: Vectors,
    row_ids: VectorIds,
    thread_count: int,
    query_count: float = np.inf,
    query_sample: Vectors | None = None,
) -> list[Subindex]:
    """Return one subindex for each subset of each stratum of the rows, with the largest first."""
    norms, subindexes = compute_norms(vectors), []
    for rows in split_strata(norms):
        check_kernels()
        stratum, ids = _select_rows(vectors, row_ids, rows)
        sample = None
        if query_sample is not None:
            is_similar = NormRange.measure(norms[rows]).accept_norms(compute_norms(query_sample))
            sample = query_sample[is_similar] if is_similar.any() else None
        for subset in split_subsets(stratum):
            subset_rows = _select_rows(stratum, ids, subset)
            subindexes.append(Subindex.build(*subset_rows, thread_count, query_count, sample))
            sample = None  # Few of its patches resemble the smaller subsets.
    return subindexes


def _select_rows(vectors: Vectors, row_ids: VectorIds, rows: Indices) -> tuple[Vectors, VectorIds]:
    """Return the ascending `rows` of both arrays, without a copy if those are all rows."""
    return (vectors, row_ids) if len(rows) == len(row_ids) else (vectors[rows], row_ids[rows])


def _update_stratum(
    subindexes: list[Subindex], vectors: Vectors, row_ids: VectorIds, thread_count: int
) -> list[Subindex]:
    """Return `subindexes` with the added rows. It builds them again once most rows have changed."""
    segments = _list_segments(subindexes)
    row_count = len(row_ids) + sum(subindex.live_count for subindex in subindexes)
    if 2 * segments[0].live_count < max(row_count, len(segments[0].row_ids)):
        return _build_subindexes(*collect_rows(segments, vectors, row_ids), thread_count)
    spread = float(np.median(subindexes[0].partition.cells["typical_radius"]))
    is_duplicate = label_duplicates(vectors, spread) > 0
    ordinary_rows = _select_rows(vectors, row_ids, np.flatnonzero(~is_duplicate))
    subindexes[0], unfit_vectors, unfit_ids = subindexes[0].add_rows(*ordinary_rows, thread_count)
    vectors = np.concatenate([unfit_vectors, vectors[is_duplicate]])
    row_ids = np.concatenate([unfit_ids, row_ids[is_duplicate]])
    if len(row_ids):
        while len(subindexes) > 1 and subindexes[-1].live_count < SIZE_RATIO * len(row_ids):
            vectors, row_ids = collect_rows(subindexes.pop().segments, vectors, row_ids)
        subindexes += _build_subindexes(vectors, row_ids, thread_count)
    return subindexes


def _convert_ids(row_ids: ArrayLike, name: str) -> VectorIds:
    ids = np.asarray(row_ids)
    if ids.ndim != 1 or (ids.size and ids.dtype.kind not in "iu"):
        raise InvalidInputError(
            f"{name} has shape {ids.shape} and dtype {ids.dtype}; expected a sequence of integers"
        )
    return np.ascontiguousarray(ids, np.int64)


def _convert_new_ids(row_ids: ArrayLike, row_count: int, name: str) -> VectorIds:
    ids = _convert_ids(row_ids, name)
    if len(ids) != row_count:
        raise InvalidInputError(f"{name} has {len(ids)} ids; expected {row_count}, one per row")
    ordered = np.sort(ids)
    if len(invalid_ids := ordered[(ordered < 0) | (np.diff(ordered, prepend=-1) == 0)]):
        raise InvalidInputError(
            f"{name} contains {invalid_ids[0]}, which is negative or repeated; "
            "expected unique, nonnegative ids"
        )
    return ids


def _require_found(row_ids: VectorIds, is_found: NDArray[np.bool_], name: str) -> None:
    if not is_found.all():
        raise InvalidInputError(
            f"{name} contains {row_ids[~is_found][0]}, which is not in the index"
        )


def search_indexes(
    indexes: Sequence[ExactIndex],
    patches: Vectors,
    *,
    upper_bounds: Distances | None = None,
    excluded_row_ids: VectorIds | None = None,
    top_count: int | None = None,
    sufficient_distance: float = 0.0,
    thread_count: int = 1,
    cancellation: Cancellation | None = None,
) -> tuple[Distances, VectorIds]:
    """Return each patch's canonical distance to its nearest row in `indexes`, and that row's id.

    `patches` must have passed `convert_to_rows`. A tie goes to the smallest id. A patch without
    a row at a distance of at most its upper bound gets (inf, -1). A patch ignores the rows with
    its one or two excluded ids; -1 excludes none. With `top_count`, only that many patches with the
    largest distances (the first ones in a tie) keep their result, and the others get (nan, -1).
    A result below `sufficient_distance` is the distance to some row, not always the nearest.
    Once `cancellation` is cancelled, the search stops and raises `SearchCancelledError`.
    """
    patches, count = np.ascontiguousarray(patches, np.float32), len(patches)
    for index in indexes:
        if patches.shape != (count, index.dimension):
            raise InvalidInputError(
                f"patches has shape {patches.shape}; expected (patch_count, {index.dimension})"
            )
    if top_count is not None and top_count < 1:
        raise InvalidInputError(f"top_count is {top_count}; expected at least 1")
    for name, values, shapes in (
        ("upper_bounds", upper_bounds, [(count,)]),
        ("excluded_row_ids", excluded_row_ids, [(count,), (count, 1), (count, 2)]),
    ):
        if values is not None and np.shape(values) not in shapes:
            expected = " or ".join(map(str, shapes))
            raise InvalidInputError(f"{name} has shape {np.shape(values)}; expected {expected}")
    if subindexes := [subindex for index in indexes for subindex in index._subindexes]:
        check_kernels()
        search = Search(
            get_scopes(subindexes), patches, thread_count, cancellation or Cancellation()
        )
        if upper_bounds is not None:
            search.queries["distance"] = upper_bounds
        if excluded_row_ids is not None:
            excluded_ids = np.c_[excluded_row_ids]
            search.queries["excluded_row_id"] = excluded_ids.max(axis=1)
            search.queries["smaller_excluded_row_id"] = excluded_ids.min(axis=1)
        if sufficient_distance > 0:
            search.find_beyond(sufficient_distance)
        elif top_count is not None and top_count < count:
            search.find_farthest(top_count)
        else:
            search.find_nearest()
        distances, row_ids = search.get_distances(), search.queries["row_id"].copy()
    else:
        distances, row_ids = np.full(count, np.inf), np.full(count, -1)
    if top_count is not None:
        dropped = np.argsort(-distances, kind="stable")[top_count:]
        distances[dropped], row_ids[dropped] = np.nan, -1
    return distances, row_ids


def prepare_indexes(indexes: Sequence[ExactIndex], *, thread_count: int = 1) -> None:
    """Compute now what early searches of `indexes`, in this order, would otherwise wait for."""
    if subindexes := [subindex for index in indexes for subindex in index._subindexes]:
        check_kernels()
        for scope in get_scopes(subindexes):
            prepare_homes(scope, thread_count)
            _ = scope.samples


def compile_kernels() -> None:
    """Compile every kernel or load it from the cache. Raise `KernelCheckError` if any is wrong."""
    check_kernels()
