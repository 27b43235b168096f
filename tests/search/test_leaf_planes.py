"""Cells with anchors give exact results. test_paths.py reruns this per CPU path."""

from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from numpy.testing import assert_array_equal

from refbank.compute.threads import redirect_threads
from refbank.errors import InvalidInputError
from refbank.replication.residency import estimate_row_bytes
from refbank.search import (
    Cancellation,
    ExactIndex,
    SearchCancelledError,
    compute_distances,
    prepare_indexes,
    search_indexes,
)
from refbank.search.cpu.format.derived_arrays import DERIVED_NAMES, MODEL_NAMES, derive_arrays
from refbank.search.cpu.format.layout import LEAF, PLANE_AXES
from refbank.search.cpu.format.partition import CellModel, Partition
from refbank.search.cpu.format.planes import Planes
from refbank.search.cpu.format.segment import encode_segment
from refbank.search.cpu.format.subindex import Subindex
from refbank.search.cpu.indexing import clustering
from refbank.search.cpu.indexing.anchor_training import train_anchors
from refbank.search.cpu.indexing.grouping import order_by_balanced_kmeans
from refbank.search.cpu.indexing.ordering import choose_round_count
from refbank.search.cpu.query import query
from refbank.search.cpu.query.workspace import CHUNK_SLOTS, collect_counters
from refbank.search.cpu.runtime.tiles import request_tiles
from refbank.simulation.mixture import Mixture
from refbank.system.blas import limit_blas_threads
from refbank.vectors import MAX_MAGNITUDE


class ArraySource:
    def __init__(self, rows):
        self.rows = rows

    def read_rows(self, row_ids, cancellation):
        return self.rows[row_ids]


def sample_features(rng, count, dimension=256, exponent=0.65):
    """Return rows like real features: a slowly decaying spectrum, and norms that vary."""
    values = rng.standard_normal((count, dimension)) / np.arange(1, dimension + 1) ** exponent
    return (values * rng.lognormal(0, 0.25, (count, 1))).astype(np.float32)


def convert_to_valid_rows(values):
    return np.clip(values, -0.99 * MAX_MAGNITUDE, 0.99 * MAX_MAGNITUDE).astype(np.float32)


def build_with_anchors(rows, rank, radius, anchors=None, center=None):
    """Training would choose anchors only for a large bank of suitable rows."""
    center = np.median(rows, axis=0) if center is None else center
    model = CellModel(center, np.eye(rows.shape[1], rank), radius, radius)
    with limit_blas_threads():
        anchors = train_anchors(model, rows, len(rows), 1) if anchors is None else anchors
    partition = replace(Partition.encode([model]), anchors=anchors)
    segment = encode_segment(partition, rows, np.arange(len(rows)), np.zeros(len(rows), int), 1)
    index = ExactIndex(
        rows.shape[1], [Subindex(partition, (segment,), Planes.encode(segment, 0, 1))]
    )
    prepare_indexes([index])
    return index


def assert_equal_results(actual, expected):
    assert_array_equal(actual[0], expected[0])
    assert_array_equal(actual[1], expected[1])


def count_work(index, patches, **options):
    collect_counters()
    result = search_indexes([index], patches, **options)
    return result, collect_counters()


def train_with_anchors(rows, thread_count=1):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(clustering, "MIN_PLANE_ROWS", 4000)
        patch.setattr(clustering, "MAX_PLANE_SURVIVAL", 2)
        return ExactIndex.build(rows, thread_count=thread_count)


@pytest.fixture(scope="module")
def bank(search_by_brute_force):
    """Return (rows, their trained index, patches, the patches' results)."""
    rng = np.random.default_rng(0)
    rows, patches = sample_features(rng, 9001), sample_features(rng, 120)
    index = train_with_anchors(rows)
    assert "anchors" in index.get_arrays()
    return rows, index, patches, search_by_brute_force(rows, np.arange(len(rows)), patches)


