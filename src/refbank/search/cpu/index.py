"""The public index and search functions."""

from __future__ import annotations

import threading
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any, get_args

import numpy as np
from numpy.typing import ArrayLike, NDArray

from refbank.errors import InvalidInputError
from refbank.formats import check_format_version
from refbank.search.cpu.format.layout import CODES_FORMAT_VERSION, FORMAT_VERSION
from refbank.search.cpu.format.offset_checks import check_offsets
from refbank.search.cpu.format.packed_arrays import pack_arrays, unpack_arrays
from refbank.search.cpu.format.partition import Indices
from refbank.search.cpu.format.residency import change_residency, count_bytes
from refbank.search.cpu.format.row_source import Residency, RowSource, read_rows
from refbank.search.cpu.format.scope import get_scopes
from refbank.search.cpu.format.segment import Segment
from refbank.search.cpu.format.stored_arrays import (
    export_subindex,
    import_base,
    import_subindex,
    split_numbered_arrays,
)
from refbank.search.cpu.format.subindex import (
    MergeLimits,
    Subindex,
    collect_rows,
    list_segments,
)
from refbank.search.cpu.indexing.strata import compute_norms
from refbank.search.cpu.query.query import Search, prepare_homes
from refbank.search.cpu.query.workspace import WORKSPACE_RESERVE
from refbank.search.cpu.runtime.cancellation import Cancellation
from refbank.search.cpu.scaling import (
    MAX_TINY_PATCH_NORM,
    SCALE,
    ScaledSource,
    has_tiny_rows,
    scale_vectors,
)
from refbank.search.cpu.self_check import check_kernels
from refbank.search.cpu.updates import Updater, build_subindexes
from refbank.vectors import Distances, VectorIds, Vectors, convert_to_rows

# An index with a source adds, merges or retrains at most this much at once: the larger of a share
# of its rows, and a size that is too small to matter.
UPDATE_ROW_SHARE, MIN_UPDATE_BYTES = 1 / 16, 32 * 2**20
# Such an index serves many parts for each update, and each segment slows them by about 4%. It
# therefore encodes a segment with less than this share of its rows again, with the added rows.
MIN_SEGMENT_SHARE = 1 / 64
MIN_RESERVING_ROW_COUNT = 20_000  # The parts of a smaller bank need few workspaces at once.


