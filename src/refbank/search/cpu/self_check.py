"""Compares the compiled kernels with a NumPy scan, once in each process that uses them.

The compiler generates other code for each CPU, and a compiler error gives plausible distances.
Training would choose most kinds of cells only for large banks, so the check builds its own.
"""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Iterator
from dataclasses import replace
from typing import NamedTuple, get_args

import llvmlite
import numba
import numpy as np
from llvmlite.binding import get_host_cpu_name
from numpy.typing import NDArray

from refbank.compute.threads import redirect_threads
from refbank.errors import InvalidInputError, RefbankError
from refbank.search.cpu.format.anchors import find_combinations
from refbank.search.cpu.format.centers import CenterCodes
from refbank.search.cpu.format.layout import LEAF_ROWS, PANEL_AXES, PLANE_AXES
from refbank.search.cpu.format.partition import CellModel, Indices, Partition
from refbank.search.cpu.format.planes import Planes
from refbank.search.cpu.format.residency import change_residency
from refbank.search.cpu.format.row_copies import derive_row_copies
from refbank.search.cpu.format.row_source import Residency
from refbank.search.cpu.format.scope import Scope
from refbank.search.cpu.format.segment import encode_segment
from refbank.search.cpu.format.separators import Separators
from refbank.search.cpu.format.subindex import Subindex
from refbank.search.cpu.query.query import Search, measure_homes
from refbank.search.cpu.runtime.blocks import concatenate_patches
from refbank.search.cpu.runtime.cancellation import Cancellation
from refbank.search.cpu.runtime.distances import compute_distances
from refbank.system.blas import limit_blas_threads
from refbank.vectors import VectorIds, Vectors

DIMENSION = 171  # needs all four stages, and ends inside a vector
# The identity, one stage with residual codes, four stages with residual codes, and the full rank.
CELL_RANKS = 0, 16, 160, 176
CELL_ROW_COUNTS = 200, 1100, 300, 200  # The second cell has two groups.
PATCH_COUNT = 160
_TOLERANCE = 1e-12


class KernelCheckError(RefbankError):
    """The kernels that were compiled for this CPU give wrong results."""


class _ArraySource(NamedTuple):
    rows: Vectors

    def read_rows(self, row_ids: VectorIds, _: Cancellation) -> Vectors:
        return self.rows[row_ids]


@functools.cache
def check_kernels() -> None:
    """Compile or load every kernel. Raise `KernelCheckError` on each call if any is wrong."""
    with limit_blas_threads(), redirect_threads(map):  # The check starts no thread.
        fault = next(_find_faults(), None)
    if fault is not None:
        raise KernelCheckError(
            f"the search kernels that numba {numba.__version__} and llvmlite "
            f"{llvmlite.__version__} compiled for CPU {get_host_cpu_name()} are wrong: {fault}. "
            "This process does not score, merge or verify. Start it with NUMBA_CPU_NAME=generic "
            "and an empty NUMBA_CPU_FEATURES, or install another version of numba"
        )


