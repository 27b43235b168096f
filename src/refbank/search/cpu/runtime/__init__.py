"""Compilation, SIMD operations and threads, on which all kernels rely."""
