"""The router: a Voronoi partition of feature space whose cells are grouped into shards.

With x measured from the router's origin, the score of the cell with center c is
f_c(x) = |c|^2 - 2 x.c, and a row belongs to the cell with the least computed score. A float32
score errs by at most e_c(|x|) = g |c| (|c| + 2 |x|) + u, where g = 2 (dimension + 4) 2**-24 and u
covers underflow. For a row x in cell a at distance t from a patch q, and any cell h,

    f_a(q) - f_h(q) = f_a(x) - f_h(x) + 2 (x - q).(c_a - c_h)
                   <= e_a(|q| + t) + e_h(|q| + t) + 2 t |c_a - c_h|.

A center can have a height: one more coordinate, in which rows and patches are 0. It adds to |c|
and so shrinks the cell, but does not count in |c_a - c_h|.

Solving for t gives the lower bound. It needs no statistics of the rows, so it holds for every
version that uses the router.
"""

from __future__ import annotations

import numpy as np
from numpy.typing import NDArray

from refbank.errors import InvalidInputError
from refbank.forks import cached_property
from refbank.formats import check_format_version
from refbank.protocol.limits import MAX_SHARD_COUNT
from refbank.protocol.npy import decode_array, encode_array
from refbank.thread_pool import ThreadPool
from refbank.vectors import MAX_MAGNITUDE, Distances, Vectors

ROUTER_FORMAT_VERSION = 1

_TRAINING_ROW_COUNT = 65_536
_CELLS_PER_SHARD = 32  # the granularity to which a large cell is split
_MAX_CELL_COUNT = 4096
_MIN_ROWS_PER_CELL = 8
_ITERATION_COUNT = 4
_BALANCING_ROW_COUNT = 16_384
_MAX_BALANCED_CELL_COUNT = 8  # more cells converge slowly
_CONNECTED_FRACTION = 0.9
_BLOCK_ROW_COUNT = 1024
_UNDERFLOW_ERROR = 2.0**-110

Indices = NDArray[np.int64]


def _compute_squared_norms(rows: Vectors) -> Distances:
    squared_norms: Distances = np.einsum("ij,ij->i", rows, rows, dtype=np.float64)
    return squared_norms


def _assign_cells(
    vectors: Vectors,
    origin: Vectors,
    centers: Vectors,
    thread_count: int,
    heights: Vectors | float = 0.0,
) -> Indices:
    cells = np.zeros(len(vectors), np.int64)
    weights, terms = (
        -2 * centers.T,
        (_compute_squared_norms(centers) + np.square(heights, dtype=np.float64)).astype(np.float32),
    )

    def assign_block(start: int) -> None:
        block = slice(start, start + _BLOCK_ROW_COUNT)
        scores = (vectors[block] - origin) @ weights
        cells[block] = np.add(scores, terms, out=scores).argmin(axis=1)

    if len(centers) > 1:
        with ThreadPool(thread_count, "refbank-routing") as executor:
            list(executor.map(assign_block, range(0, len(vectors), _BLOCK_ROW_COUNT)))
    return cells


def _run_kmeans(rows: Vectors, origin: Vectors, cell_count: int, thread_count: int) -> Vectors:
    """Return at most `cell_count` centers of the shuffled `rows`, relative to `origin`."""
    centers: Vectors = rows[:cell_count] - origin
    for _ in range(_ITERATION_COUNT):
        cells = _assign_cells(rows, origin, centers, thread_count)
        centers = np.array([(rows[cells == i] - origin).mean(axis=0) for i in np.unique(cells)])
    return centers


def _run_balanced_kmeans(points: Vectors, cell_count: int) -> tuple[Vectors, Vectors]:
    """Return the centers and heights of cells with equal shares of the shuffled `points`."""
    centers, biases = points[:cell_count].copy(), np.zeros(cell_count)
    for iteration in range(3 * _ITERATION_COUNT):
        scores = _compute_squared_norms(centers) - 2 * points @ centers.T
        # Move each bias halfway to the value at which its cell would get its share.
        for _ in range(_ITERATION_COUNT):
            biased = scores + biases
            best, second = np.partition(biased, 1, axis=1)[:, :2].T[:, :, None]
            margins = np.where(biased == best, second, best) - biased
            biases += np.quantile(margins, 1 - 1 / cell_count, axis=0) / 2
        cells = (scores + biases).argmin(axis=1)
        if iteration < 2 * _ITERATION_COUNT:  # The later iterations only balance.
            for cell in np.unique(cells):
                centers[cell] = points[cells == cell].mean(axis=0)
    return centers, np.minimum(np.sqrt(biases - biases.min()), MAX_MAGNITUDE).astype(np.float32)


