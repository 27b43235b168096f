import numpy as np
import pytest

from refbank.search import compute_distances


def _search_by_brute_force(vectors, row_ids, patches, excluded_row_ids=None):
    """Return the canonical distance and smallest id of each patch's nearest row."""
    distances, nearest_ids = np.full(len(patches), np.inf), np.full(len(patches), -1)
    for index, patch in enumerate(patches):
        row_distances = compute_distances(np.broadcast_to(patch, vectors.shape), vectors)
        if excluded_row_ids is not None:
            row_distances[np.isin(row_ids, excluded_row_ids[index])] = np.inf
        distances[index] = row_distances.min(initial=np.inf)
        if np.isfinite(distances[index]):
            nearest_ids[index] = row_ids[row_distances == distances[index]].min()
    return distances, nearest_ids


def _sample_subspace_mixture(rng, row_count, dimension, component_count=4, rank=6, noise=0.02):
    """Return rows near a few affine subspaces, which the index encodes with bases."""
    labels = rng.integers(component_count, size=row_count)
    rows = noise * rng.standard_normal((row_count, dimension))
    for component in range(component_count):
        basis = rng.standard_normal((rank, dimension)) / np.arange(1, rank + 1)[:, None] ** 0.5
        members = labels == component
        rows[members] += rng.standard_normal((members.sum(), rank)) @ basis
        rows[members] += 3 * rng.standard_normal(dimension)
    return rows.astype(np.float32)


@pytest.fixture(scope="session")
def search_by_brute_force():
    return _search_by_brute_force


@pytest.fixture(scope="session")
def sample_subspace_mixture():
    return _sample_subspace_mixture
