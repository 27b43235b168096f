"""Exact nearest-neighbor search. The package performs no I/O."""

from refbank.search.cancellation import Cancellation, SearchCancelledError
from refbank.search.distances import compute_distance, compute_distances
from refbank.search.index import ExactIndex, compile_kernels, search_indexes
from refbank.search.self_check import KernelCheckError

__all__ = [
    "Cancellation",
    "ExactIndex",
    "KernelCheckError",
    "SearchCancelledError",
    "compile_kernels",
    "compute_distance",
    "compute_distances",
    "search_indexes",
]
