"""Intel's AMX tiles, which multiply 16 patches by 16 rows on 64 axes in one instruction."""

from __future__ import annotations

import ctypes
import functools
import sys
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from refbank.compute.compiler import CPU_FEATURES, INSTRUCTION_SET
from refbank.compute.simd import INT64

HAS_TILES = (
    INSTRUCTION_SET == "avx512_vnni"
    and {"+amx-tile", "+amx-int8"} <= set(CPU_FEATURES.split(","))
    and sys.platform == "linux"
)
TILE_LINES, TILE_BYTES = 16, 1024
_ARCH_PRCTL, _ARCH_REQ_XCOMP_PERM, _XFEATURE_XTILEDATA = 158, 0x1023, 18

# Palette 1, with eight tiles of 16 lines of 64 bytes.
TILE_CONFIGURATION = np.zeros(64, np.uint8)
TILE_CONFIGURATION[0], TILE_CONFIGURATION[16:32:2], TILE_CONFIGURATION[48:56] = 1, 64, TILE_LINES


@functools.cache
def request_tiles() -> bool:
    """Ask Linux to let this process use the tiles. Return whether the kernels may."""
    if not HAS_TILES:
        return False
    arguments = map(ctypes.c_long, (_ARCH_PRCTL, _ARCH_REQ_XCOMP_PERM, _XFEATURE_XTILEDATA))
    return bool(ctypes.CDLL(None).syscall(*arguments) == 0)


def _define_instructions(*lines: str) -> Any:
    """Return an intrinsic of one pointer, `$0`. `$1` is the distance of a tile's lines."""

    def run_instructions(typing_context: Any, pointer: Any) -> Any:
        def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
            if HAS_TILES:
                function_type = ir.FunctionType(ir.VoidType(), [values[0].type, INT64])
                operands = [values[0], INT64(TILE_BYTES // TILE_LINES)]
                builder.asm(function_type, "\n".join(lines), "r,r,~{memory}", operands, True)
            return context.get_dummy_value()

        return types.void(pointer), generate_code

    return intrinsic(run_instructions)


def _define_product(parity: int) -> Any:
    patches, low, high = (f"%tmm{number}" for number in (4 + parity, 2 * parity, 2 * parity + 1))
    return _define_instructions(
        f"tileloadd ($0,$1), {patches}",
        f"tilezero {low}",
        f"tilezero {high}",
        f"tdpbsud %tmm6, {patches}, {low}",
        f"tdpbsud %tmm7, {patches}, {high}",
    )


def _define_store(parity: int) -> Any:
    return _define_instructions(
        *(f"tilestored %tmm{2 * parity + side}, {side * TILE_BYTES}($0,$1)" for side in range(2))
    )


configure_tiles = _define_instructions("ldtilecfg ($0)")
release_tiles = _define_instructions("tilerelease")
# Two tiles of uint8 [axis / 4][row][4], which stay loaded.
load_row_tiles = _define_instructions("tileloadd ($0,$1), %tmm6", "tileloadd 1024($0,$1), %tmm7")
# Each multiplies int8 [patch][axis] by both. Tiles are not renamed, so two sets alternate.
multiply_even_tiles, multiply_odd_tiles = _define_product(0), _define_product(1)
# Each writes its set's products as int32 [row tile][patch][row].
store_even_tiles, store_odd_tiles = _define_store(0), _define_store(1)
