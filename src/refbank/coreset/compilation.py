"""Compiles the package's kernels before their first use."""

from __future__ import annotations

import numpy as np

from refbank.coreset.evictions import match_pairs
from refbank.coreset.greedy import select_greedy
from refbank.coreset.selection import thin_pairs


def compile_kernels() -> None:
    """Compile every kernel of this package, or load it from the cache."""
    no_indices, no_distances = np.empty(0, np.int64), np.empty(0)
    select_greedy(np.eye(64), 8)
    thin_pairs(no_indices, no_indices)
    match_pairs(no_indices, no_indices, no_distances, no_distances, 0)
