"""The router: a Voronoi partition of feature space whose cells are grouped into shards.

With x measured from the router's origin, the score of the cell with center c is
f_c(x) = |c|^2 - 2 x.c, and a row belongs to the cell with the least computed score. Let C be the
largest |c|. The computed difference of two scores errs by at most e(|x|) = g C (C + 2 |x|), where
g = 8 (dimension + 4) 2**-53. For a row x in cell a at distance t from a patch q, and any cell h,

    f_a(q) - f_h(q) = f_a(x) - f_h(x) + 2 (x - q).(c_a - c_h) <= e(|q| + t) + 2 t |c_a - c_h|.

Solving for t gives the lower bound. It needs no statistics of the rows, so it holds for every
version that uses the router.
"""

from __future__ import annotations

from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

from refbank.errors import InvalidInputError
from refbank.protocol.limits import MAX_SHARD_COUNT
from refbank.protocol.manifests import check_format_version
from refbank.protocol.npy import decode_array, encode_array
from refbank.vectors import Distances, Vectors

ROUTER_FORMAT_VERSION = 1
TRAINING_ROW_COUNT = 32_768  # `train` uses at most this many rows

_CELLS_PER_SHARD = 32
_MAX_CELL_COUNT = 1024
_MIN_ROWS_PER_CELL = 8
_ITERATION_COUNT = 6
_BLOCK_ROW_COUNT = 2048

Matrix = NDArray[np.float64]
Indices = NDArray[np.int64]


def _compute_scores(points: Matrix, centers: Matrix) -> Matrix:
    scores: Matrix = points @ (-2.0 * centers).T
    scores += np.square(centers).sum(axis=1)
    return scores


def _assign_cells(vectors: Vectors, origin: Matrix, centers: Matrix, thread_count: int) -> Indices:
    cells = np.zeros(len(vectors), np.int64)

    def assign_block(start: int) -> None:
        block = slice(start, start + _BLOCK_ROW_COUNT)
        cells[block] = _compute_scores(vectors[block] - origin, centers).argmin(axis=1)

    if len(centers) > 1:
        with ThreadPoolExecutor(thread_count) as executor:
            list(executor.map(assign_block, range(0, len(vectors), _BLOCK_ROW_COUNT)))
    return cells


