"""The stored layout of an index, which is the same on every CPU.

A partition divides rows into cells. A cell has a center and either a basis of principal axes or
the identity basis. A segment holds rows encoded in the cells of one partition; its rows in one
cell are a chunk. A chunk is a sequence of leaves of at most 64 rows, in groups of at most 16.
"""

from __future__ import annotations

from typing import TypeVar

import numpy as np
from numba import float32, int16, int32, int64, uint8
from numba.types import CPointer
from numpy.typing import NDArray

from refbank.search.compiler import compile_inline
from refbank.search.structs import Pointer, StructPointer, StructType

FORMAT_VERSION = 3

LEAF_ROWS = 64
# A leaf is float32 norms[64], float32 residuals[64], then uint8 codes[rank / 4][64][4].
# A block of 64 centers has the same shape, with scales instead of residuals.
LEAF_HEADER_BYTES = 2 * 4 * LEAF_ROWS
# With a basis of this rank or more, the first axes are scanned alone as a filter. Each leaf is
# then preceded by float32 [64]: the norms of everything that these head axes leave out.
MIN_FILTERED_RANK = 64
HEAD_AXES = 32
CODE_OFFSET = 128  # Added to a signed row code to store it as uint8.
ROW_CODE_LIMIT = 127
NIBBLE_MIDPOINT = np.float32(7.5)  # Subtracted from a 4-bit residual code to decode it.

PANEL_AXES = 16  # A basis is int16 [rank / 16][width / 2][16][2], and ranks are multiples of 16.
WORD_SCALE = 32000  # The int16 value of 1.0 in a unit vector.

BOX_LANES = 16
BOX_AXES = PANEL_AXES + 1  # The first panel's coordinates, then the residual norm.
# A box block is float32 [BOX_AXES][low, high][BOX_LANES]. A chunk has one block for every 16
# groups, followed by one block for the leaves of each group.
BOX_BLOCK_SIZE = BOX_AXES * 2 * BOX_LANES
GROUP_ROWS = BOX_LANES * LEAF_ROWS

CELL = StructType(
    "Cell",
    basis_start=int64,  # -1 for the identity basis
    leaf_bytes=int32,
    prefix_bytes=int32,  # of the norms that precede a filtered leaf; included in leaf_bytes
    rank=int64,
    projection_error=float32,  # bound on the coordinates' error, relative to the offset's norm
    typical_radius=float32,
    typical_residual=float32,
)
CENTER_CODES = StructType(
    "CenterCodes",
    dimension=int64,
    width=int64,
    block_count=int64,
    origin=CPointer(float32),
    blocks=CPointer(uint8),
)
PARTITION = StructType(
    "Partition",
    dimension=int64,
    width=int64,
    cell_count=int64,
    cells=CELL,
    centers=CPointer(float32),
    bases=CPointer(int16),
)
CHUNK = StructType(
    "Chunk",
    row_start=int64,
    leaf_start=int64,
    leaf_count=int64,
    group_start=int64,
    group_count=int64,
    code_start=int64,
    box_start=int64,
    residual_start=int64,
)
LEAF = StructType("Leaf", scale=float32, error=float32, row_start=int32, cell=int32)
# Describes the approximation of a row by its leaf codes plus its 4-bit residual codes.
RESIDUAL = StructType(
    "Residual", squared_norm=float32, scale=float32, error=float32, residual_norm=float32
)
SEGMENT = StructType(
    "Segment",
    chunks=CHUNK,
    leaves=LEAF,
    group_leaves=CPointer(int32),  # each group's first leaf, counted from the chunk's first
    live_masks=CPointer(int64),  # per leaf; a bit is clear for padding and for a removed row
    boxes=CPointer(float32),
    codes=CPointer(uint8),
    residuals=RESIDUAL,
    nibbles=CPointer(uint8),
    vectors=CPointer(float32),
    row_ids=CPointer(int64),
)
PLANES = StructType(
    "Planes",
    center_codes=CENTER_CODES,  # one center per group
    table=CPointer(int16),  # [anchor][support, slope][group], rounded up
    scales=CPointer(float32),  # [anchor][support, slope]
)
PART = StructType(
    "Part",
    partition=PARTITION,
    center_codes=CENTER_CODES,
    radii=CPointer(float32),  # per cell; covers every segment and the center's code error
    segment_count=int64,
    segments=SEGMENT,
    plane_cell=int64,  # the cell that has `planes` in the first segment, or -1
    planes=PLANES,
)

Count = TypeVar("Count", int, NDArray[np.int64])


@compile_inline
def get_leaf_block(
    segment: StructPointer, chunk: StructPointer, cell: StructPointer, leaf: int
) -> Pointer:
    """Return the header and codes of leaf number `leaf` of `chunk`."""
    return segment.codes + (chunk.code_start + cell.prefix_bytes + leaf * cell.leaf_bytes)


def count_blocks(count: Count, block_size: int) -> Count:
    """Return `count / block_size`, rounded up."""
    return (count + block_size - 1) // block_size


def compute_width(dimension: int) -> int:
    """Return the length to which centers, offsets and residuals are padded with zeros."""
    return count_blocks(dimension, 128) * 128
