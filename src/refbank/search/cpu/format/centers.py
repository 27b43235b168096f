"""Distances from rows to int8-coded centers, for clustering and for selecting cells."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any

import numpy as np
from numba import float32, int8, int32, int64
from numba.types import CPointer
from numpy.typing import NDArray

from refbank.compute.compiler import compile_entry_point, compile_function
from refbank.compute.simd import (
    compare_at_most,
    convert_to_float,
    create_zeros,
    find_first_bit,
    load_vector,
    reduce_minimum,
    select_minimum,
    store_vector,
)
from refbank.compute.structs import (
    Pointer,
    Struct,
    StructPointer,
    StructType,
    allocate_aligned,
    cast_pointer,
    create_struct,
    view_struct,
)
from refbank.compute.threads import MIN_THREAD_ROWS, run_in_ranges
from refbank.forks import cached_property
from refbank.search.cpu.format.layout import (
    CENTER_CODES,
    CODE_OFFSET,
    LEAF_ROWS,
    LEAF_VECTOR_BYTES,
    ROW_CODE_LIMIT,
    compute_width,
    count_blocks,
)
from refbank.search.cpu.format.projection import (
    ABSOLUTE_MARGIN,
    INFINITY,
    RELATIVE_MARGIN,
    ROUND_DOWN,
    find_largest_magnitude,
    quantize_values,
    subtract_center,
)
from refbank.search.cpu.runtime.products import QUERY_CODE_LIMIT, multiply_tile
from refbank.vectors import Vectors

# Rows that are compared with one block of centers while it is in the L1 cache.
CENTER_BATCH_ROWS = 32
# A block of centers is float32 terms[64], float32 scales[64], then uint8 codes[width / 4][64][4].
HEADER_BYTES = 2 * LEAF_VECTOR_BYTES

CODED_ROW = StructType("CodedRow", factor=float32, bias=int32, term=float32, error=float32)
CENTER_BUFFERS = StructType(
    "CenterBuffers",
    rows=CODED_ROW,
    offsets=CPointer(float32),
    codes=CPointer(int8),
    numbers=CPointer(int64),  # 0, 1, 2, ...
)
NEAREST_TASK = StructType(
    "NearestTask",
    center_codes=CENTER_CODES,
    buffers=CENTER_BUFFERS,
    scores=CPointer(float32),
    vectors=CPointer(float32),
    row_count=int64,
    nearest=CPointer(int64),
    nearest_scores=CPointer(float32),
)


@dataclass(frozen=True)
class CenterCodes:
    """Centers as int8 offsets from `origin`; `errors` bounds each one's quantization error."""

    dimension: int
    origin: NDArray[np.float32]
    blocks: NDArray[np.uint8]
    errors: NDArray[np.float32]

    @classmethod
    def encode(cls, centers: Vectors) -> CenterCodes:
        """Encode at least one center."""
        (count, dimension), width = centers.shape, compute_width(centers.shape[1])
        block_count = count_blocks(count, LEAF_ROWS)
        origin = allocate_aligned(width, np.float32)
        origin[:dimension] = np.median(centers[:: count_blocks(count, 64)], axis=0)
        offsets = np.zeros((block_count * LEAF_ROWS, width))
        offsets[:count, :dimension] = centers.astype(np.float64) - origin[:dimension]
        magnitudes = np.maximum(np.abs(offsets).max(axis=1), ABSOLUTE_MARGIN)
        scales = (magnitudes / ROW_CODE_LIMIT).astype(np.float32)
        codes = np.rint(offsets / scales[:, None])
        decoded = codes * scales[:, None]
        terms = np.square(decoded).sum(axis=1) * ROUND_DOWN
        errors = np.linalg.norm(decoded - offsets, axis=1) + RELATIVE_MARGIN * magnitudes
        terms[count:] = np.inf
        code_words = (codes + CODE_OFFSET).astype(np.uint8).view(np.uint32)
        words = np.column_stack(
            [terms.astype(np.float32).view(np.uint32), scales.view(np.uint32), code_words]
        )
        blocks = allocate_aligned(words.size, np.uint32)
        blocks[:] = words.reshape(block_count, LEAF_ROWS, -1).transpose(0, 2, 1).ravel()
        return cls(dimension, origin, blocks.view(np.uint8), errors[:count].astype(np.float32))

    def decode_offsets(self) -> NDArray[np.float64]:
        """Return the quantized centers relative to `origin`, without rounding."""
        words = self.blocks.view(np.uint32).reshape(self.block_count, -1, LEAF_ROWS)
        words = np.concatenate(words.transpose(0, 2, 1))[: len(self.errors)].copy()
        codes = words.view(np.uint8)[:, 8:].astype(np.float64) - CODE_OFFSET
        return codes * words.view(np.float32)[:, 1:2]

    @property
    def block_count(self) -> int:
        return count_blocks(len(self.errors), LEAF_ROWS)

    @cached_property
    def struct(self) -> Struct:
        return create_struct(
            CENTER_CODES,
            dimension=self.dimension,
            width=len(self.origin),
            block_count=self.block_count,
            origin=self.origin,
            blocks=self.blocks,
        )

    def find_nearest(
        self, vectors: Vectors, thread_count: int
    ) -> tuple[NDArray[np.int64], NDArray[np.float32]]:
        """Return each row's approximately nearest center and its squared distance."""
        nearest = np.empty(len(vectors), np.int64)
        nearest_scores = np.empty(len(vectors), np.float32)

        def process_range(start: int, end: int) -> None:
            score_count = CENTER_BATCH_ROWS * self.block_count * LEAF_ROWS
            create_struct(
                NEAREST_TASK,
                center_codes=self.struct,
                buffers=allocate_center_buffers(len(self.origin)),
                scores=allocate_aligned(score_count, np.float32),
                vectors=vectors[start:end],
                row_count=end - start,
                nearest=nearest[start:end],
                nearest_scores=nearest_scores[start:end],
            ).run_kernel(_find_nearest_centers)

        run_in_ranges(process_range, len(vectors), MIN_THREAD_ROWS, thread_count)
        return nearest, nearest_scores