def _group_cells(centers: Vectors, sizes: Indices, shard_count: int) -> Indices:
    """Return each cell's shard, by recursive balanced cuts across the principal axis."""
    shards = np.zeros(len(centers), np.int64)
    if shard_count == 1 or len(centers) <= 1:
        return shards
    centered = centers - centers.mean(axis=0, dtype=np.float64)
    order = np.argsort(np.linalg.svd(centered, full_matrices=False)[0][:, 0], kind="stable")
    left_count = shard_count // 2
    imbalances = np.abs(np.cumsum(sizes[order])[:-1] - sizes.sum() * left_count / shard_count)
    left, right = np.split(order, [int(imbalances.argmin()) + 1])
    shards[left] = _group_cells(centers[left], sizes[left], left_count)
    shards[right] = left_count + _group_cells(
        centers[right], sizes[right], shard_count - left_count
    )
    return shards


class Router:
    def __init__(
        self,
        origin: Vectors,
        centers: Vectors,
        cell_shards: Indices,
        shard_count: int,
        heights: Vectors | float = 0.0,
    ) -> None:
        """`centers` are relative to `origin`, and `cell_shards` is ascending."""
        self.shard_count = shard_count
        self._origin, self._centers, self._cell_shards = origin, centers, cell_shards
        self._heights = np.full(len(centers), heights, np.float32)
        self._used_shards, self._first_cells = np.unique(cell_shards, return_index=True)

    @cached_property
    def _bound_terms(self) -> tuple[Vectors, Distances, Distances, Vectors]:
        """The score matrix, e_c(0) and g |c| of each cell, and 1 / slope in t of each pair."""
        centers = self._centers.astype(np.float64)
        flat_norms = _compute_squared_norms(self._centers)
        squared_norms = flat_norms + np.square(self._heights, dtype=np.float64)
        scales = 2 * (len(self._origin) + 4) * 2.0**-24 * np.sqrt(squared_norms) + 2.0**-120
        errors = scales * np.sqrt(squared_norms) + _UNDERFLOW_ERROR
        # (q, |q|, 1) times this is f_c(q) - 2 e_c(|q|): for this score's error and the row's.
        weights = np.vstack([-2 * centers.T, -4 * scales, squared_norms - 2 * errors], dtype="f4")
        gaps = np.sqrt((1 + 1e-11) * (flat_norms[:, None] + flat_norms) - 2 * centers @ centers.T)
        slopes = np.maximum(2 * (gaps + scales[:, None] + scales), 2.0**-50)
        # The factor covers the remaining roundings, and those of the compared distances.
        return weights, errors, scales, ((1 - 1e-5) / slopes).astype(np.float32)

    @classmethod
    def train(
        cls,
        vectors: Vectors,
        shard_count: int,
        thread_count: int = 1,
        cluster_centers: Vectors | None = None,
    ) -> Router:
        """Return a balanced router for `vectors`, which may be empty.

        Each of `cluster_centers` gets one cell, so that no shard boundary cuts its cluster. Only
        a cell with more than half a shard's rows is split, by k-means. If the rows form
        one cluster and the shards are few, each is one convex cell, which has less boundary.
        """
        sample = vectors[np.random.default_rng(0).permutation(len(vectors))[:_TRAINING_ROW_COUNT]]
        centers = np.zeros((1, vectors.shape[1]), np.float32)
        if shard_count == 1 or len(sample) == 0:
            return cls(centers[0], centers, np.zeros(1, np.int64), shard_count)
        origin = np.median(sample[:1001], axis=0)
        if cluster_centers is not None:
            centers = cluster_centers[: _MAX_CELL_COUNT * 3 // 4] - origin
        cells = _assign_cells(sample, origin, centers, thread_count)
        is_large = np.bincount(cells, minlength=len(centers)) > len(sample) / (2 * shard_count)
        is_connected = np.bincount(cells).max() > _CONNECTED_FRACTION * len(sample)
        if is_connected and shard_count <= min(
            len(sample) // _MIN_ROWS_PER_CELL, _MAX_BALANCED_CELL_COUNT
        ):
            centers, heights = _run_balanced_kmeans(
                sample[:_BALANCING_ROW_COUNT] - origin, shard_count
            )
            return cls(origin, centers, np.arange(shard_count), shard_count, heights)
        if len(rows := sample[is_large[cells]]):
            cell_count = min(_CELLS_PER_SHARD * shard_count, _MAX_CELL_COUNT // 4)
            cell_count = min(cell_count * len(rows) // len(sample), len(rows) // _MIN_ROWS_PER_CELL)
            parts = _run_kmeans(rows, origin, max(cell_count, shard_count), thread_count)
            centers = np.concatenate([centers[~is_large], parts])
            cells = _assign_cells(sample, origin, centers, thread_count)
        shards = _group_cells(centers, np.bincount(cells, minlength=len(centers)), shard_count)
        order = np.argsort(shards, kind="stable")
        return cls(origin, centers[order], shards[order], shard_count)

    def encode(self) -> list[bytes | memoryview]:
        """Return a float32 `.npy` matrix. Row 0 is (format version, shard count, origin), and
        each further row is (height, shard, center)."""
        matrix = np.zeros((1 + len(self._centers), 2 + len(self._origin)), "<f4")
        matrix[0, :2], matrix[0, 2:] = (ROUTER_FORMAT_VERSION, self.shard_count), self._origin
        matrix[1:] = np.c_[self._heights, self._cell_shards, self._centers]
        return encode_array(matrix)

    @classmethod
    def decode(cls, body: bytes | memoryview) -> Router:
        matrix = decode_array(body, "the router")
        if not (
            matrix.dtype == "<f4"
            and matrix.ndim == 2
            and 2 <= len(matrix) <= _MAX_CELL_COUNT + 1
            and matrix.shape[1] >= 3
            and np.abs(matrix).max() <= 2.01 * MAX_MAGNITUDE
        ):
            raise InvalidInputError(
                f"the router has shape {matrix.shape} and dtype {matrix.dtype}; expected a finite "
                "float32 matrix of shape (1 + cell_count, 2 + dimension)"
            )
        check_format_version(int(matrix[0, 0]), ROUTER_FORMAT_VERSION, "the router")
        shard_count, shards = int(matrix[0, 1]), matrix[1:, 1].astype(np.int64)
        if shard_count > MAX_SHARD_COUNT or (np.diff([0, *shards, shard_count - 1]) < 0).any():
            raise InvalidInputError(
                f"the router's cells do not have ascending shards below shard_count={shard_count}"
            )
        return cls(matrix[0, 2:].copy(), matrix[1:, 2:].copy(), shards, shard_count, matrix[1:, 0])

    def assign_shards(self, vectors: Vectors, thread_count: int = 1) -> Indices:
        """Return each row's shard. For a row on a boundary, either side is valid."""
        cells = _assign_cells(vectors, self._origin, self._centers, thread_count, self._heights)
        return self._cell_shards[cells]

    def route_patches(self, patches: Vectors) -> tuple[Indices, Distances]:
        """Return each patch's home shard, and lower bounds of shape (patch_count, shard_count) on
        its distance to any row that `assign_shards` puts in each shard."""
        weights, fixed_errors, error_scales, inverse_slopes = self._bound_terms
        home_shards = np.empty(len(patches), np.int64)
        bounds = np.full((len(patches), self.shard_count), np.inf)
        for start in range(0, len(patches), _BLOCK_ROW_COUNT):
            block = slice(start, start + _BLOCK_ROW_COUNT)
            points = patches[block] - self._origin
            norms = np.sqrt(_compute_squared_norms(points))
            scores = np.hstack([points, np.c_[norms, np.ones(len(norms))]], dtype="f4") @ weights
            home_cells = scores.argmin(axis=1)
            errors = fixed_errors[home_cells] + 2 * error_scales[home_cells] * norms
            home_scores = scores[np.arange(len(scores)), home_cells] + 4 * errors
            scores -= home_scores.astype(np.float32)[:, None]
            with np.errstate(over="ignore"):  # only a negative bound can overflow
                scores *= inverse_slopes[home_cells]
            least = np.minimum.reduceat(scores, self._first_cells, axis=1)
            bounds[block, self._used_shards] = np.maximum(least, 0.0)
            home_shards[block] = self._cell_shards[home_cells]
        return home_shards, bounds
