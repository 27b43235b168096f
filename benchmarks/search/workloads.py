"""Banks, parts, flat scans and timing for the search benchmarks."""

import time
from pathlib import Path

import numpy as np

from refbank.search import compute_distances, search_indexes
from refbank.simulation.mixture import DIMENSION, PATCHES_PER_IMAGE, PROFILES, Mixture

STATION_COUNT = 24
DEFECT_PATCH_COUNT = 40
HELD_OUT_TILE_COUNT = 16  # of about six images each


def create_workload(name, row_count, part_count, seed, features_directory=None):
    """Return (rows, parts); every second part is defective.

    `name` is a mixture profile, "unprunable" (one isotropic Gaussian), or "tile", which reads
    the output of tile_features.py.
    """
    rng = np.random.default_rng(seed)
    if name in PROFILES:
        mixture, rows = Mixture(name, 0, seed), np.empty((row_count, DIMENSION), np.float32)
        for station, block in enumerate(np.array_split(rows, STATION_COUNT)):
            block[:] = mixture.sample_patches(len(block), station, 0)
        return rows, [
            mixture.sample_image(part % STATION_COUNT, 1 + part, DEFECT_PATCH_COUNT * (part % 2))
            for part in range(part_count)
        ]
    if name == "unprunable":
        parts = rng.standard_normal((part_count, PATCHES_PER_IMAGE, DIMENSION), np.float32)
        return rng.standard_normal((row_count, DIMENSION), np.float32), list(parts)
    normal, defective, sources = (
        np.load(Path(features_directory) / f"{name}_{kind}.npy")
        for kind in ("normal", "defective", "normal_sources")
    )
    # Other exposures of a part's physical tile would give it near duplicates in the bank.
    tiles = rng.permutation(np.unique(sources[0]))[:HELD_OUT_TILE_COUNT]
    is_held_out = np.isin(sources[0], tiles)
    images = rng.permutation(normal[is_held_out]), rng.permutation(defective)
    parts = [images[part % 2][part // 2].copy() for part in range(part_count)]
    return rng.permutation(normal[~is_held_out]).reshape(-1, normal.shape[2])[:row_count], parts


def scan_with_numpy(rows, half_norms, patches):
    """Return the index of each patch's nearest row, up to float32 rounding."""
    best_scores, nearest = np.full(len(patches), -np.inf), np.zeros(len(patches), np.int64)
    for start in range(0, len(rows), 1024):
        scores = patches @ rows[start : start + 1024].T
        scores -= half_norms[start : start + 1024]
        columns = scores.argmax(axis=1)
        scores = scores[np.arange(len(patches)), columns]
        is_better = scores > best_scores
        best_scores[is_better], nearest[is_better] = scores[is_better], start + columns[is_better]
    return nearest


def compute_half_norms(rows):
    return np.einsum("ij,ij->i", rows, rows) / 2


def check_answers(rows, patches, result, scanned_indices):
    """Exit unless each answer is a row's true distance, and no farther than the scan's row."""
    distances, row_indices = result
    is_right = (distances == compute_distances(patches, rows[row_indices])) & (
        distances <= compute_distances(patches, rows[scanned_indices])
    )
    if not is_right.all():
        raise SystemExit(f"{np.count_nonzero(~is_right)} of {len(patches)} answers are wrong")


def measure_call(function, *arguments, **options):
    """Return (result, milliseconds of this process's CPU time)."""
    start = time.process_time()
    result = function(*arguments, **options)
    return result, 1000 * (time.process_time() - start)


def time_parts(indexes, parts, **options):
    """Search each part once; return (results, milliseconds per part)."""
    calls = [measure_call(search_indexes, indexes, part, **options) for part in parts]
    return [result for result, _ in calls], np.array([duration for _, duration in calls])