class ExactIndex:
    """An immutable set of rows with unique ids. Every method is thread-safe.

    With a `RowSource`, it need not hold its float32 rows in memory. No result depends on that.
    """

    def __init__(
        self,
        dimension: int,
        subindexes: Sequence[Subindex],
        source: RowSource | None = None,
        residency: Residency = "rows",
    ) -> None:
        self._subindexes, self._source = tuple(subindexes), source
        self.residency = residency
        self.dimension = dimension
        self.row_count = sum(subindex.live_count for subindex in subindexes)
        self._tiny_subindexes = list(filter(has_tiny_rows, subindexes))
        # A scaled copy of the tiny rows. One that an update has passed on lacks the added rows.
        self._scaled_index: ExactIndex | None = None
        self._is_scaled_index_complete = False
        self._scaling_lock = threading.Lock() if self._tiny_subindexes else None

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

        With `expected_query_count`, the build skips the steps that so few queries do not amortize.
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
        subindexes = build_subindexes(rows, ids, thread_count, expected_query_count, query_sample)
        if expected_query_count == np.inf:
            prepare_homes(scope := get_scopes(subindexes)[0], 1, Cancellation())
            scope.derive_lazy_arrays(thread_count, Cancellation())
        return cls(rows.shape[1], subindexes)

    @classmethod
    def from_arrays(
        cls,
        arrays: Mapping[str, NDArray[Any]],
        *,
        source: RowSource | None = None,
        dimension: int | None = None,
    ) -> ExactIndex:
        """Wrap the result of `get_arrays` without copying; the arrays must not change.

        With `source` and `dimension`, the residency is "codes", and `arrays` need no "vectors".
        """
        check_format_version(int(arrays["format"][0]), FORMAT_VERSION, "the index")
        dimension = dimension or arrays["vectors"].shape[1]
        residency: Residency = "rows" if source is None else "codes"
        if source is not None:
            arrays = {**arrays, "vectors": np.empty((0, dimension), np.float32)}
        if "row_ids" not in arrays:
            return cls(dimension, [], source, residency)
        first, others = unpack_arrays(arrays)
        subindexes = [check_offsets(import_base(first, source))]
        row_ids = np.asarray(arrays["row_ids"])[others]
        if source is None:
            subindexes += build_subindexes(np.asarray(arrays["vectors"])[others], row_ids, 1)
        index = cls(dimension, subindexes, source, residency)
        if source is not None and len(row_ids):
            return index._add_rows(None, row_ids, 1, Cancellation())
        return index

    def get_arrays(self) -> dict[str, NDArray[Any]]:
        """Return the index as read-only arrays. Rows added to the first subindex rebuild it."""
        if self.residency != "rows":
            raise InvalidInputError(f"residency is {self.residency!r}; get_arrays needs 'rows'")
        arrays: dict[str, NDArray[Any]] = {"format": np.array([FORMAT_VERSION], np.int64)}
        no_rows = np.empty((0, self.dimension), np.float32)
        if self.row_count == 0:
            return arrays | {"vectors": no_rows}
        no_ids, subindexes = np.empty(0, np.int64), list(self._subindexes)
        if len(subindexes[0].segments) > 1:
            rows = collect_rows(self._get_segments(), no_rows, no_ids, Cancellation())
            subindexes = build_subindexes(*rows, 1)
        other_rows = collect_rows(list_segments(subindexes[1:]), no_rows, no_ids, Cancellation())
        return arrays | pack_arrays(subindexes[0], *other_rows)

    @classmethod
    def from_codes(cls, arrays: Mapping[str, NDArray[Any]], source: RowSource) -> ExactIndex:
        """Wrap the result of `get_codes` without copying it, and without reading a row."""
        check_format_version(int(arrays["codes_format"][0]), CODES_FORMAT_VERSION, "the codes")
        dimension, is_quantized = arrays["codes_format"][1:].tolist()
        groups = split_numbered_arrays(arrays)
        subindexes = [check_offsets(import_subindex(g, dimension, source)) for g in groups]
        return cls(dimension, subindexes, source, "quantized" if is_quantized else "codes")

    def get_codes(self) -> dict[str, NDArray[Any]]:
        """Return all but the float32 rows as read-only arrays, without copying them."""
        header = CODES_FORMAT_VERSION, self.dimension, self.residency == "quantized"
        arrays = {"codes_format": np.array(header, np.int64)}
        for number, subindex in enumerate(self._subindexes):
            arrays |= {f"{number}/{name}": a for name, a in export_subindex(subindex).items()}
        return arrays

    def attach_source(self, source: RowSource) -> ExactIndex:
        """Return the index with `source`, which holds its rows and those that are added later."""
        index = ExactIndex(self.dimension, self._subindexes, source, self.residency)
        return index.change_residency(self.residency)

    def change_residency(
        self,
        residency: Residency,
        *,
        thread_count: int = 1,
        cancellation: Cancellation | None = None,
    ) -> ExactIndex:
        """Return the index with its "rows" in memory, a "quantized" copy, or only its "codes".

        It reads the rows that this needs from the source, and keeps no reference to dropped ones.
        """
        if residency not in get_args(Residency):
            raise InvalidInputError(
                f"residency={residency!r}; expected one of {get_args(Residency)}"
            )
        if residency == self.residency and self._source is None:
            return self
        source, cancellation = self._require_source(), cancellation or Cancellation()
        subindexes = [
            change_residency(subindex, residency, source, thread_count, cancellation)
            for subindex in self._subindexes
        ]
        return ExactIndex(self.dimension, subindexes, source, residency)

    def count_bytes(self, residency: Residency | None = None) -> int:
        """Return the memory that the index takes, or would take with `residency`."""
        subindexes = [*self._subindexes, *self._tiny_subindexes]  # with the scaled copy
        return sum(count_bytes(s, residency or self.residency) for s in subindexes)

    def _get_scaled_index(self, thread_count: int, cancellation: Cancellation) -> ExactIndex:
        """Return an index with at least the tiny rows, scaled, and only live rows."""
        assert self._scaling_lock is not None
        with self._scaling_lock:
            source = None if self.residency == "rows" else ScaledSource(self._require_source())
            index = self._scaled_index or ExactIndex(self.dimension, [], source, self.residency)
            if not self._is_scaled_index_complete:
                tiny = ExactIndex(self.dimension, self._tiny_subindexes)
                ids = np.setdiff1d(tiny.get_row_ids(), index.get_row_ids(), assume_unique=True)
                rows = scale_vectors(tiny.get_vectors(ids)) if source is None else None
                index = index.update(
                    rows, ids, [], thread_count=thread_count, cancellation=cancellation
                )
                self._scaled_index, self._is_scaled_index_complete = index, True
            return index

    def _require_source(self) -> RowSource:
        if self._source is None:
            raise InvalidInputError("the index has no row source; call attach_source first")
        return self._source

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
            vectors[is_live] = segment.read_vectors(positions, Cancellation())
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
        added_vectors: ArrayLike | None,
        added_row_ids: ArrayLike,
        removed_row_ids: ArrayLike,
        *,
        thread_count: int = 1,
        cancellation: Cancellation | None = None,
    ) -> ExactIndex:
        """Return an index without `removed_row_ids` and then with the added rows.

        It shares its arrays with this index. Added rows go into the cells of their stratum's
        first subindex, and rows that fit none of them form subindexes of their own. Small
        segments and subindexes are merged as they accumulate, so the amortized cost follows the
        size of the change. A source must already hold the added rows, and `added_vectors=None`
        reads them from it. With a source, a large change is applied in batches of bounded size.
        """
        if added_vectors is None:
            vectors, added_count = None, np.size(added_row_ids)
        else:
            vectors = convert_to_rows(
                added_vectors, self.dimension, name="added_vectors", allow_empty=True
            )
            added_count = len(vectors)
        ids = _convert_new_ids(added_row_ids, added_count, "added_row_ids")
        check_kernels()
        removed_ids = _convert_ids(removed_row_ids, "removed_row_ids")
        subindexes = self._remove_rows(removed_ids)
        for segment in list_segments(subindexes):
            if len(present_ids := ids[segment.find_rows(ids)[0]]):
                raise InvalidInputError(
                    f"added_row_ids contains {present_ids[0]}, which is already in the index"
                )

        index = ExactIndex(self.dimension, subindexes, self._source, self.residency)
        index = index._add_rows(vectors, ids, thread_count, cancellation or Cancellation())
        if (scaled := self._scaled_index) is not None and index._tiny_subindexes:
            removed_ids = np.intersect1d(removed_ids, scaled.get_row_ids())
            no_rows = np.empty((0, self.dimension), np.float32)
            index._scaled_index = scaled.update(
                no_rows, [], removed_ids, thread_count=thread_count, cancellation=cancellation
            )
        return index

    def exclude_rows(self, is_excluded: Callable[[VectorIds], NDArray[np.bool_]]) -> ExactIndex:
        """Return a view without the rows whose ids `is_excluded` marks, or `self` if it has none.

        Unlike `update`, it only clears live bits, so it reads no row and never rebuilds.
        """

        def find_positions(segment: Segment) -> Indices:
            order = segment.id_order  # A binary search is several times faster for ascending ids.
            return order[is_excluded(segment.row_ids[order])].astype(np.int64)

        subindexes = self._clear_live_bits(find_positions)
        view = ExactIndex(self.dimension, subindexes, self._source, self.residency)
        return self if view.row_count == self.row_count else view

    def _add_rows(
        self,
        vectors: Vectors | None,
        row_ids: VectorIds,
        thread_count: int,
        cancellation: Cancellation,
    ) -> ExactIndex:
        size, min_size = self.row_count + len(row_ids) + 1, 0
        if self._source is not None:
            min_size = int(MIN_SEGMENT_SHARE * size)
            size = int(max(UPDATE_ROW_SHARE * size, MIN_UPDATE_BYTES / (4 * self.dimension)))
        index, updater = self, Updater(thread_count, MergeLimits(min_size, size), cancellation)
        for start in range(0, max(len(row_ids), 1), size):
            ids = row_ids[start : start + size]
            if vectors is None:
                rows = read_rows(self._require_source(), ids, self.dimension, cancellation)
            else:
                rows = vectors[start : start + size]
            subindexes = updater.add_rows(index._subindexes, rows, ids)
            index = ExactIndex(self.dimension, subindexes, self._source).change_residency(
                self.residency, thread_count=thread_count, cancellation=cancellation
            )
        return index

    def _get_segments(self) -> list[Segment]:
        return list_segments(self._subindexes)

    def _clear_live_bits(self, find_positions: Callable[[Segment], Indices]) -> list[Subindex]:
        """Return the subindexes that still have rows afterwards."""
        subindexes = []
        for subindex in self._subindexes:
            first, *added = (s.remove_rows(find_positions(s)) for s in subindex.segments)
            segments = first, *(segment for segment in added if segment.live_count)
            subindexes.append(replace(subindex, segments=segments))
        return [subindex for subindex in subindexes if subindex.live_count]

    def _remove_rows(self, row_ids: VectorIds) -> list[Subindex]:
        is_found = np.zeros(len(row_ids), np.bool_)

        def find_positions(segment: Segment) -> Indices:
            is_live, positions = segment.find_rows(row_ids)
            is_found[is_live] = True
            return positions

        subindexes = self._clear_live_bits(find_positions)
        _require_found(row_ids, is_found, "removed_row_ids")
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