@settings(max_examples=60, deadline=None)
@given(
    seed=st.integers(0, 2**32),
    row_count=st.sampled_from([1, 31, 33, 65, 513, 1100, 2500]),
    shape=st.sampled_from([(96, 96), (100, 112), (130, 96), (256, 112), (256, 256), (600, 176)]),
    kind=st.sampled_from(["features", "flat", "grid", "heavy_tails", "tail_only", "duplicates"]),
    scale=st.sampled_from([1e-17, 1e-12, 1e-3, 1.0, 1.0, 1e6, 1e15]),
    offset=st.sampled_from([0.0, 0.0, 1e3]),
    radius_error=st.sampled_from([1.0, 1.0, 1e-2, 1e3]),
    anchor_scale=st.sampled_from([None, None, 0.0, 1.0, 30.0]),
    thread_count=st.sampled_from([1, 1, 3]),
)
def test_search_equals_brute_force(
    search_by_brute_force,
    seed,
    row_count,
    shape,
    kind,
    scale,
    offset,
    radius_error,
    anchor_scale,
    thread_count,
):
    rng, (dimension, rank), count = np.random.default_rng(seed), shape, row_count + 40
    values = {
        "features": lambda: sample_features(rng, count, dimension),
        "flat": lambda: sample_features(rng, count, dimension) * (np.arange(dimension) < 3),
        "grid": lambda: rng.integers(3, size=(count, dimension)) * (np.arange(dimension) % 16 == 0),
        "heavy_tails": lambda: rng.standard_cauchy((count, dimension)) / 100,
        "tail_only": lambda: sample_features(rng, count, dimension, 2)[:, ::-1],
        "duplicates": lambda: sample_features(rng, 20, dimension)[rng.integers(20, size=count)],
    }[kind]()
    rows, others = np.split(convert_to_valid_rows((values + offset) * scale), [row_count])
    first, second = rows[rng.integers(row_count, size=(2, 60))].astype(np.float64)
    steps = 10 ** rng.uniform(-5, 2, (60, 1)) * rng.choice([-1, 0, 1, 1], (60, 1))
    patches = np.concatenate([others, convert_to_valid_rows(first + steps * (second - first))])
    anchors = None
    if anchor_scale is not None:
        anchors = np.float32(anchor_scale * scale) * sample_features(rng, 64, PLANE_AXES)
    index = build_with_anchors(rows, rank, min(2 * scale * radius_error, 1e17), anchors)

    expected = search_by_brute_force(rows, np.arange(row_count), patches)
    assert_equal_results(search_indexes([index], patches, thread_count=thread_count), expected)
    # A bound equal to the answer leaves no slack that could hide a margin that is too small.
    assert_equal_results(search_indexes([index], patches, upper_bounds=expected[0]), expected)


@pytest.mark.parametrize("uses_tiles", [False, True])
@pytest.mark.parametrize(("dimension", "rank"), [(96, 96), (256, 112), (512, 256)])
def test_no_bound_prunes_a_row_at_exactly_the_upper_bound(monkeypatch, dimension, rank, uses_tiles):
    """Each row is the farthest within reach of a patch that lies outwards from it."""
    if uses_tiles and not request_tiles():
        pytest.skip("this process cannot use AMX tiles")
    monkeypatch.setattr(query, "MIN_TILE_VISITORS", 1 if uses_tiles else 2**40)
    rng = np.random.default_rng(dimension)
    rows = sample_features(rng, 4000, dimension, 1)
    index = build_with_anchors(rows, rank, 1.5)
    for directions in rows, rows * (np.arange(dimension) < 32), rows[::-1] - rows:
        for step in 0.0, 1e-4, 1e-2, 0.5:
            patches = (rows + step * directions).astype(np.float32)
            bounds = compute_distances(patches, rows)
            (distances, _), work = count_work(index, patches, upper_bounds=bounds)
            assert np.all(distances <= bounds)
            assert work["first_scans"] > 0 == work["leaf_scans"]


def test_bounds_hold_for_rows_that_their_codes_represent_exactly():
    """Without quantization errors, only the margins for rounding separate a row from its bound."""
    rng = np.random.default_rng(1)
    rows = np.zeros((3000, 96), np.float32)
    rows[:, 16:64] = rng.integers(-3, 4, (len(rows), 48)) * 20
    rows[:, 16] = 127
    index = build_with_anchors(rows, 96, 300.0, center=np.zeros(96, np.float32))
    patches = rows.copy()
    patches[:, 17:64] += rng.integers(-1, 2, (len(rows), 47)) * (rng.random((len(rows), 1)) < 0.5)
    bounds = compute_distances(patches, rows)
    assert np.all(search_indexes([index], patches, upper_bounds=bounds)[0] <= bounds)


