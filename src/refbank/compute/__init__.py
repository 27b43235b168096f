"""Numba compilation, SIMD operations, structs and threads, on which all kernels rely."""
