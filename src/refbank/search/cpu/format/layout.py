"""The stored layout of an index, which is the same on every CPU.

A partition divides rows into cells. A cell has a center and either a basis of principal axes or
the identity basis. A segment holds rows encoded in the cells of one partition; its rows in one
cell are a chunk. A chunk is a sequence of leaves of at most 64 rows, in groups of at most 16.
"""

from __future__ import annotations

from typing import TypeVar

import numpy as np
from numba import float32, int8, int16, int32, int64, uint8
from numba.types import CPointer
from numpy.typing import NDArray

from refbank.compute.compiler import compile_inline
from refbank.compute.structs import Pointer, StructPointer, StructType, cast_pointer

FORMAT_VERSION = 4
CODES_FORMAT_VERSION = 1  # of an index that is stored without its rows

LEAF_ROWS = 64
LEAF_VECTOR_BYTES = 4 * LEAF_ROWS
# A leaf is float32 terms[64], followed by its stages. A stage is float32 tail_norms[64], the norms
# of all that follows its axes, then uint8 codes[axis_count / 4][64][4]. The first stage has
# HEAD_AXES axes, each further one doubles their total, and the last one takes all that remain.
HEAD_AXES = 32
MAX_STAGE_COUNT = 4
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

SKETCH_AXES = 32  # A sketch is the mean of a vector's complete blocks of this many elements.

# In a partition with anchors, whose only cell has at least three stages, the first two stages of a
# leaf have one scale. All that follows is derived at load time; see `leaf_planes.py`.
PLANE_AXES = 2 * HEAD_AXES
HALF_ROWS, QUARTER_ROWS = LEAF_ROWS // 2, LEAF_ROWS // 4
MAX_ANCHOR_COUNT = 2048
ANCHOR_CODE_OFFSET = 64
COMBINED_ANCHORS, ANCHOR_WEIGHT_SUM = 4, 127
NORMAL_SCALE = 0.85  # Any positive value is valid, and this one prunes most on real features.
REACH_FACTOR = np.float32(1 / (2 * NORMAL_SCALE))
MAX_TAIL_CODE = 2**14
NEAR_GROUP_COUNT = 8  # among whose leaves a patch seeks its seeds
# A group has two blocks of 16 half leaves. A block is seven float32 vectors, the halves' centers as
# uint8 [PLANE_AXES / 4][half][4], int16 [half][stage][row][term, tail norm], and the table of
# supports as uint8 [anchor][half].
BLOCK_HALVES = 16
(
    SCALE_VECTOR,
    INVERSE_SCALE_VECTOR,
    ERROR_VECTOR,
    TERM_VECTOR,
    TABLE_BASE_VECTOR,
    TABLE_STEP_VECTOR,
    CENTER_TERM_VECTOR,
) = range(0, 7 * BLOCK_HALVES, BLOCK_HALVES)
BLOCK_CENTERS = 7 * 4 * BLOCK_HALVES
BLOCK_PAIRS = BLOCK_CENTERS + BLOCK_HALVES * PLANE_AXES
BLOCK_TABLE = BLOCK_PAIRS + BLOCK_HALVES * 2 * HALF_ROWS * 4