def test_leaf_planes_and_integer_stages_prune(bank):
    rows, index, patches, expected = bank
    result, work = count_work(index, patches)
    assert_equal_results(result, expected)
    assert work["leaf_scans"] == 0
    assert work["first_scans"] < 0.8 * len(patches) * len(rows) / 32
    assert work["third_scans"] < work["first_scans"] / 2


def test_diffuse_rows_get_no_anchors():
    """Their defective patches pass every stage, which the scan of whole leaves does faster."""
    rows = Mixture("diffuse", 0).sample_patches(60_000, 0, 0)
    with limit_blas_threads():
        assert not clustering.Clusters(rows, np.inf, 1).suit_anchors


def test_narrow_rows_get_a_basis_of_full_rank_and_anchors():
    arrays = train_with_anchors(sample_features(np.random.default_rng(5), 5000, 100)).get_arrays()
    assert "anchors" in arrays
    assert len(arrays["nibbles"]) == 0


@pytest.mark.parametrize("dimension", [400, 1536])
def test_size_estimate_covers_the_row_copies(dimension):
    rows = sample_features(np.random.default_rng(6), 16_384, dimension)
    index = build_with_anchors(rows, 240, 2.0)
    assert 0.95 < index.count_bytes() / len(rows) / estimate_row_bytes("rows", dimension) <= 1


def test_larger_banks_get_more_compact_half_leaves():
    rows = sample_features(np.random.default_rng(7), 16_384, PLANE_AXES)
    sketches, spreads = np.clip(np.rint(30 * rows), -127, 127).astype(np.int8), []
    for row_count in 1000, 10**6:
        round_count = choose_round_count(row_count, np.inf)
        order = order_by_balanced_kmeans(sketches, np.arange(len(rows)), round_count, 1)
        assert_array_equal(np.sort(order), np.arange(len(rows)))
        spreads.append(sketches[order].reshape(-1, 32, PLANE_AXES).var(axis=1).sum())
    assert spreads[1] < spreads[0]


def test_modes_and_excluded_rows(bank, search_by_brute_force):
    rows, index, patches, (distances, row_ids) = bank
    top_distances, _ = search_indexes([index], patches, top_count=5)
    assert_array_equal(np.sort(top_distances)[:5], np.sort(distances)[-5:])
    is_above = distances >= (threshold := np.median(distances))
    found, _ = search_indexes([index], patches, sufficient_distance=threshold)
    assert_array_equal(found[is_above], distances[is_above])
    assert np.all(found[~is_above] < threshold)
    assert_equal_results(
        search_indexes([index], patches, excluded_row_ids=row_ids),
        search_by_brute_force(rows, np.arange(len(rows)), patches, row_ids),
    )


@pytest.mark.parametrize("residency", ["rows", "quantized", "codes"])
def test_updates_are_exact_and_use_the_integer_scan(bank, search_by_brute_force, residency):
    old_rows, index, patches, (_, nearest_ids) = bank
    rows = np.concatenate([old_rows, sample_features(np.random.default_rng(1), 1500)])
    index = index.attach_source(ArraySource(rows)).change_residency(residency)
    removed_ids = np.unique(nearest_ids[::2])
    for added_ids in np.split(np.arange(len(old_rows), len(rows)), [1400, 1499]):
        index = index.update(rows[added_ids], added_ids, removed_ids)
        removed_ids = added_ids[:10]
    live_ids = index.get_row_ids()
    result, work = count_work(index, patches, thread_count=2)
    assert_equal_results(result, search_by_brute_force(rows[live_ids], live_ids, patches))
    assert work["leaf_scans"] < work["first_scans"] / 20


def test_time_slices_and_several_chunks_of_patches(bank):
    rows, index, _, _ = bank
    patches = sample_features(np.random.default_rng(2), 2 * CHUNK_SLOTS + 50)

    def run_job(run_slice):
        while not run_slice(1e-4):
            pass

    with redirect_threads(map, run_job):
        result = search_indexes([index], patches)
    plain = ExactIndex.build(rows, expected_query_count=0)
    assert_equal_results(result, search_indexes([plain], patches))


