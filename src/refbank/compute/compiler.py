"""Numba decorators and the instruction set that the kernels are compiled for."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from llvmlite import binding
from numba import config, njit
from numba.core.codegen import get_host_cpu_features
from numba.core.compiler_lock import global_compiler_lock

from refbank.compute.kernel_cache import KernelCache
from refbank.forks import hold_during_forks

Kernel = Callable[..., Any]

# NUMBA_CPU_NAME and NUMBA_CPU_FEATURES override the host's CPU.
CPU_FEATURES = get_host_cpu_features() if config.CPU_FEATURES is None else config.CPU_FEATURES
_BYTE_DOT_PRODUCT = """
define i32 @multiply(<16 x i8> %first, <16 x i8> %second) {
  %left = sext <16 x i8> %first to <16 x i32>
  %right = sext <16 x i8> %second to <16 x i32>
  %products = mul <16 x i32> %left, %right
  %sum = call i32 @llvm.vector.reduce.add.v16i32(<16 x i32> %products)
  ret i32 %sum
}
declare i32 @llvm.vector.reduce.add.v16i32(<16 x i32>)
"""


def _has_arm_dot_product() -> bool:
    """Return whether LLVM emits `sdot`. Linux hosts imply it by CPU name, and list no feature."""
    if not (triple := binding.get_process_triple()).startswith(("aarch64", "arm64")):
        return False
    binding.initialize_native_target()
    binding.initialize_native_asmprinter()
    cpu_name = binding.get_host_cpu_name() if config.CPU_NAME is None else config.CPU_NAME
    machine = binding.Target.from_triple(triple).create_target_machine(cpu_name, CPU_FEATURES)
    return "sdot" in machine.emit_assembly(binding.parse_assembly(_BYTE_DOT_PRODUCT))


def detect_instruction_set() -> str:
    """Return the fastest path that Numba's target supports."""
    enabled = set(CPU_FEATURES.split(","))
    if {"+avx512vnni", "+avx512bw"} <= enabled:
        return "avx512_vnni"
    if "+avx2" in enabled:
        return "avx_vnni" if "+avxvnni" in enabled else "avx2"
    return "arm_dot_product" if _has_arm_dot_product() else "portable"


INSTRUCTION_SET = detect_instruction_set()
# Kernels allocate nothing, so they need no reference counting.
_OPTIONS: dict[str, Any] = {"error_model": "numpy", "_nrt": False, "no_cfunc_wrapper": True}

hold_during_forks(global_compiler_lock)


def compile_cached(function: Kernel, *, nogil: bool = True, **options: Any) -> Kernel:
    """Compile `function` on its first call from Python. With `nogil`, it releases the GIL."""
    cache = KernelCache(function)
    function.__qualname__ += f"_{cache.digest[:12]}"  # Its symbols are named after this.
    dispatcher = njit(nogil=nogil, **options)(function)
    dispatcher._cache = cache
    kernel: Kernel = dispatcher
    return kernel


def compile_entry_point(function: Kernel) -> Kernel:
    """Compile a `function` that `Struct.run_kernel` calls."""
    return compile_cached(function, **_OPTIONS)


def compile_function(function: Kernel) -> Kernel:
    """Compile `function` for calls from other kernels only."""
    kernel: Kernel = njit(no_cpython_wrapper=True, **_OPTIONS)(function)
    return kernel


def compile_in_caller(function: Kernel) -> Kernel:
    """Compile `function` as part of its only caller.

    Numba generates code for all of a function's callees again, so outer functions are expensive.
    """
    kernel: Kernel = njit(inline="always", **_OPTIONS)(function)
    return kernel


def compile_inline(function: Kernel) -> Kernel:
    """Compile `function` for inlining into other kernels."""
    kernel: Kernel = njit(no_cpython_wrapper=True, forceinline=True, **_OPTIONS)(function)
    return kernel
