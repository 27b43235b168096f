"""Coarse bases rule out the cells whose balls overlap a patch, and never one that it reaches."""

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from refbank.search import ExactIndex, compile_kernels, compute_distances, search_indexes
from refbank.search.cpu.format.layout import CODE_OFFSET
from refbank.search.cpu.format.partition import CellModel, Partition
from refbank.search.cpu.format.segment import encode_segment
from refbank.search.cpu.format.subindex import Subindex
from refbank.search.cpu.query.workspace import collect_counters
from refbank.system.blas import limit_blas_threads

CELL_COUNT, CELL_ROWS, DIMENSION = 12, 100, 171


@limit_blas_threads()
def build_bank(scale, offset, noise):
    """Return an index of overlapping cells with exact bases, its rows, and a normal of each."""
    rng, models, rows, normals = np.random.default_rng(0), [], [], []
    for cell in range(CELL_COUNT):
        rank = 16 * (1 + cell % 3)
        axes = np.linalg.qr(rng.standard_normal((DIMENSION, DIMENSION)))[0]
        center = scale * (offset + 0.05 * rng.standard_normal(DIMENSION))
        normals.append(rng.standard_normal((CELL_ROWS, DIMENSION - rank)) @ axes[:, rank:].T)
        normals[-1] *= scale / np.linalg.norm(normals[-1], axis=1, keepdims=True)
        coordinates = scale * rng.standard_normal((CELL_ROWS, rank)) / rank**0.5
        rows.append(center + coordinates @ axes[:, :rank].T + noise * normals[-1])
        models.append(CellModel(center.astype(np.float32), axes[:, :rank], scale, scale))
    rows, partition = np.concatenate(rows).astype(np.float32), Partition.encode(models)
    row_ids = np.arange(len(rows))
    segment = encode_segment(partition, rows, row_ids, row_ids // CELL_ROWS, 1)
    index = ExactIndex(DIMENSION, [Subindex(partition, (segment,), None)])
    return index, rows, np.concatenate(normals)


@pytest.mark.parametrize("noise", [0, 0.2])
@pytest.mark.parametrize(("scale", "offset"), [(1, 0), (1, 1e3), (1e-12, 0), (1e15, 0)])
def test_patch_straight_above_a_row_keeps_its_cell(scale, offset, noise):
    """Its distance to the row is exactly the difference of their distances to the subspace."""
    index, rows, normals = build_bank(scale, offset, noise)
    for height in 0, 1e-3, 0.3, 30:
        patches = (rows + height * normals).astype(np.float32)
        bounds = compute_distances(patches, rows)
        for thread_count in 1, 3:
            result = search_indexes(
                [index], patches, upper_bounds=bounds, thread_count=thread_count
            )
            assert (result[0] <= bounds).all()


@pytest.mark.parametrize("scale", [1, 1e-12, 1e15])
def test_patch_above_and_beside_an_added_row_finds_it(scale):
    """The codes' errors count with the distance within the subspace. No added row is a seed."""
    index, rows, normals = build_bank(scale, 0, 0)
    inner_offsets = (rows - rows[np.arange(len(rows)) ^ 1])[::3]
    rows, normals = (rows + 0.5 * normals).astype(np.float32)[::3], normals[::3]
    index = index.update(rows, index.row_count + np.arange(len(rows)), [])
    for height in 0, 0.1, 1.5:
        patches = (rows + height * normals + inner_offsets).astype(np.float32)
        bounds = compute_distances(patches, rows)
        assert (search_indexes([index], patches, upper_bounds=bounds)[0] <= bounds).all()


def test_few_patches_are_projected_into_other_cells():
    index, rows, _ = build_bank(1, 0, 0.05)
    compile_kernels()  # Its check projects patches too.
    collect_counters()
    result = search_indexes([index], rows, upper_bounds=np.full(len(rows), 0.3))
    assert_array_equal(result[1], np.arange(len(rows)))
    assert collect_counters()["projections"] < 2 * len(rows)


def test_added_rows_widen_a_cell():
    index, rows, normals = build_bank(1, 0, 0)
    added = (rows + 0.5 * normals).astype(np.float32)
    index = index.update(added[::3], len(rows) + np.arange(len(rows) // 3), [])
    assert [len(subindex.segments) for subindex in index._subindexes] == [2]
    assert not search_indexes([index], added[::3], upper_bounds=np.zeros(len(rows) // 3))[0].any()


def test_coarse_distance_of_a_point_in_the_subspace_is_not_positive():
    """The rows' own margins would hide a missing one of the bases from the searches above."""
    index, rows, _ = build_bank(1, 0, 0)
    partition = index._subindexes[0].partition
    coarse_bases, width = partition.coarse_bases, partition.width
    codes = coarse_bases.get_field("codes").astype(np.float64) - CODE_OFFSET
    offsets = np.pad(rows, [(0, 0), (0, width - DIMENSION)]) - partition.center_codes.origin
    for cell, rank, points in zip(
        coarse_bases.get_field("cells"),
        partition.cells["rank"],
        np.split(offsets, CELL_COUNT),
        strict=True,
    ):
        panels, normal = np.split(codes[cell["start"] :][: (rank + 1) * width], [rank * width])
        axes = panels.reshape(-1, width // 4, 16, 4).transpose(0, 2, 1, 3).reshape(rank, width)
        norms = np.linalg.norm(points, axis=1)
        squares = cell["norm_factor"] * norms**2 + cell["normal_square"]
        squares -= np.square(cell["scale"] * points @ axes.T).sum(axis=1)
        squares -= 2 * (cell["normal_scale"] * points @ normal + cell["normal_error"] * norms)
        assert (squares <= 0).all()