def allocate_center_buffers(width: int) -> Struct:
    """Return the buffers that `score_centers` writes."""
    return create_struct(
        CENTER_BUFFERS,
        rows=CODED_ROW.allocate(CENTER_BATCH_ROWS),
        offsets=allocate_aligned(width, np.float32),
        codes=allocate_aligned(CENTER_BATCH_ROWS * width, np.int8),
        numbers=np.arange(CENTER_BATCH_ROWS),
    )


@compile_function
def score_centers(
    center_codes: StructPointer,
    vectors: Pointer,
    row_indices: Pointer,
    row_count: int,
    buffers: StructPointer,
    scores: Pointer,
    score_stride: int,
) -> None:
    """Write lower bounds on the squared distances between quantized rows and quantized centers.

    `row_count` is at most `CENTER_BATCH_ROWS`, and `scores` has room for a multiple of 4 rows.
    `buffers.rows[i].error` receives the quantization error of `vectors[row_indices[i]]`.
    """
    dimension, width, rows = center_codes.dimension, center_codes.width, buffers.rows
    for index in range(row_count):
        row, offsets = rows[index], buffers.offsets
        source = vectors + row_indices[index] * dimension
        subtract_center(source, center_codes.origin, dimension, width, offsets)
        scale = find_largest_magnitude(offsets, width) / np.float32(QUERY_CODE_LIMIT)
        code_sum, squared_norm, row.error = quantize_values(
            offsets, width, scale, buffers.codes + index * width
        )
        row.factor, row.bias = -2 * scale, -CODE_OFFSET * int(code_sum)
        row.term = squared_norm * ROUND_DOWN
    for block_index in range(center_codes.block_count):
        block = center_codes.blocks + block_index * (HEADER_BYTES + LEAF_ROWS * width)
        header, matrix = cast_pointer(block, np.float32), block + HEADER_BYTES
        for first in range(0, row_count, 4):
            codes, tile = buffers.codes + first * width, rows[first]
            products = multiply_tile(
                matrix,
                LEAF_ROWS,
                dimension,
                (codes, codes + width, codes + 2 * width, codes + 3 * width),
                (tile[0].bias, tile[1].bias, tile[2].bias, tile[3].bias),
                None,
                0,
            )
            for index in range(4):
                factors = load_vector(header + LEAF_ROWS, LEAF_ROWS) * tile[index].factor
                terms = load_vector(header, LEAF_ROWS) + tile[index].term
                target = scores + ((first + index) * score_stride + block_index * LEAF_ROWS)
                store_vector(target, convert_to_float(products[index]) * factors + terms)


@compile_function
def find_minimum_index(scores: Pointer, count: int) -> int:
    """Return the index of the first minimum of `scores[:count]`; `count` is a multiple of 64."""
    minima = create_zeros(LEAF_ROWS) + INFINITY
    for start in range(0, count, LEAF_ROWS):
        minima = select_minimum(load_vector(scores + start, LEAF_ROWS), minima)
    minimum = reduce_minimum(minima)
    for start in range(0, count, LEAF_ROWS):
        mask = compare_at_most(load_vector(scores + start, LEAF_ROWS), minimum)
        if mask:
            return int(start + find_first_bit(mask))
    return 0


@compile_entry_point
def _find_nearest_centers(argument: Any) -> None:
    task = view_struct(argument, NEAREST_TASK)
    stride = task.center_codes.block_count * LEAF_ROWS
    for first in range(0, task.row_count, CENTER_BATCH_ROWS):
        count = min(CENTER_BATCH_ROWS, task.row_count - first)
        vectors = task.vectors + first * task.center_codes.dimension
        score_centers(
            task.center_codes,
            vectors,
            task.buffers.numbers,
            count,
            task.buffers,
            task.scores,
            stride,
        )
        for index in range(count):
            scores = task.scores + index * stride
            center = find_minimum_index(scores, stride)
            task.nearest[first + index], task.nearest_scores[first + index] = center, scores[center]
