"""Exact nearest-neighbor search. The package performs no I/O."""

from refbank.search.backend import SearchBackend
from refbank.search.cpu.backend import CPU_BACKEND
from refbank.search.cpu.format.row_source import Residency, RowSource
from refbank.search.cpu.index import ExactIndex, compile_kernels, prepare_indexes, search_indexes
from refbank.search.cpu.runtime.blocks import concatenate_patches
from refbank.search.cpu.runtime.cancellation import Cancellation, SearchCancelledError
from refbank.search.cpu.runtime.distances import (
    compute_distance,
    compute_distances,
)
from refbank.search.cpu.self_check import KernelCheckError

__all__ = [
    "CPU_BACKEND",
    "Cancellation",
    "ExactIndex",
    "KernelCheckError",
    "Residency",
    "RowSource",
    "SearchBackend",
    "SearchCancelledError",
    "compile_kernels",
    "compute_distance",
    "compute_distances",
    "concatenate_patches",
    "prepare_indexes",
    "search_indexes",
]
