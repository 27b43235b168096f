"""Verifies one chunk of a blob against the blob's BLAKE3 digest, before the others have arrived.

BLAKE3 is a binary tree over leaves of 1 KiB. An aligned chunk of a power of two of leaves is a
subtree, and its *chunk digest* is that subtree's chaining value. The chunk digests hash to the
blob's digest, so they need no signature and no stored format. The package `blake3` does not expose
chaining values, so this module has the compression function, for 16 inputs at once.
"""

from __future__ import annotations

from typing import Any

import msgspec
import numpy as np
from llvmlite import ir
from numba import types
from numba.extending import intrinsic
from numpy.typing import NDArray

from refbank.compute.compiler import compile_entry_point, compile_function
from refbank.compute.simd import INT32, INT64, emit_broadcast, emit_call, emit_load, emit_shuffle

DIGEST_BYTES = 32
# More chunks are passed on sooner, and cost more requests.
_TARGET_CHUNK_COUNT, _MIN_CHUNK_BYTES, _MAX_CHUNK_BYTES = 256, 2**17, 2**21
MIN_BLOB_BYTES = 2 * _MIN_CHUNK_BYTES

# Constants of the BLAKE3 specification, which calls a leaf a chunk.
_LEAF_BYTES, _BLOCK_BYTES = 1024, 64
_LEAF_START, _LEAF_END, _PARENT, _ROOT = 1, 2, 4, 8
_IV = (
    *(0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A),
    *(0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19),
)
_PERMUTATION = 2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8
_QUARTER_ROUNDS = (
    *((0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15)),
    *((0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14)),
)
_ROUND_COUNT, _LANE_COUNT = 7, 16
_WORDS = ir.VectorType(INT32, _LANE_COUNT)


