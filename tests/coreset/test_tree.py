import numpy as np

from refbank.coreset import (
    ArraySource,
    CoverageState,
    Summary,
    create_leaf_summary,
    merge_summaries,
    reduce_subtree,
    repair_bank,
    select_greedy,
)


def create_leaves(leaf_count, leaf_size):
    distances = np.full(leaf_size, np.inf)
    return [create_leaf_summary(index * leaf_size, distances) for index in range(leaf_count)]


def test_720_leaves_take_five_levels_whose_radii_bound_the_error(compute_distance_matrix):
    vectors = np.random.default_rng(0).random((720 * 5, 2), np.float32)
    root = reduce_subtree(create_leaves(720, 5), ArraySource(vectors), 12, 0.0)
    radius = compute_distance_matrix(vectors[root.vector_ids], vectors).min(axis=0).max()
    assert (len(root.level_radii), len(root.vector_ids)) == (5, 12)
    assert root.level_radii[-1] <= radius <= root.level_radii.sum()


def test_merge_is_greedy_on_the_union_in_any_child_order():
    vectors = np.random.default_rng(0).integers(0, 9, (200, 2)).astype(np.float32)
    leaves, source = create_leaves(4, 50), ArraySource(vectors)
    merged = merge_summaries(leaves, source, 30, 0.0)
    restored = [Summary.from_arrays(leaf.get_arrays()) for leaf in reversed(leaves)]
    np.testing.assert_array_equal(merged.vector_ids, select_greedy(vectors, 30))
    np.testing.assert_equal(
        merge_summaries(restored, source, 30, 0.0, 2).get_arrays(), merged.get_arrays()
    )


def test_merge_drops_vectors_within_threshold_of_bank():
    source = ArraySource(np.array([[1], [2], [9], [10], [30]], np.float32))
    leaf = create_leaf_summary(0, source.vectors[:, 0])
    united, reduced = (merge_summaries([leaf], source, capacity, 2.0) for capacity in (3, 2))
    assert (united.vector_ids.tolist(), united.level_radii.tolist()) == ([2, 3, 4], [2])
    assert (reduced.vector_ids.tolist(), reduced.bank_distances.tolist()) == ([4, 3], [30, 10])
    assert len(merge_summaries([leaf], source, 3, 30.0).vector_ids) == 0


def test_repair_removes_the_error_that_five_levels_compound(compute_distance_matrix):
    values = [0, 101, 10_000, 10_101, 20_000, *range(20_100, 20_600, 100)]
    source = ArraySource(np.array(values, np.float32)[:, None])
    root = create_leaf_summary(0, np.full(5, np.inf))
    for vector_id in range(5, 10):
        sibling = create_leaf_summary(vector_id, np.full(1, np.inf))
        root = merge_summaries([root, sibling], source, 5, 0.0)
    matrix = compute_distance_matrix(source.vectors[root.vector_ids], source.vectors)
    assert matrix.min(axis=0).max() == 500

    empty, distances, nearest_ids = CoverageState.create_empty(), np.full(10, np.inf), [-1] * 10
    result = repair_bank(empty, [], source, distances, nearest_ids, root, capacity=5, epsilon=0.1)
    assert result.coverage_radius == 101
