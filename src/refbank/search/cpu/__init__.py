"""The search on CPUs, in Numba."""