def _emit_transpose(builder: Any, rows: list[Any]) -> list[Any]:
    low, high = ([i // 2 + 16 * (i % 2) + first for i in range(16)] for first in (0, 8))
    for _ in range(4):
        rows = [
            emit_shuffle(builder, rows[index], rows[index + 8], lanes)
            for index in range(8)
            for lanes in (low, high)
        ]
    return rows


def _emit_rounds(builder: Any, state: list[Any], words: list[Any]) -> None:
    def mix_words(target: int, source: int, bit_count: int) -> None:
        value, counts = builder.xor(state[target], state[source]), _WORDS([bit_count] * _LANE_COUNT)
        state[target] = emit_call(builder, "llvm.fshr.v16i32", _WORDS, value, value, counts)

    for _ in range(_ROUND_COUNT):
        for index, (a, b, c, d) in enumerate(_QUARTER_ROUNDS):
            for word, bit_counts in (words[2 * index], (16, 12)), (words[2 * index + 1], (8, 7)):
                state[a] = builder.add(builder.add(state[a], word), state[b])
                mix_words(d, a, bit_counts[0])
                state[c] = builder.add(state[c], state[d])
                mix_words(b, c, bit_counts[1])
        words = [words[index] for index in _PERMUTATION]


@intrinsic
def _compress_blocks(typing_context: Any, *arguments: Any) -> Any:
    """(values, blocks, stride, lane_count, counter, counter_step, length, flags)

    Update the 8 x 16 words at the address `values`. Lane i < `lane_count` reads 64 bytes at the
    address `blocks` + i * `stride`, and has the counter `counter` + i * `counter_step`.
    """

    def generate_code(context: Any, builder: Any, signature: Any, packed: Any) -> Any:
        values, blocks, stride, lane_count, counter, counter_step, length, flags = (
            builder.extract_value(packed[0], index) for index in range(8)
        )
        rows = []
        for lane in map(INT64, range(_LANE_COUNT)):
            is_used = builder.icmp_signed("<", lane, lane_count)
            offset = builder.select(is_used, builder.mul(lane, stride), INT64(0))
            address = builder.inttoptr(builder.add(blocks, offset), INT32.as_pointer())
            rows.append(emit_load(builder, address, _WORDS))
        first = builder.inttoptr(values, _WORDS.as_pointer())
        addresses = [builder.gep(first, [INT32(index)]) for index in range(8)]
        counters, steps, lengths, flag_words = (
            emit_broadcast(builder, builder.trunc(value, INT32), _LANE_COUNT)
            for value in (counter, counter_step, length, flags)
        )
        counters = builder.add(counters, builder.mul(steps, _WORDS(list(range(_LANE_COUNT)))))
        state = [builder.load(address, align=1) for address in addresses]
        state += [_WORDS([word] * _LANE_COUNT) for word in _IV[:4]]
        state += [counters, _WORDS(None), lengths, flag_words]  # A blob is smaller than 4 TiB.
        _emit_rounds(builder, state, _emit_transpose(builder, rows))
        for index, address in enumerate(addresses):
            builder.store(builder.xor(state[index], state[index + 8]), address, align=1)
        return context.get_dummy_value()

    return types.void(types.StarArgTuple.from_types(8 * [types.int64])), generate_code


@compile_function
def _hash_inputs(
    address: int,
    input_bytes: int,
    outputs: NDArray[np.uint32],
    counter: int,
    flags: int,
    values: NDArray[np.uint32],
) -> None:
    """Write the chaining value of each consecutive input: a leaf, or a parent if `flags` says so.

    The last block of an input must be readable whole, and padded with zeros.
    """
    counter_step = 0 if flags & _PARENT else 1
    for first in range(0, len(outputs), _LANE_COUNT):
        lane_count = min(len(outputs) - first, _LANE_COUNT)
        for word in range(8):
            for lane in range(_LANE_COUNT):
                values[word, lane] = _IV[word]
        for offset in range(0, input_bytes, _BLOCK_BYTES):
            length = min(input_bytes - offset, _BLOCK_BYTES)
            position_flags = _LEAF_START * (offset == 0)
            position_flags += _LEAF_END * (offset + length == input_bytes)
            _compress_blocks(
                np.int64(values.ctypes.data),
                address + first * input_bytes + offset,
                input_bytes,
                lane_count,
                counter + first * counter_step,
                counter_step,
                length,
                flags + position_flags * counter_step,
            )
        for lane in range(lane_count):
            for word in range(8):
                outputs[first + lane, word] = values[word, lane]


@compile_entry_point
def _hash_subtree(
    address: int,
    byte_count: int,
    first_leaf: int,
    root_flags: int,
    nodes: NDArray[np.uint32],
    values: NDArray[np.uint32],
    padded_leaf: NDArray[np.uint8],
) -> None:
    """Hash the bytes at `address`, if any, into `nodes`. Then merge those into `nodes[0]`.

    `padded_leaf` has the bytes after the last whole leaf.
    """
    count, no_flags = byte_count // _LEAF_BYTES, np.int64(0)
    _hash_inputs(address, np.int64(_LEAF_BYTES), nodes[:count], first_leaf, no_flags, values)
    last_bytes = byte_count % _LEAF_BYTES
    if last_bytes:
        last_address = np.int64(padded_leaf.ctypes.data)
        _hash_inputs(last_address, last_bytes, nodes[count:], first_leaf + count, no_flags, values)
    count, first = len(nodes), np.int64(nodes.ctypes.data)
    while count > 1:
        flags = _PARENT + root_flags * (count == 2)
        _hash_inputs(first, np.int64(_BLOCK_BYTES), nodes[: count // 2], no_flags, flags, values)
        if count % 2:
            for word in range(8):
                nodes[count // 2, word] = nodes[count - 1, word]
        count = (count + 1) // 2


def _compute_top_node(
    content: bytes | memoryview, first_leaf: int, root_flags: int, nodes: NDArray[np.uint32]
) -> bytes:
    last_leaf = bytes(content[len(content) - len(content) % _LEAF_BYTES :])
    padded_leaf = np.frombuffer(last_leaf.ljust(_LEAF_BYTES, b"\0"), np.uint8)
    address, values = np.frombuffer(content, np.uint8).ctypes.data, np.empty((8, 16), np.uint32)
    _hash_subtree(address, len(content), first_leaf, root_flags, nodes, values, padded_leaf)
    return nodes[:1].tobytes()


def compute_chunk_digest(content: bytes | memoryview, offset: int) -> bytes:
    """Return the digest of the non-empty chunk at `offset`. It releases the GIL once."""
    nodes = np.empty((-(-len(content) // _LEAF_BYTES), 8), np.uint32)
    return _compute_top_node(content, offset // _LEAF_BYTES, 0, nodes)


def compile_chunk_kernel() -> None:
    compute_chunk_digest(b"\0", 0)


class ChunkLayout(msgspec.Struct, frozen=True):
    """The division of a blob into chunks. It depends only on the size, as part of the protocol."""

    size: int

    @property
    def chunk_bytes(self) -> int:
        chunk_bytes = 1 << (self.size // _TARGET_CHUNK_COUNT).bit_length()
        return min(max(chunk_bytes, _MIN_CHUNK_BYTES), _MAX_CHUNK_BYTES)

    @property
    def chunk_count(self) -> int:
        return -(-self.size // self.chunk_bytes)

    def get_range(self, index: int) -> tuple[int, int]:
        """Return the offset and the length of a chunk."""
        offset = index * self.chunk_bytes
        return offset, min(self.chunk_bytes, self.size - offset)


class ChunkTree(ChunkLayout, frozen=True):
    chunk_digests: bytes  # concatenated

    def matches_blob(self, digest: str) -> bool:
        """Return whether `digest` pins the chunk digests. A blob of one chunk has no tree."""
        if self.chunk_count < 2 or len(self.chunk_digests) != DIGEST_BYTES * self.chunk_count:
            return False
        nodes = np.frombuffer(self.chunk_digests, np.uint32).reshape(-1, 8).copy()
        return _compute_top_node(b"", 0, _ROOT, nodes).hex() == digest

    def matches_chunk(self, index: int, content: bytes | memoryview) -> bool:
        offset, length = self.get_range(index)
        expected = self.chunk_digests[DIGEST_BYTES * index : DIGEST_BYTES * (index + 1)]
        return len(content) == length and compute_chunk_digest(content, offset) == expected