def test_noise_patches_leave_the_integer_scan(search_by_brute_force):
    rng = np.random.default_rng(3)
    rows = sample_features(rng, 40_000, 128, 0)
    index, patches = build_with_anchors(rows, 96, 12.0), sample_features(rng, 10, 128, 0)
    patches[:, 96:] *= 8
    result, work = count_work(index, patches)
    assert_equal_results(result, search_by_brute_force(rows, np.arange(len(rows)), patches))
    assert work["first_scans"] > 0 < work["leaf_scans"]


def test_row_copies_save_verifications_and_cover_the_rows_of_other_views(search_by_brute_force):
    rng = np.random.default_rng(4)
    rows, patches = sample_features(rng, 3000, 512, 0.4), sample_features(rng, 50, 512, 0.4)
    arrays = build_with_anchors(rows, 96, 3.5).get_arrays()
    index = ExactIndex.from_arrays(arrays)
    _, work_without = count_work(index, patches)
    prepare_indexes([index.exclude_rows(lambda ids: ids % 2 == 0)])
    result, work = count_work(index, patches)
    assert_equal_results(result, search_by_brute_force(rows, np.arange(len(rows)), patches))
    assert work["verifications"] < work_without["verifications"] / 2
    assert index.get_arrays().keys() == arrays.keys()
    assert index.count_bytes() > sum(array.nbytes for array in arrays.values()) + rows.size


def test_loaded_index_derives_its_leaf_planes_once_that_pays(bank):
    _, built, patches, expected = bank
    index, cancellation = ExactIndex.from_arrays(built.get_arrays()), Cancellation()
    cancellation.cancel()
    with pytest.raises(SearchCancelledError):
        prepare_indexes([index], cancellation=cancellation)
    scan_counts = []
    for _ in range(query.MIN_LEAF_PLANE_QUERIES // len(patches) + 1):
        result, work = count_work(index, patches)
        assert_equal_results(result, expected)
        scan_counts.append(work["first_scans"])
    assert scan_counts[0] == 0 < scan_counts[-1]


def test_stored_index_is_complete_without_its_anchors(bank):
    """Release 0.5.0 ignores that array."""
    _, index, patches, expected = bank
    arrays = {name: array for name, array in index.get_arrays().items() if name != "anchors"}
    assert_equal_results(search_indexes([ExactIndex.from_arrays(arrays)], patches), expected)


def test_stored_arrays_are_reproducible(bank):
    rows, index, _, _ = bank
    arrays, threaded = index.get_arrays(), train_with_anchors(rows, 3).get_arrays()
    assert all(threaded[name].tobytes() == array.tobytes() for name, array in arrays.items())
    model = {name: arrays[name].tobytes() for name in MODEL_NAMES}
    byte_counts = {name: arrays[name].nbytes for name in DERIVED_NAMES}
    derived = derive_arrays(model, byte_counts, arrays["row_ids"], 256, rows.__getitem__)
    assert all(derived[name].tobytes() == arrays[name].tobytes() for name in DERIVED_NAMES)


def test_invalid_anchors_and_unequal_scales_are_refused(bank):
    arrays = bank[1].get_arrays()
    anchors, leaves = arrays["anchors"], arrays["leaves"].copy()
    leaves.view(LEAF.record_dtype)["scale_1"][5] /= 2
    for name, array in (
        ("anchors", anchors[:-1]),
        ("anchors", anchors[:0]),
        ("anchors", np.tile(anchors, (64, 1))),
        ("anchors", anchors * np.float32(np.nan)),
        ("anchors", anchors * np.float32(1e30)),
        ("leaves", leaves),
    ):
        with pytest.raises(InvalidInputError, match=f"invalid {name}"):
            ExactIndex.from_arrays(arrays | {name: array})


def test_only_patches_of_later_shards_are_projected_for_their_seeds(search_by_brute_force):
    rng = np.random.default_rng(5)
    rows, patches = sample_features(rng, 36_000), sample_features(rng, 200)
    rows = rows[np.argsort(rows[:, 0])]
    shards = [build_with_anchors(half, 160, 3.0) for half in np.split(rows, 2)]
    collect_counters()
    distances, _ = search_indexes(shards, patches)
    assert 2 * len(patches) < collect_counters()["projections"] < 2.75 * len(patches)
    assert_array_equal(distances, search_by_brute_force(rows, np.arange(len(rows)), patches)[0])