ANCHORS = StructType(
    "Anchors",
    count=int64,  # a multiple of 64; 0 in a partition without anchors
    blocks=CPointer(uint8),  # [count / 64][PLANE_AXES / 4][64][4], with ANCHOR_CODE_OFFSET
    codes=CPointer(int8),  # [count][PLANE_AXES]
    scales=CPointer(float32),
    squared_norms=CPointer(float32),
    max_square=float32,
    scale_unit=float32,  # A patch's scale is this divided by an integer.
)
LEAF_PLANES = StructType("LeafPlanes", blocks=CPointer(uint8))
LEAF_PLANES_POINTER = StructType("LeafPlanesPointer", target=LEAF_PLANES)
CELL = StructType(
    "Cell",
    basis_start=int64,  # -1 for the identity basis
    leaf_bytes=int32,
    stage_count=int32,
    rank=int64,
    has_residuals=int32,  # whether the rank is below the dimension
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
    anchors=ANCHORS,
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
LEAF = StructType(
    "Leaf",
    **{f"scale_{stage}": float32 for stage in range(MAX_STAGE_COUNT)},
    error=float32,
    row_start=int32,
    cell=int32,
)
# Describes the approximation of a row by its leaf codes plus its 4-bit residual codes.
RESIDUAL = StructType(
    "Residual", squared_norm=float32, scale=float32, error=float32, residual_norm=float32
)
# A row is within `error` of its cell's center plus `scale` times its int8 copy.
QUANTIZED_ROW = StructType("QuantizedRow", scale=float32, error=float32)
ROW_COPIES = StructType("RowCopies", records=QUANTIZED_ROW, codes=CPointer(int8))
ROW_COPIES_POINTER = StructType("RowCopiesPointer", target=ROW_COPIES)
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
    first_position=int64,  # the number of rows in the search's earlier segments
    has_quantized_rows=int64,
    quantized_rows=QUANTIZED_ROW,  # one for each of `residuals`
    quantized_codes=CPointer(int8),
    # Only with anchors, and null until they are derived:
    leaf_planes=LEAF_PLANES_POINTER,
    row_copies=ROW_COPIES_POINTER,  # beside the float32 rows
)
PLANES = StructType(
    "Planes",
    center_codes=CENTER_CODES,  # one center per group, then the anchors without a group
    table=CPointer(int16),  # [anchor][support, slope][group], rounded up
    scales=CPointer(float32),  # [anchor][support, slope]
)
SEPARATORS = StructType(
    "Separators",
    center_codes=CENTER_CODES,  # one site per component
    robust_codes=CENTER_CODES,  # sites that tolerate more noise in the minor axes
    component_cells=CPointer(int64),  # 0 for a component without a cell of its own
    column_count=int64,  # cells, padded to a multiple of 16
    normals=CPointer(uint8),  # [component][cell / 16][width / 4][16][4]
    scales=CPointer(float32),  # [component][cell]; shortens a normal to a length of at most 1
)
# Derived from a partition, and not stored; see `coarse_bases.py`. A cell's codes are its basis as
# uint8 [rank / 16][width / 4][16][4], and then its normal: the center's offset outside that basis.
COARSE_CELL = StructType(
    "CoarseCell",
    start=int64,  # of its codes; -1 if it has no basis, or one of full rank
    scale=float32,  # of the basis, rounded up by its error
    norm_factor=float32,  # of a query's squared norm; below 1 by that error
    normal_scale=float32,
    normal_error=float32,
    normal_square=float32,  # a lower bound
)
COARSE_BASES = StructType("CoarseBases", cells=COARSE_CELL, codes=CPointer(uint8))
SUBINDEX = StructType(
    "Subindex",
    partition=PARTITION,
    center_codes=CENTER_CODES,
    radii=CPointer(float32),  # per cell; covers every segment and the center's code error
    row_radii=CPointer(float32),  # per cell; covers every segment, also with separators
    segment_count=int64,
    segments=SEGMENT,
    plane_cell=int64,  # the cell that has `planes` in the first segment, or -1
    planes=PLANES,
    has_separators=int64,  # If so, they replace the balls, and `radii` is zero.
    sites_number=int64,  # among the search's distinct sites of separators, or -1
    separators=SEPARATORS,
    supports=CPointer(float32),  # [component][cell]; covers every segment
    coarse_number=int64,  # among the search's subindexes with `coarse_bases`, or -1
    coarse_bases=COARSE_BASES,
    residual_radii=CPointer(float32),  # per cell; covers every segment
)
HOMES = StructType(
    "Homes",
    count=int64,
    center_codes=CENTER_CODES,  # of the sketches of the centers
    columns=CPointer(int64),  # each home cell's index among the padded cells of all subindexes
    exclusion_radii=CPointer(float32),
)

Count = TypeVar("Count", int, NDArray[np.int64])


@compile_inline
def get_leaf_block(
    segment: StructPointer, chunk: StructPointer, cell: StructPointer, leaf: int
) -> Pointer:
    """Return the header and codes of leaf number `leaf` of `chunk`."""
    return segment.codes + (chunk.code_start + leaf * cell.leaf_bytes)


@compile_inline
def get_leaf_scales(leaf: StructPointer) -> Pointer:
    """Return the scales of the leaf's codes, one per stage."""
    return cast_pointer(leaf, np.float32)


@compile_inline
def get_stage_axes(cell: StructPointer, stage: int) -> tuple[int, int]:
    """Return the first axis of `stage` and its number of axes."""
    start = (HEAD_AXES // 2 << stage) & -HEAD_AXES
    return start, (cell.rank if stage == cell.stage_count - 1 else HEAD_AXES << stage) - start


@compile_inline
def get_stage_offset(stage: int, first_axis: int) -> int:
    """Return the number of bytes that precede `stage` in a leaf."""
    return LEAF_VECTOR_BYTES * (1 + stage) + LEAF_ROWS * first_axis


@compile_inline
def get_group_leaves(segment: StructPointer, chunk: StructPointer, group: int) -> tuple[int, int]:
    """Return the first leaf of a group of `chunk`, and its number of leaves."""
    starts = segment.group_leaves + (chunk.group_start + group)
    end = starts[1] if group + 1 < chunk.group_count else chunk.leaf_count
    return int64(starts[0]), end - starts[0]


@compile_inline
def has_target(lazy_pointer: StructPointer) -> bool:
    return bool(cast_pointer(lazy_pointer, int64)[0] != 0)


@compile_inline
def count_block_bytes(anchors: StructPointer) -> int:
    return int(BLOCK_TABLE + BLOCK_HALVES * anchors.count)


def count_blocks(count: Count, block_size: int) -> Count:
    """Return `count / block_size`, rounded up."""
    return (count + block_size - 1) // block_size


def compute_width(dimension: int) -> int:
    """Return the length to which centers, offsets and residuals are padded with zeros."""
    return count_blocks(dimension, 128) * 128
