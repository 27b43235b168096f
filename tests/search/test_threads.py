"""The threads of one search share its work, and their number and timing change no result."""

import functools
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from refbank.compute.threads import redirect_threads
from refbank.search import Cancellation, ExactIndex, SearchCancelledError, search_indexes
from refbank.search.cpu.indexing import clustering
from refbank.search.cpu.query.workspace import collect_counters

ROW_COUNT, PATCH_COUNT, DIMENSION = 24_000, 500, 96


@pytest.fixture(scope="module", params=["planes", "boxes", "cells"])
def bank(request, sample_subspace_mixture, search_by_brute_force):
    """Return two updated shards in which rows repeat, patches, and their expected results."""
    rng = np.random.default_rng(0)
    component_count = 40 if request.param == "cells" else 1
    samples = sample_subspace_mixture(
        rng, ROW_COUNT // 2 + PATCH_COUNT, DIMENSION, component_count, rank=24, noise=0.1
    )
    patches = samples[:PATCH_COUNT]
    patches[::7] += rng.standard_normal(patches[::7].shape, np.float32)
    patches[::50] *= 100
    rows, indexes, live_ids = rng.permutation(np.tile(samples[PATCH_COUNT:], (2, 1))), [], []
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(clustering, "MIN_PLANE_ROWS", 0)
        patch.setattr(clustering, "MAX_PLANE_SURVIVAL", 2 if request.param == "planes" else 0)
        for row_ids in np.arange(ROW_COUNT).reshape(-1, 2).T:
            base_ids, added_ids = np.split(row_ids, [10_000])
            index = ExactIndex.build(rows[base_ids], row_ids=base_ids)
            assert ("planes_table" in index.get_arrays()) == (request.param == "planes")
            indexes.append(index.update(rows[added_ids], added_ids, base_ids[:500]))
            live_ids.append(row_ids[500:])
    row_ids = np.concatenate(live_ids)
    return indexes, patches, search_by_brute_force(rows[row_ids], row_ids, patches)


@pytest.mark.parametrize("thread_count", [2, 3, 8])
def test_threads_find_the_nearest_row_with_the_smallest_id(bank, thread_count):
    indexes, patches, expected = bank
    for upper_bounds in (None, expected[0]) * 5:
        result = search_indexes(
            indexes, patches, upper_bounds=upper_bounds, thread_count=thread_count
        )
        assert_array_equal(result, expected)


def test_threads_change_no_result_of_any_mode_or_batch_count(bank):
    indexes, patches, (_, nearest_ids) = bank
    for queries, options in (
        (patches, {"top_count": 5}),
        (patches, {"excluded_row_ids": nearest_ids}),
        (np.tile(patches, (3, 1)), {}),
        (np.tile(patches, (9, 1)), {}),
    ):
        expected = search_indexes(indexes, queries, **options)
        assert_array_equal(search_indexes(indexes, queries, thread_count=2, **options), expected)


def test_threads_do_not_repeat_reads_or_projections(bank):
    indexes, patches, (distances, _) = bank
    counters = []
    for thread_count in 1, 1, 4:  # The first search may measure exclusion radii.
        collect_counters()
        # Final bounds make the work independent of the threads' timing.
        search_indexes(indexes, patches, upper_bounds=distances, thread_count=thread_count)
        counters.append(collect_counters())
    for name in "code_bytes", "projections", "leaf_scans":
        assert counters[2][name] == counters[1][name] > 0


def test_any_thread_completes_the_search_before_the_others_start(bank):
    indexes, patches, expected = bank
    slice_counts = []

    def map_in_reverse(function, items):
        slice_counts.append(len(items))
        return [function(item) for item in reversed(items)][::-1]

    with redirect_threads(map_in_reverse):
        assert_array_equal(search_indexes(indexes, patches, thread_count=4), expected)
    assert max(slice_counts) == 4


@pytest.mark.parametrize("repeat_count", [1, 6], ids=["one part", "merged parts"])
@pytest.mark.parametrize("helper_count", [0, 3])
def test_search_continues_on_any_thread_after_each_time_slice(bank, helper_count, repeat_count):
    indexes, patches, expected = bank
    results = []

    def run_job(run_slice):
        is_finished = False
        while not is_finished:
            helpers = [executor.submit(run_slice, 1e-9) for _ in range(helper_count)]
            is_finished = run_slice(1e-9)
            results.extend([is_finished, *(helper.result() for helper in helpers)])
        assert executor.submit(run_slice, 1.0).result(), "a late thread finds it finished"

    with ThreadPoolExecutor(3) as executor, redirect_threads(map, run_job):
        actual = search_indexes(indexes, np.tile(patches, (repeat_count, 1)))
    assert_array_equal(actual, np.tile(expected, repeat_count))
    assert results.count(False) > 3


@pytest.mark.parametrize("seconds", [1e-9, 10.0])
def test_threads_of_one_search_also_advance_another(bank, seconds):
    indexes, patches, expected = bank

    def run_second_job(first, second):
        def run_slices(job, other):
            while not job(seconds, [other]):
                pass

        helpers = [executor.submit(run_slices, *pair) for pair in 2 * [(first, second)]]
        run_slices(first, second)
        for helper in helpers:
            helper.result()
        if seconds > 1:
            assert second.cpu_seconds > 0 and first.cpu_seconds > 0
        run_slices(second, first)

    def run_first_job(first):
        with redirect_threads(map, functools.partial(run_second_job, first)):
            assert_array_equal(search_indexes(indexes, patches[::-1]), np.fliplr(expected))

    with ThreadPoolExecutor(2) as executor, redirect_threads(map, run_first_job):
        assert_array_equal(search_indexes(indexes, patches), expected)


def test_cancellation_at_any_moment_ends_all_threads_and_leaves_no_state(bank):
    indexes, patches, expected = bank
    with ThreadPoolExecutor(1) as executor:
        for delay_patch_count in range(1, PATCH_COUNT, 20):
            cancellation = Cancellation()
            future = executor.submit(
                search_indexes, indexes, patches, thread_count=4, cancellation=cancellation
            )
            search_indexes(indexes, patches[: 1 + delay_patch_count // 4])
            cancellation.pause()
            cancellation.cancel()
            if not isinstance(future.exception(), SearchCancelledError):
                assert_array_equal(future.result(), expected)
            assert_array_equal(search_indexes(indexes, patches, thread_count=4), expected)
