import numpy as np
import pytest

from refbank.coreset import extend_greedy, greedy, select_greedy
from refbank.errors import InvalidInputError
from refbank.search import compute_distances
from refbank.simulation.mixture import PROFILES, Mixture


def run_naive_loop(vectors, initial_distances, count, threshold):
    distances, order, selection_distances = initial_distances.copy(), [], []
    while len(order) < count and distances.max() > threshold:
        row = int(np.argmax(distances))
        order.append(row)
        selection_distances.append(distances[row])
        center = np.broadcast_to(vectors[row], vectors.shape)
        distances = np.minimum(distances, compute_distances(vectors, center))
    return order, selection_distances, distances


def create_vectors(kind, row_count):
    rng = np.random.default_rng(1)
    if kind in PROFILES:
        return Mixture(kind, 0).sample_patches(row_count, 0, 0)
    return {
        "lattice": rng.integers(0, 7, (row_count, 3)),
        "plane": rng.random((row_count, 2)),
        "chain": np.arange(row_count)[:, None],
        "offset": 1e6 + rng.standard_normal((row_count, 20)),
        "tiny": 1e-30 * rng.standard_normal((row_count, 17)),
        "identical": np.ones((row_count, 5)),
    }[kind].astype(np.float32)


KINDS = [*PROFILES, "lattice", "plane", "chain", "offset", "tiny", "identical"]


@pytest.fixture
def recurse_deeply(monkeypatch):
    monkeypatch.setattr(greedy, "DIRECT_ROW_COUNT", 16)


@pytest.mark.usefixtures("recurse_deeply")
@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("count", [0, 1, 90, 700])
def test_select_greedy_equals_naive_loop(kind, count):
    vectors = create_vectors(kind, 700)
    order = run_naive_loop(vectors, np.full(700, np.inf), count, 0.0)[0]
    duplicates = [row for row in range(700) if row not in order]
    assert select_greedy(vectors, count).tolist() == (order + duplicates)[:count]


@pytest.mark.parametrize("thread_count", [1, 3])
def test_select_greedy_equals_naive_loop_with_default_batch_sizes(thread_count):
    vectors = create_vectors("clustered", 12_000)[:, :32].copy()
    order = run_naive_loop(vectors, np.full(len(vectors), np.inf), 5000, 0.0)[0]
    assert select_greedy(vectors, 5000, thread_count=thread_count).tolist() == order


@pytest.mark.usefixtures("recurse_deeply")
@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(("count", "quantile"), [(0, 0), (50, 0), (900, 0), (900, 0.3), (900, 1)])
def test_extend_greedy_equals_seeded_naive_loop(kind, count, quantile):
    vectors = create_vectors(kind, 500)
    initial = run_naive_loop(vectors, np.full(500, np.inf), 5, 0.0)[2]
    initial.flags.writeable = False
    threshold = np.quantile(initial, quantile, method="lower")
    order, selection_distances, distances = run_naive_loop(vectors, initial, count, threshold)

    result = extend_greedy(vectors, initial, count, threshold)

    assert result.selected_indices.tolist() == order
    np.testing.assert_array_equal(result.selection_distances, selection_distances)
    np.testing.assert_array_equal(result.distances, distances)
    for rows, covering, expected in [
        (np.arange(500), result.covering_indices, distances),
        (result.selected_indices, result.selection_covering_indices, selection_distances),
    ]:
        assert set(covering) <= {-1, *order}
        covering_distances = compute_distances(vectors[rows], vectors[covering])
        actual = np.where(covering >= 0, covering_distances, initial[rows])
        np.testing.assert_array_equal(actual, expected)


def test_extend_greedy_accepts_no_rows():
    assert len(extend_greedy(np.empty((0, 4)), [], 3, 0.0).selected_indices) == 0


def test_select_greedy_converts_arrays():
    vectors = create_vectors("plane", 60)
    image = np.asfortranarray(vectors.astype(">f8").reshape(6, 10, 2))
    np.testing.assert_array_equal(select_greedy(image, np.int32(9)), select_greedy(vectors, 9))


@pytest.mark.parametrize(
    ("call", "message"),
    [
        (lambda: select_greedy([[0.0], [np.nan]], 1), "NaN"),
        (lambda: select_greedy(np.empty((0, 3)), 0), "empty"),
        (lambda: select_greedy([1.0, 2.0], 1), "shape"),
        (lambda: select_greedy([[1.0]], 2), "count=2"),
        (lambda: select_greedy([[1.0]], -1), "count=-1"),
        (lambda: select_greedy([[1.0]], 0.5), "count=0.5"),
        (lambda: select_greedy([[1.0]], 1, thread_count=0), "thread_count=0"),
        (lambda: extend_greedy([[1.0]], [np.nan], 1, 0.0), "initial_distances"),
        (lambda: extend_greedy([[1.0]], [1.0, 2.0], 1, 0.0), "initial_distances"),
        (lambda: extend_greedy([[1.0]], [1.0], 1, np.nan), "threshold=nan"),
    ],
)
def test_invalid_input_is_refused(call, message):
    with pytest.raises(InvalidInputError, match=message):
        call()
