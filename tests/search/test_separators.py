"""Banks of overlapping components, whose cells are selected by separators instead of balls."""

from dataclasses import replace

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from refbank.banks.layout import train_router
from refbank.search import ExactIndex, compute_distances, search_indexes
from refbank.search.cpu.format.scope import get_scopes
from refbank.search.cpu.indexing import component_cells
from refbank.search.cpu.query.workspace import collect_counters
from refbank.simulation.mixture import PROFILES, Mixture

ROW_COUNT = 24_000
PROFILE = replace(PROFILES["overlapping"], component_count=72, local_rank=12, zipf_exponent=0.3)


@pytest.fixture(scope="module")
def bank():
    """Yield rows, and patches that are defective, normal, and of another part type."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setitem(PROFILES, "small", PROFILE)
        patch.setattr(component_cells, "MIN_SEPARATED_ROWS", 5000)
        patch.setattr(component_cells, "MAX_SEPARATORS_PER_ROW", 4)
        patch.setattr(component_cells, "MAX_OUTLIER_FRACTION", 0.5)
        mixture = Mixture("small", 0)
        patches = mixture.sample_image(1, 1, 10)[:40], Mixture("small", 1).sample_patches(5, 0, 0)
        rows = [mixture.sample_patches(ROW_COUNT // 12, station, 0) for station in range(12)]
        yield np.concatenate(rows), np.concatenate(patches)


@pytest.mark.parametrize(("scale", "offset"), [(1, 0), (1, 1e3), (1e-10, 0), (1e15, 0)])
def test_separators_keep_the_rows_that_touch_them(bank, scale, offset):
    """Patches lie on the normals above the supporting rows, and have no slack in their bounds."""
    rows = bank[0] * np.float32(scale) + np.float32(offset)
    index = ExactIndex.build(rows)
    (subindex,) = ExactIndex.from_arrays(index.get_arrays())._subindexes
    separators, segment = subindex.partition.separators, subindex.segments[0]
    labels, matching_count = segment.get_labels(np.arange(ROW_COUNT)), 0
    for cell in np.unique(labels)[::4]:
        members, normals = segment.vectors[labels == cell], separators.decode_normals(cell)
        highest = members[((members - members[0]) @ normals.T).argmax(axis=0)]
        patches = highest + normals * np.float32(2 * scale)
        components, _ = separators.center_codes.find_nearest(patches, 1)
        matching_count += np.count_nonzero(components == np.arange(len(patches)))
        bounds = compute_distances(patches, highest)
        others = np.setdiff1d(np.arange(ROW_COUNT), segment.row_ids[labels == cell])
        only_cell = segment.remove_rows(segment.find_rows(others)[1])
        cell_index = ExactIndex(rows.shape[1], [replace(subindex, segments=(only_cell,))])
        assert np.all(search_indexes([cell_index], patches, upper_bounds=bounds)[0] <= bounds)
    assert matching_count > 1000


def test_separators_survive_storage_and_cover_added_rows(bank, search_by_brute_force):
    rows, patches = bank
    arrays = ExactIndex.build(rows).get_arrays()
    assert "separator_normals" in arrays
    rng = np.random.default_rng(0)
    first, second = rows[rng.integers(ROW_COUNT, size=(2, 3000))]
    added = first + rng.uniform(0, 0.5, (3000, 1)).astype(np.float32) * (second - first)
    all_rows, row_ids = np.concatenate([rows, added])[500:], np.arange(500, ROW_COUNT + 3000)
    index = ExactIndex.from_arrays(arrays).update(added[:2800], row_ids[-3000:-200], np.arange(500))
    index = index.update(added[2800:], row_ids[-200:], [])
    patches = np.concatenate([patches, (added + 0.4 * (second - first))[::50]])
    expected = search_by_brute_force(all_rows, row_ids, patches)
    for bounds in None, expected[0]:
        assert_array_equal(search_indexes([index], patches, upper_bounds=bounds), expected)


def test_reader_that_ignores_separators_is_exact(bank, search_by_brute_force):
    """Release 0.1.0 does not know their arrays."""
    rows, patches = bank
    arrays = ExactIndex.build(rows).get_arrays()
    arrays = {name: array for name, array in arrays.items() if not name.startswith("separator_")}
    expected = search_by_brute_force(rows, np.arange(ROW_COUNT), patches)
    assert_array_equal(search_indexes([ExactIndex.from_arrays(arrays)], patches), expected)


def test_query_sample_prunes_the_cells_of_other_shards(bank, search_by_brute_force):
    rows, patches = bank
    shards = train_router(rows, 2, 1).assign_shards(rows)
    expected, scan_counts = search_by_brute_force(rows, np.arange(ROW_COUNT), patches), []
    for sample in rows, None:
        indexes = [
            ExactIndex.build(rows[row_ids], row_ids=row_ids, query_sample=sample)
            for row_ids in (np.flatnonzero(shards == shard) for shard in range(2))
        ]
        assert_array_equal(search_indexes(indexes, patches), expected)
        collect_counters()
        search_indexes(indexes, patches[10:40])
        scan_counts.append(collect_counters()["leaf_scans"])
    assert scan_counts[0] < scan_counts[1]


@pytest.mark.parametrize("thread_count", [1, 4])
def test_shards_with_equal_and_with_different_sites_are_exact(
    bank, search_by_brute_force, thread_count
):
    rows, row_ids = bank[0], np.arange(ROW_COUNT)
    noise = np.random.default_rng(0).standard_normal(rows[::80].shape, np.float32)
    patches = np.concatenate([bank[1], rows[::80] + noise / 30])
    typical = rows[np.linalg.norm(rows, axis=1) < 2]  # Each shard accepts all of these.
    shards = train_router(rows, 3, 1).assign_shards(rows)
    indexes = [
        ExactIndex.build(rows[ids := row_ids[shards == shard]], row_ids=ids, query_sample=sample)
        for shard, sample in enumerate([typical, typical[::-1], typical])
    ]
    (scope,) = get_scopes([subindex for index in indexes for subindex in index._subindexes])
    assert sum(p.separators is not None for p in scope.partitions) == 3
    assert scope.sites_count == 2
    expected = search_by_brute_force(rows, row_ids, patches)
    for bounds in None, expected[0]:
        result = search_indexes(indexes, patches, upper_bounds=bounds, thread_count=thread_count)
        assert_array_equal(result, expected)


def test_sample_finds_the_components_that_the_whole_bank_has_room_for(bank, monkeypatch):
    """Otherwise the router cuts them, and each shard needs a cell for every component."""
    monkeypatch.setattr(component_cells, "MAX_SEPARATORS_PER_ROW", 1e-3)
    assert component_cells.train_components(bank[0], bank[0], 1, 1.0, bool) is None
    assert component_cells.train_components(bank[0], bank[0], 1, 1e-3 / 4, bool)


@pytest.mark.parametrize("replaces_balls", [False, True])
def test_weak_separators_replace_balls_but_not_planes(bank, monkeypatch, replaces_balls):
    monkeypatch.setattr(component_cells, "_estimate_survival", lambda *_: 0.3)
    result = component_cells.train_components(bank[0], bank[0], 1, 1.0, lambda: replaces_balls)
    assert (result is not None) == replaces_balls