def _find_faults() -> Iterator[str]:
    """Yield a description of each difference between the kernels' results and NumPy's."""
    rng = np.random.default_rng(0)
    axes = np.linalg.qr(rng.standard_normal((DIMENSION, DIMENSION)))[0]
    centers = rng.standard_normal((len(CELL_RANKS), DIMENSION), np.float32)
    if not np.array_equal(concatenate_patches([centers[:1], centers[1:]]), centers):
        yield "concatenated patches differ from NumPy's"
    with contextlib.suppress(InvalidInputError):
        concatenate_patches([centers * np.float32(np.nan)])
        yield "the check of a patch's values is wrong"
    labels = np.repeat(np.arange(len(CELL_RANKS)), CELL_ROW_COUNTS)
    offsets = rng.standard_normal((len(labels), DIMENSION)) / np.arange(1, DIMENSION + 1) @ axes.T
    rows = (centers[labels] + offsets).astype(np.float32)
    # Half of the patches range from copies of rows to points that are far from every cell. The
    # others extend their row's residual, so that the residual codes decide among whole leaves.
    first, second = rng.integers(len(rows), size=(2, PATCH_COUNT))
    residuals = offsets[first] @ axes[:, PANEL_AXES:] @ axes[:, PANEL_AXES:].T
    deviations = np.geomspace(1e-4, 1e3, PATCH_COUNT)[:, None] * offsets[second]
    deviations[::2] = 40 * residuals[::2] + rng.standard_normal(residuals[::2].shape)
    patches = (rows[first] + deviations).astype(np.float32)

    wide_rows = rows.astype(np.float64)
    expected_ids = (np.square(wide_rows).sum(axis=1) - 2 * patches @ wide_rows.T).argmin(axis=1)
    expected = np.linalg.norm(wide_rows[expected_ids] - patches, axis=1)
    if not np.allclose(compute_distances(patches, rows[expected_ids]), expected, _TOLERANCE, 0):
        yield "their distances differ from NumPy's"
    if not np.array_equal(CenterCodes.encode(centers).find_nearest(rows, 1)[0], labels):
        yield "their nearest centers differ from NumPy's"
    tight_bounds = expected * (1 + _TOLERANCE)
    for name, scope in _create_scopes(rows, labels, centers, axes):
        # A bound at the answer leaves no slack that could hide a wrong filter.
        # A second thread makes the kernel split cells.
        for upper_bounds, thread_count in (np.inf, 1), (np.inf, 2), (tight_bounds, 1):
            search = Search([scope], patches, thread_count, Cancellation())
            search.queries["distance"] = upper_bounds
            search.find_nearest()
            is_right = np.isclose(search.get_distances(), expected, _TOLERANCE, 0)
            is_right &= search.queries["row_id"] == expected_ids
            if wrong_count := np.count_nonzero(~is_right):
                yield f"{wrong_count} of {PATCH_COUNT} results with {name} differ from brute force"


def _create_scopes(
    rows: Vectors, labels: Indices, centers: Vectors, axes: NDArray[np.float64]
) -> Iterator[tuple[str, Scope]]:
    """Yield the rows with each way of selecting cells and groups, and its name."""
    padded_axes = np.pad(axes, [(0, 0), (0, max(CELL_RANKS) - DIMENSION)])
    partition = Partition.encode(
        [
            CellModel(center, padded_axes[:, :rank] if rank else None, 1.5, 0.2)
            for center, rank in zip(centers, CELL_RANKS, strict=True)
        ]
    )
    segment = encode_segment(partition, rows, np.arange(len(rows)), labels, 1)
    yield "balls and boxes", Scope([Subindex(partition, (segment,), None)])

    planes = Planes.encode(segment, int(np.argmax(CELL_ROW_COUNTS)), 1)
    scope = Scope([Subindex(partition, (segment,), planes)])
    measure_homes(scope)
    yield "home cells and hyperplanes", scope

    subindex, source = Subindex(partition, (segment,), None), _ArraySource(rows)
    for residency in get_args(Residency)[1:]:
        changed = change_residency(subindex, residency, source, 1, Cancellation())
        yield f"residency={residency!r}", Scope([changed])

    model = CellModel(rows.mean(axis=0), padded_axes[:, : CELL_RANKS[2]], 12.0, 3.0)
    anchors = (rows[:: len(rows) // LEAF_ROWS][:LEAF_ROWS] - model.center) @ axes[:, :PLANE_AXES]
    whole = replace(Partition.encode([model]), anchors=anchors.astype(np.float32))
    grouped = encode_segment(whole, rows, np.arange(len(rows)), np.zeros_like(labels), 1)
    scope = Scope([Subindex(whole, (grouped,), Planes.encode(grouped, 0, 1))])
    scope.derive_lazy_arrays(1, Cancellation())
    grouped.row_copies.derive_target(lambda: derive_row_copies(whole, grouped, 1, Cancellation()))
    find_combinations(whole.struct.get_field("anchors"), anchors.astype(np.float32))
    yield "leaf planes", scope

    sites, cells = partition.center_codes, np.arange(len(centers))
    normals = (centers.astype(np.float64) - center for center in centers)
    separators = Separators.encode(sites, sites, cells, len(cells), normals)
    supports = np.full(separators.scales.shape, -np.inf, np.float32)
    for cell in range(len(cells)):
        supports[:, cell] = separators.measure_supports(cell, rows[labels == cell])
    partition, segment = (
        replace(partition, separators=separators),
        replace(segment, supports=supports),
    )
    yield "separators", Scope([Subindex(partition, (segment,), None)])
