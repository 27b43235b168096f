"""P3 (exact scores) and P4 (true certificates), for one version at a time."""

from __future__ import annotations

import math
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from refbank.protocol.manifests import Manifest
from refbank.simulation import brute_force as reference
from refbank.testing.history.events import Coverage, Score, unpack_array
from refbank.testing.history.model import RELATIVE_TOLERANCE, Bank, Violation
from refbank.testing.history.neighbors import Neighbors
from refbank.testing.history.tiled_scan import compute_nearest_distances
from refbank.vectors import VectorIds

STATED_FACTOR = 2.05
_UPPER_TOLERANCE = 1 + RELATIVE_TOLERANCE


def _are_close(actual: NDArray[Any], expected: NDArray[Any]) -> NDArray[np.bool_]:
    """Compare without an absolute tolerance, so that a bank row must score exactly 0."""
    return np.asarray(np.isclose(actual, expected, rtol=RELATIVE_TOLERANCE, atol=0.0))


def _get_excluded_ids(score: Score, patch_count: int) -> VectorIds:
    """Return two vector IDs for each patch. They may be equal, or -1."""
    if score.excluded_ids is None:
        return np.full((patch_count, 2), -1)
    return unpack_array(score.excluded_ids).reshape(patch_count, -1)[:, [0, -1]]


def check_scores(scores: Sequence[Score], bank: Bank) -> Iterator[Violation]:
    """Check all scores of one version, with one scan of its rows."""
    if not scores:
        return
    patches = [unpack_array(score.patches) for score in scores]
    patch_counts = [*map(len, patches)]
    excluded_ids = np.concatenate([*map(_get_excluded_ids, scores, patch_counts)])
    distances = compute_nearest_distances(
        np.concatenate(patches), bank.rows, excluded_indices=bank.find_row_indices(excluded_ids)
    )
    blocks = np.split(distances, np.cumsum(patch_counts)[:-1])
    for score, expected in zip(scores, blocks, strict=True):
        if score.without_removed_rows:
            expected = _compute_named_row_distances(score, bank)
        elif score.distance_floor is not None:
            is_bound = unpack_array(score.distances) <= np.float64(score.distance_floor)
            expected = np.where(is_bound, _compute_named_row_distances(score, bank), expected)
        yield from _check_score(score, bank, expected)


def _compute_named_row_distances(score: Score, bank: Bank) -> NDArray[np.float64]:
    """The history does not say which removals the scorer knew; the verdicts' checks cover that."""
    assert score.vector_ids is not None
    row_indices = bank.find_row_indices(unpack_array(score.vector_ids))
    is_named, distances = row_indices >= 0, np.full(len(row_indices), np.inf)
    rows = bank.rows[row_indices[is_named]].astype(np.float64)
    distances[is_named] = np.linalg.norm(rows - unpack_array(score.patches)[is_named], axis=1)
    return distances


def _check_score(score: Score, bank: Bank, expected: NDArray[np.float64]) -> Iterator[Violation]:
    patches, distances = unpack_array(score.patches), unpack_array(score.distances)
    prefix = f"session={score.session} at {score.recorded_at:.3f} on version={score.version}"
    if distances.shape != (len(patches),):
        yield Violation("P3", f"{prefix}: {distances.shape} distances for {len(patches)} patches")
        return
    is_present = ~np.isnan(distances)
    expected_count = min(score.top_count or len(patches), len(patches))
    if is_present.sum() != expected_count:
        yield Violation("P3", f"{prefix}: {is_present.sum()} distances; expected {expected_count}")
        return
    if expected[~is_present].max(initial=0.0) > expected[is_present].min() * _UPPER_TOLERANCE:
        yield Violation("P3", f"{prefix}: top_count={score.top_count} omits a larger distance")
    if len(wrong := np.flatnonzero(is_present & ~_are_close(distances, expected))):
        yield Violation(
            "P3",
            f"{prefix}: {len(wrong)} wrong distances; patch {wrong[0]} has "
            f"{distances[wrong[0]]}, expected {expected[wrong[0]]}",
        )
    elif score.vector_ids is not None:
        is_present &= np.isfinite(expected)  # Otherwise the patch excludes all rows.
        vector_ids = unpack_array(score.vector_ids)[is_present]
        if (vector_ids[:, None] == _get_excluded_ids(score, len(patches))[is_present]).any():
            yield Violation("P3", f"{prefix}: vector_ids names an excluded row, or none")
        if ((row_indices := bank.find_row_indices(vector_ids)) < 0).any():
            yield Violation("P3", f"{prefix}: vector_ids names rows outside the version")
            return
        rows = bank.rows[row_indices].astype(np.float64)
        row_distances = np.linalg.norm(rows - patches[is_present], axis=1)
        if not _are_close(row_distances, expected[is_present]).all():
            yield Violation("P3", f"{prefix}: vector_ids names rows that are not the nearest")


def check_certificate(manifest: Manifest, neighbors: Neighbors) -> Iterator[Violation]:
    """With a full bank, R <= (1 + epsilon) s proves the stated factor."""
    bank, radius, separation = neighbors.bank, neighbors.radius, neighbors.separation
    stated_separation = math.inf if manifest.separation is None else manifest.separation
    max_ratio = (1 + manifest.epsilon) * _UPPER_TOLERANCE
    conditions = {
        "row_count is the number of rows": manifest.row_count == len(bank.rows),
        "row_count <= capacity": len(bank.rows) <= manifest.capacity,
        "the bank is full or R = 0": len(bank.rows) == manifest.capacity or radius == 0,
        "coverage_radius = R": math.isclose(
            manifest.coverage_radius, radius, rel_tol=RELATIVE_TOLERANCE
        ),
        "separation = s": math.isclose(stated_separation, separation, rel_tol=RELATIVE_TOLERANCE),
        "R <= (1 + epsilon) s": radius <= max_ratio * separation,
        "R and s prove certified_factor": radius == 0
        or 2 * max(radius / separation, 1) <= manifest.certified_factor * _UPPER_TOLERANCE,
        "certified_factor <= 2 (1 + epsilon)": manifest.certified_factor <= 2 * max_ratio,
        f"certified_factor <= {STATED_FACTOR}": manifest.certified_factor <= STATED_FACTOR,
    }
    for condition, is_met in conditions.items():
        if not is_met:
            yield Violation(
                "P4",
                f"version={manifest.version} fails '{condition}': R={radius}, s={separation} and "
                f"{len(bank.rows)} rows; the manifest has {manifest.coverage_radius}, "
                f"{manifest.separation}, {manifest.row_count} rows and "
                f"certified_factor={manifest.certified_factor}",
            )


def measure_greedy_ratio(manifest: Manifest, neighbors: Neighbors) -> float:
    """Return the bank's radius over that of a centralized greedy coreset of the same input."""
    radius = neighbors.radius
    greedy_radius = reference.compute_greedy_radius(neighbors.bank.inputs, manifest.capacity)
    if greedy_radius == 0:
        return 1.0 if radius == 0 else math.inf
    return radius / greedy_radius


def check_coverage(coverage: Coverage, manifest: Manifest, bank: Bank) -> Iterator[Violation]:
    """Each approved patch was either acknowledged, or withheld within the filter threshold."""
    radius = reference.compute_coverage_radius(unpack_array(coverage.patches), bank.rows)
    bound = max(manifest.coverage_radius, manifest.filter_threshold)
    if radius > bound * _UPPER_TOLERANCE:
        yield Violation(
            "P4",
            f"station_id={coverage.station_id} has an approved patch at distance {radius} from "
            f"version={manifest.version}; expected at most {bound}",
        )