def _group_cells(centers: Matrix, sizes: Indices, shard_count: int) -> Indices:
    """Return each cell's shard, by recursive balanced cuts across the principal axis."""
    shards = np.zeros(len(centers), np.int64)
    if shard_count == 1 or len(centers) <= 1:
        return shards
    centered = centers - centers.mean(axis=0)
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
        self, origin: Matrix, centers: Matrix, cell_shards: Indices, shard_count: int
    ) -> None:
        """`centers` are relative to `origin`, and `cell_shards` is ascending."""
        self.shard_count = shard_count
        self._origin, self._centers, self._cell_shards = origin, centers, cell_shards
        self._used_shards, self._first_cells = np.unique(cell_shards, return_index=True)
        squared_norms = np.square(centers).sum(axis=1)
        self._max_norm = float(np.sqrt(squared_norms.max()))
        self._error_scale = 8 * (len(origin) + 4) * 2.0**-53 * self._max_norm  # g C
        squared_gaps = _compute_scores(centers, centers) + squared_norms[:, None]
        gaps = np.sqrt(np.maximum(squared_gaps, 0) + 4 * self._error_scale * self._max_norm)
        # The factor also covers the rounding of the distances that the bounds are compared with.
        self._inverse_slopes = (1 - 1e-6) / np.maximum(2 * (gaps + self._error_scale), 1e-100)

    @classmethod
    def train(cls, vectors: Vectors, shard_count: int, thread_count: int = 1) -> Router:
        """Run k-means on a sample of `vectors`, which may be empty, and group the cells."""
        rng = np.random.default_rng(0)
        sample = vectors[rng.permutation(len(vectors))[:TRAINING_ROW_COUNT]]
        if shard_count == 1 or len(sample) == 0:
            origin = np.zeros(vectors.shape[1])
            return cls(origin, origin[None], np.zeros(1, np.int64), shard_count)
        origin = np.median(sample[:1001], axis=0).astype(np.float64)
        cell_count = min(
            _CELLS_PER_SHARD * shard_count, _MAX_CELL_COUNT, len(sample) // _MIN_ROWS_PER_CELL
        )
        centers = sample[: max(cell_count, shard_count)] - origin
        for _ in range(_ITERATION_COUNT):
            cells = _assign_cells(sample, origin, centers, thread_count)
            _, sizes = np.unique(cells, return_counts=True)
            members = np.split(np.argsort(cells, kind="stable"), np.cumsum(sizes)[:-1])
            centers = np.array([sample[rows].mean(axis=0, dtype=np.float64) for rows in members])
            centers -= origin
        shards = _group_cells(centers, sizes, shard_count)
        order = np.argsort(shards, kind="stable")
        return cls(origin, centers[order], shards[order], shard_count)

    def encode(self) -> list[bytes | memoryview]:
        """Return a float64 `.npy` matrix. Row 0 is (format version, shard count, origin), and
        each further row is (0, shard, center)."""
        matrix = np.zeros((1 + len(self._centers), 2 + len(self._origin)), "<f8")
        matrix[0, :2], matrix[0, 2:] = (ROUTER_FORMAT_VERSION, self.shard_count), self._origin
        matrix[1:, 1], matrix[1:, 2:] = self._cell_shards, self._centers
        return encode_array(matrix)

    @classmethod
    def decode(cls, body: bytes | memoryview) -> Router:
        matrix = decode_array(body, "the router")
        if not (
            matrix.dtype == "<f8"
            and matrix.ndim == 2
            and 2 <= len(matrix) <= _MAX_CELL_COUNT + 1
            and matrix.shape[1] >= 3
            and np.abs(matrix).max() < 1e18
        ):
            raise InvalidInputError(
                f"the router has shape {matrix.shape} and dtype {matrix.dtype}; expected a finite "
                "float64 matrix of shape (1 + cell_count, 2 + dimension)"
            )
        check_format_version(int(matrix[0, 0]), ROUTER_FORMAT_VERSION, "the router")
        shard_count, shards = int(matrix[0, 1]), matrix[1:, 1].astype(np.int64)
        if shard_count > MAX_SHARD_COUNT or (np.diff([0, *shards, shard_count - 1]) < 0).any():
            raise InvalidInputError(
                f"the router's cells do not have ascending shards below shard_count={shard_count}"
            )
        return cls(matrix[0, 2:].copy(), matrix[1:, 2:].copy(), shards, shard_count)

    def assign_shards(self, vectors: Vectors, thread_count: int = 1) -> Indices:
        """Return each row's shard. For a row on a boundary, either side is valid."""
        return self._cell_shards[_assign_cells(vectors, self._origin, self._centers, thread_count)]

    def route_patches(self, patches: Vectors) -> tuple[Indices, Distances]:
        """Return each patch's home shard, and lower bounds of shape (patch_count, shard_count) on
        its distance to any row that `assign_shards` puts in each shard."""
        home_shards = np.empty(len(patches), np.int64)
        bounds = np.full((len(patches), self.shard_count), np.inf)
        for start in range(0, len(patches), _BLOCK_ROW_COUNT):
            block = slice(start, start + _BLOCK_ROW_COUNT)
            points = patches[block] - self._origin
            scores = _compute_scores(points, self._centers)
            home_cells = scores.argmin(axis=1)
            norms = np.sqrt(np.einsum("ij,ij->i", points, points))
            errors = self._error_scale * (self._max_norm + 2 * norms)
            scores -= (scores.min(axis=1) + 2 * errors)[:, None]
            scores *= self._inverse_slopes[home_cells]
            least = np.minimum.reduceat(scores, self._first_cells, axis=1)
            bounds[block, self._used_shards] = np.maximum(least, 0.0)
            home_shards[block] = self._cell_shards[home_cells]
        return home_shards, bounds
