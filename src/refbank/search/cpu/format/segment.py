"""Immutable rows encoded in the cells of a partition."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from refbank.compute.structs import allocate_aligned, create_struct
from refbank.compute.threads import (
    MIN_THREAD_ROWS,
    map_in_threads,
    run_in_ranges,
)
from refbank.forks import cached_property
from refbank.search.cpu.format.layout import (
    BOX_AXES,
    BOX_BLOCK_SIZE,
    BOX_LANES,
    CHUNK,
    GROUP_ROWS,
    LEAF,
    LEAF_PLANES_POINTER,
    LEAF_ROWS,
    QUANTIZED_ROW,
    RESIDUAL,
    ROW_COPIES_POINTER,
    SEGMENT,
    count_blocks,
)
from refbank.search.cpu.format.lazy_pointer import LazyPointer
from refbank.search.cpu.format.partition import Indices, Partition
from refbank.search.cpu.format.row_source import RowSource, count_read_rows, read_block, read_rows
from refbank.search.cpu.indexing.encoding import (
    ENCODE_TASK,
    allocate_encoding_buffers,
    encode_leaves,
)
from refbank.search.cpu.indexing.ordering import MIN_ROUND_COUNT, order_rows
from refbank.search.cpu.indexing.strata import NormRange, compute_norms
from refbank.search.cpu.runtime.cancellation import Cancellation
from refbank.system.blas import limit_blas_threads
from refbank.vectors import VectorIds, Vectors

# The arrays of `layout.SEGMENT` that every segment has.
SEGMENT_ARRAY_NAMES = tuple(SEGMENT.fields)[: list(SEGMENT.fields).index("first_position")]
_NO_QUANTIZED_ROWS, _NO_QUANTIZED_CODES = QUANTIZED_ROW.allocate(0), np.empty(0, np.int8)


@dataclass(frozen=True)
class Segment:
    """The arrays of `layout.SEGMENT`, the cells' extents, and the positions in row id order."""

    chunks: NDArray[Any]
    leaves: NDArray[Any]
    group_leaves: NDArray[np.int32]
    live_masks: NDArray[np.int64]
    boxes: NDArray[np.float32]
    codes: NDArray[np.uint8]
    residuals: NDArray[Any]
    nibbles: NDArray[np.uint8]
    vectors: Vectors
    row_ids: VectorIds
    radii: NDArray[np.float32]
    id_order: NDArray[np.int32]
    norm_range: NDArray[np.float64]  # a `NormRange` that includes the removed rows
    supports: NDArray[np.float32] | None = None  # if the partition has separators
    source: RowSource | None = None  # If set, `vectors` is empty.
    quantized_rows: NDArray[Any] | None = None
    quantized_codes: NDArray[np.int8] | None = None
    # Shared by the copies of a segment that differ in their live masks.
    leaf_planes: LazyPointer = field(default_factory=lambda: LazyPointer(LEAF_PLANES_POINTER))
    row_copies: LazyPointer = field(default_factory=lambda: LazyPointer(ROW_COPIES_POINTER))

    def read_vectors(self, positions: Indices, cancellation: Cancellation) -> Vectors:
        """Return a copy of the live row at each position."""
        if self.source is None:
            return self.vectors[positions]
        return read_rows(self.source, self.row_ids[positions], self.vectors.shape[1], cancellation)

    def map_live_rows(
        self,
        function: Callable[[Indices, Vectors], None],
        thread_count: int,
        cancellation: Cancellation,
    ) -> None:
        """Call `function(positions, vectors)` for blocks of the live rows.

        A block's positions are adjacent, as its rows are in a stored base.
        """
        dimension = self.vectors.shape[1]
        size = _count_block_rows(dimension)

        def process_block(start: int) -> None:
            positions = start + np.argsort(self.row_ids[start : start + size])
            leaves, bits = self._locate_bits(positions)
            positions = positions[self.live_masks[leaves] & bits != 0]
            if len(positions) and self.source is None:
                function(positions, self.vectors[positions])
            elif len(positions) and self.source is not None:
                row_ids = self.row_ids[positions]
                function(positions, read_block(self.source, row_ids, dimension, cancellation))

        map_in_threads(process_block, range(0, len(self.row_ids), size), thread_count)

    @cached_property
    def live_count(self) -> int:
        return int(np.bitwise_count(self.live_masks.view(np.uint64)).sum())

    def measure_residual_radii(self) -> NDArray[np.float32]:
        """Return for each cell an upper bound on its rows' distances to its subspace."""
        highs = self.boxes.reshape(-1, BOX_AXES, 2, BOX_LANES)[:, -1, 1]
        block_highs = highs.max(axis=1, initial=0, where=highs != np.inf)
        radii, is_used = np.zeros_like(self.radii), self.chunks["leaf_count"] > 0
        first_blocks = self.chunks["box_start"][is_used] // BOX_BLOCK_SIZE
        radii[is_used] = np.maximum.reduceat(block_highs, first_blocks)
        return radii

    def get_live_positions(self) -> Indices:
        """Return the positions of the rows that have not been removed."""
        bits = np.flatnonzero(np.unpackbits(self.live_masks.view(np.uint8), bitorder="little"))
        positions: Indices = self.leaves["row_start"][bits // LEAF_ROWS] + bits % LEAF_ROWS
        return positions

    def get_labels(self, positions: Indices) -> Indices:
        """Return the cell of the row at each position."""
        return np.searchsorted(self.chunks["row_start"], positions, side="right") - 1

    def find_rows(self, row_ids: VectorIds) -> tuple[NDArray[np.bool_], Indices]:
        """Return which of `row_ids` are live in this segment, and the positions of those."""
        # A binary search; np.searchsorted would first convert all of `id_order` to int64.
        ranks, size = np.zeros(len(row_ids), np.int64), len(self.row_ids)
        while size > 1:
            half = size // 2
            ranks += half * (self.row_ids[self.id_order[ranks + half]] <= row_ids)
            size -= half
        positions = self.id_order[ranks].astype(np.int64)
        leaves, bits = self._locate_bits(positions)
        is_live = (self.row_ids[positions] == row_ids) & (self.live_masks[leaves] & bits != 0)
        return is_live, positions[is_live]

    def remove_rows(self, positions: Indices) -> Segment:
        """Return a segment that shares all arrays except the live masks."""
        if len(positions) == 0:
            return self
        live_masks = self.live_masks.copy()
        leaves, bits = self._locate_bits(positions)
        np.bitwise_and.at(live_masks, leaves, ~bits)
        return replace(self, live_masks=live_masks)

    @cached_property
    def _leaf_starts(self) -> Indices:
        return np.array(self.leaves["row_start"], np.int64)

    def _locate_bits(self, positions: Indices) -> tuple[Indices, Indices]:
        leaves = np.searchsorted(self._leaf_starts, positions, side="right") - 1
        return leaves, np.int64(1) << (positions - self._leaf_starts[leaves])

    def get_group_rows(self, cell: int) -> Indices:
        """Return the first position of each of the cell's groups, then the end of the last."""
        chunk = self.chunks[cell]
        leaves = self.group_leaves[chunk["group_start"] :][: chunk["group_count"]]
        leaf_rows = np.append(self.leaves["row_start"].astype(np.int64), len(self.row_ids))
        rows: Indices = leaf_rows[chunk["leaf_start"] + np.append(leaves, chunk["leaf_count"])]
        return rows

    def get_fields(self, first_position: int = 0) -> dict[str, Any]:
        """Return the fields of `layout.SEGMENT`."""
        has_copy = self.quantized_rows is not None
        return {name: getattr(self, name) for name in SEGMENT_ARRAY_NAMES} | {
            "first_position": first_position,
            "has_quantized_rows": has_copy,
            "quantized_rows": self.quantized_rows if has_copy else _NO_QUANTIZED_ROWS,
            "quantized_codes": self.quantized_codes if has_copy else _NO_QUANTIZED_CODES,
            "leaf_planes": self.leaf_planes.record,
            "row_copies": self.row_copies.record,
        }


def create_live_masks(leaf_sizes: Indices) -> NDArray[np.int64]:
    """Return the masks of leaves without removed rows."""
    return ~(np.int64(-2) << (leaf_sizes - 1))


def _count_block_rows(dimension: int) -> int:
    """The allocator keeps a few blocks for each thread, and a loader pauses between two."""
    return count_blocks(count_read_rows(dimension), 4)


class LeafPlan(NamedTuple):
    """How rows that are in storage order divide into leaves and groups."""

    row_starts: Indices  # of each leaf
    cells: Indices  # of each leaf
    first_leaves: Indices  # of each group


def _split_runs(run_starts: Indices, size: int) -> Indices:
    """Return the first rows of the pieces of at most `size` rows into which the runs divide."""
    counts = count_blocks(np.diff(run_starts), size)
    numbers = np.arange(counts.sum()) - np.repeat(np.cumsum(counts) - counts, counts)
    starts: Indices = np.repeat(run_starts[:-1], counts) + size * numbers
    return starts


def encode_segment(
    partition: Partition,
    vectors: Vectors,
    row_ids: VectorIds,
    labels: Indices,
    thread_count: int,
    clusters: Indices | None = None,
    round_count: int = MIN_ROUND_COUNT,
) -> Segment:
    """Copy and encode at least one row. `labels` are cells, and no group mixes `clusters`."""
    order, run_starts, radii = order_rows(
        partition, vectors, labels, clusters, thread_count, round_count
    )
    leaf_rows, group_rows = _split_runs(run_starts, LEAF_ROWS), _split_runs(run_starts, GROUP_ROWS)
    plan = LeafPlan(leaf_rows, labels[order[leaf_rows]], np.searchsorted(leaf_rows, group_rows))
    ordered = allocate_aligned(vectors.size, np.float32).reshape(vectors.shape)

    def copy_rows(rows: slice) -> Vectors:
        # mode="raise" would write to a temporary copy first.
        return np.take(vectors, order[rows], axis=0, out=ordered[rows], mode="clip")

    segment = replace(
        encode_ordered_rows(partition, plan, row_ids[order], copy_rows, thread_count),
        vectors=ordered,
        radii=radii,
        norm_range=np.array(NormRange.measure(compute_norms(vectors))),
    )
    if not (separators := partition.separators):
        return segment
    supports = np.full(separators.scales.shape, -np.inf, np.float32)
    row_counts = np.bincount(labels)

    def measure_cell(cell: int) -> None:
        rows = segment.vectors[segment.chunks["row_start"][cell] :][: row_counts[cell]]
        supports[:, cell] = separators.measure_supports(cell, rows)

    with limit_blas_threads():
        map_in_threads(measure_cell, np.flatnonzero(row_counts).tolist(), thread_count)
    return replace(segment, supports=supports)


def compute_chunk_sizes(
    partition: Partition, plan: LeafPlan, row_count: int
) -> tuple[NDArray[Any], dict[str, Indices]]:
    """Return the chunks of `plan`, and for each of their start fields the size of every chunk."""
    cells, (leaf_rows, leaf_cells, first_leaves) = partition.cells, plan
    leaf_sizes = np.diff(leaf_rows, append=row_count)
    row_counts = np.bincount(leaf_cells, leaf_sizes, len(cells)).astype(np.int64)
    leaf_counts = np.bincount(leaf_cells, minlength=len(cells))
    group_cells = leaf_cells[first_leaves]
    group_counts = np.bincount(group_cells, minlength=len(cells))
    has_residuals = cells["has_residuals"] != 0
    sizes = {
        "row_start": row_counts,
        "leaf_start": leaf_counts,
        "group_start": group_counts,
        "code_start": leaf_counts * cells["leaf_bytes"],
        "box_start": (count_blocks(group_counts, BOX_LANES) + group_counts) * BOX_BLOCK_SIZE,
        "residual_start": row_counts * has_residuals,
    }
    chunks = CHUNK.allocate(len(cells))
    chunks["leaf_count"], chunks["group_count"] = leaf_counts, group_counts
    for name, counts in sizes.items():
        chunks[name] = np.cumsum(counts) - counts
    return chunks, sizes


def encode_ordered_rows(
    partition: Partition,
    plan: LeafPlan,
    ordered_ids: VectorIds,
    read_ordered_rows: Callable[[slice], Vectors],
    thread_count: int,
) -> Segment:
    """Encode one block of rows at a time. The result lacks `vectors`, `radii` and `norm_range`."""
    cells, (leaf_rows, leaf_cells, first_leaves) = partition.cells, plan
    leaf_sizes = np.diff(leaf_rows, append=len(ordered_ids))
    group_cells, has_residuals = leaf_cells[first_leaves], cells["has_residuals"] != 0
    chunks, sizes = compute_chunk_sizes(partition, plan, len(ordered_ids))
    leaves = LEAF.allocate(len(leaf_rows))
    leaves["cell"], leaves["row_start"] = leaf_cells, leaf_rows
    residual_count = sizes["residual_start"].sum()
    segment = Segment(
        chunks=chunks,
        leaves=leaves,
        group_leaves=(first_leaves - chunks["leaf_start"][group_cells]).astype(np.int32),
        live_masks=create_live_masks(leaf_sizes),
        boxes=allocate_aligned(sizes["box_start"].sum(), np.float32),
        codes=allocate_aligned(sizes["code_start"].sum(), np.uint8),
        residuals=RESIDUAL.allocate(residual_count),
        nibbles=allocate_aligned(residual_count * partition.width // 2, np.uint8),
        vectors=np.empty((0, partition.dimension), np.float32),
        row_ids=ordered_ids,
        radii=np.empty(0, np.float32),
        id_order=np.argsort(ordered_ids).astype(np.int32),
        norm_range=np.empty(0),
    )
    leaf_boxes = np.empty((len(leaves), 2, BOX_AXES), np.float32)
    leaf_boxes[:, 0], leaf_boxes[:, 1] = np.inf, -np.inf

    def encode_block(start: int, end: int) -> None:
        rows = slice(leaf_rows[start], leaf_rows[end - 1] + leaf_sizes[end - 1])
        fields = segment.get_fields() | {"vectors": read_ordered_rows(rows)}
        create_struct(
            ENCODE_TASK,
            partition=partition.struct,
            segment=create_struct(SEGMENT, **fields),
            first_row=rows.start,
            leaf_start=start,
            leaf_end=end,
            leaf_sizes=leaf_sizes,
            leaf_boxes=leaf_boxes,
            **allocate_encoding_buffers(
                partition.width, cells["rank"][has_residuals].max(initial=0)
            ),
        ).run_kernel(encode_leaves)

    def process_range(start: int, end: int) -> None:
        leaf_count = count_blocks(_count_block_rows(partition.dimension), LEAF_ROWS)
        for first in range(start, end, leaf_count):
            encode_block(first, min(first + leaf_count, end))

    run_in_ranges(process_range, len(leaves), MIN_THREAD_ROWS // LEAF_ROWS, thread_count)
    _arrange_boxes(segment, leaf_boxes, first_leaves)
    return segment


def _arrange_boxes(
    segment: Segment, leaf_boxes: NDArray[np.float32], first_leaves: Indices
) -> None:
    """Write the box blocks. An unused lane is at an infinite distance from every query."""
    blocks = segment.boxes.reshape(-1, BOX_AXES, 2, BOX_LANES).transpose(0, 3, 2, 1)
    segment.boxes[:] = np.inf
    chunks = segment.chunks[segment.leaves["cell"][first_leaves]]
    first_blocks = chunks["box_start"] // BOX_BLOCK_SIZE
    numbers = np.arange(len(first_leaves)) - chunks["group_start"]
    for side, operation in enumerate((np.minimum, np.maximum)):
        bounds = operation.reduceat(leaf_boxes[:, side], first_leaves)
        blocks[first_blocks + numbers // BOX_LANES, numbers % BOX_LANES, side] = bounds
    leaf_blocks = first_blocks + count_blocks(chunks["group_count"], BOX_LANES) + numbers
    leaf_counts = np.diff(first_leaves, append=len(leaf_boxes))
    lanes = np.arange(len(leaf_boxes)) - np.repeat(first_leaves, leaf_counts)
    blocks[np.repeat(leaf_blocks, leaf_counts), lanes] = leaf_boxes
