"""Numba decorators and the instruction set that the kernels are compiled for."""

from __future__ import annotations

import hashlib
from collections.abc import Callable
from pathlib import Path
from typing import Any

from numba import config, njit
from numba.core.codegen import get_host_cpu_features

Kernel = Callable[..., Any]


def detect_instruction_set() -> str:
    """Return the path for Numba's target, which NUMBA_CPU_NAME and NUMBA_CPU_FEATURES override.

    Numba's cache key includes the same features, so paths never share compiled code.
    """
    features = get_host_cpu_features() if config.CPU_FEATURES is None else config.CPU_FEATURES
    enabled = set(features.split(","))
    if {"+avx512vnni", "+avx512bw"} <= enabled:
        return "avx512_vnni"
    return "avx2" if "+avx2" in enabled else "portable"


INSTRUCTION_SET = detect_instruction_set()
_SOURCE_DIGEST = hashlib.sha256(
    b"".join(path.read_bytes() for path in sorted(Path(__file__).parent.glob("*.py")))
).hexdigest()[:12]
# Kernels allocate nothing, so they need no reference counting.
_OPTIONS = {"error_model": "numpy", "_nrt": False, "no_cfunc_wrapper": True}


def compile_entry_point(function: Kernel) -> Kernel:
    """Compile `function` on its first call from Python. It releases the GIL and is cached.

    Numba invalidates its cache only when the function's own file changes. The cache file is
    named after `__qualname__`, so the digest of the package makes it depend on every module.
    """
    function.__qualname__ += f"_{_SOURCE_DIGEST}"
    kernel: Kernel = njit(nogil=True, cache=True, **_OPTIONS)(function)
    return kernel


def compile_function(function: Kernel) -> Kernel:
    """Compile `function` for calls from other kernels only."""
    kernel: Kernel = njit(no_cpython_wrapper=True, **_OPTIONS)(function)
    return kernel


def compile_inline(function: Kernel) -> Kernel:
    """Compile `function` for inlining into other kernels."""
    kernel: Kernel = njit(no_cpython_wrapper=True, forceinline=True, **_OPTIONS)(function)
    return kernel