@dataclass
class _SearchRequest:
    """The validated arguments of `search_indexes`."""

    patches: Vectors
    upper_bounds: Distances | None
    excluded_row_ids: VectorIds | None
    sufficient_distance: float
    thread_count: int
    cancellation: Cancellation

    def search_indexes(
        self, indexes: Sequence[ExactIndex], top_count: int | None = None
    ) -> tuple[Distances, VectorIds]:
        subindexes = [subindex for index in indexes for subindex in index._subindexes]
        tiny_indexes = [index for index in indexes if index._tiny_subindexes]
        is_tiny = compute_norms(self.patches) < MAX_TINY_PATCH_NORM if tiny_indexes else None
        if is_tiny is None or not is_tiny.any():
            return self._search_subindexes(subindexes, top_count)
        distances, row_ids = np.empty(len(is_tiny)), np.empty(len(is_tiny), np.int64)
        distances[is_tiny], row_ids[is_tiny] = self._select_patches(is_tiny)._search_scaled(
            tiny_indexes, [subindex for subindex in subindexes if not has_tiny_rows(subindex)]
        )
        if not is_tiny.all():
            others = self._select_patches(~is_tiny)
            distances[~is_tiny], row_ids[~is_tiny] = others._search_subindexes(subindexes)
        return distances, row_ids

    def _select_patches(self, mask: NDArray[np.bool_]) -> _SearchRequest:
        bounds, excluded_ids = self.upper_bounds, self.excluded_row_ids
        return replace(
            self,
            patches=self.patches[mask],
            upper_bounds=None if bounds is None else np.asarray(bounds, np.float64)[mask],
            excluded_row_ids=None if excluded_ids is None else np.asarray(excluded_ids)[mask],
        )

    def _search_scaled(
        self, tiny_indexes: Sequence[ExactIndex], other_subindexes: Sequence[Subindex]
    ) -> tuple[Distances, VectorIds]:
        with np.errstate(over="ignore"):
            scaled = replace(
                self,
                patches=scale_vectors(self.patches),
                upper_bounds=None if self.upper_bounds is None else self.upper_bounds * SCALE,
                sufficient_distance=float(self.sufficient_distance) * SCALE,
            )
        distances, row_ids = scaled.search_indexes(
            [
                index._get_scaled_index(self.thread_count, self.cancellation)
                for index in tiny_indexes
            ]
        )
        distances /= SCALE
        bounds = (
            distances if self.upper_bounds is None else np.minimum(distances, self.upper_bounds)
        )
        others, other_ids = replace(self, upper_bounds=bounds)._search_subindexes(other_subindexes)
        is_nearer = (others < distances) | ((others == distances) & (other_ids < row_ids))
        return np.where(is_nearer, others, distances), np.where(is_nearer, other_ids, row_ids)

    def _search_subindexes(
        self, subindexes: Sequence[Subindex], top_count: int | None = None
    ) -> tuple[Distances, VectorIds]:
        count = len(self.patches)
        if not subindexes:
            return np.full(count, np.inf), np.full(count, -1)
        check_kernels()
        search = Search(get_scopes(subindexes), self.patches, self.thread_count, self.cancellation)
        if self.upper_bounds is not None:
            search.queries["distance"] = self.upper_bounds
        if self.excluded_row_ids is not None:
            excluded_ids = np.c_[self.excluded_row_ids]
            search.queries["excluded_row_id"] = excluded_ids.max(axis=1)
            search.queries["smaller_excluded_row_id"] = excluded_ids.min(axis=1)
        if self.sufficient_distance > 0:
            search.find_beyond(self.sufficient_distance)
        elif top_count is not None and top_count < count:
            search.find_farthest(top_count)
        else:
            search.find_nearest()
        return search.get_results()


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
    request = _SearchRequest(
        patches,
        upper_bounds,
        excluded_row_ids,
        sufficient_distance,
        thread_count,
        cancellation or Cancellation(),
    )
    distances, row_ids = request.search_indexes(indexes, top_count)
    if top_count is not None:
        dropped = np.argsort(-distances, kind="stable")[top_count:]
        distances[dropped], row_ids[dropped] = np.nan, -1
    return distances, row_ids


def prepare_indexes(
    indexes: Sequence[ExactIndex],
    *,
    thread_count: int = 1,
    cancellation: Cancellation | None = None,
) -> None:
    """Compute now what early searches of `indexes`, in this order, would otherwise wait for."""
    if subindexes := [subindex for index in indexes for subindex in index._subindexes]:
        check_kernels()
        cancellation = cancellation or Cancellation()
        for scope in get_scopes(subindexes):
            prepare_homes(scope, thread_count, cancellation)
            scope.derive_lazy_arrays(thread_count, cancellation)
            scope.get_samples(cancellation)
            if scope.row_count >= MIN_RESERVING_ROW_COUNT:
                WORKSPACE_RESERVE.fill_pool(scope.workspace_sizes)
        scaled = [
            i._get_scaled_index(thread_count, cancellation) for i in indexes if i._tiny_subindexes
        ]
        prepare_indexes(scaled, thread_count=thread_count, cancellation=cancellation)


def compile_kernels() -> None:
    """Compile every kernel or load it from the cache. Raise `KernelCheckError` if any is wrong."""
    check_kernels()
