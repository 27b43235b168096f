"""Where an index gets the float32 rows that it does not hold in memory."""

from __future__ import annotations

from typing import Literal, Protocol

import numpy as np

from refbank.search.cpu.runtime.cancellation import Cancellation
from refbank.vectors import VectorIds, Vectors

# What an index holds besides its codes: the float32 rows, an int8 copy of them, or nothing.
Residency = Literal["rows", "quantized", "codes"]

MAX_READ_BYTES = 4 * 2**20


class RowSource(Protocol):
    """Thread-safe. An index asks it only for rows that are live in that index."""

    def read_rows(self, row_ids: VectorIds, cancellation: Cancellation, /) -> Vectors:
        """Return a verified, private copy of each row, or raise an error.

        `row_ids` are ascending, unique and not empty, and their rows take at most `MAX_READ_BYTES`.
        """


def count_read_rows(dimension: int) -> int:
    """Return the largest number of rows in one call of `RowSource.read_rows`."""
    return max(MAX_READ_BYTES // (4 * dimension), 1)


def read_block(
    source: RowSource, row_ids: VectorIds, dimension: int, cancellation: Cancellation
) -> Vectors:
    """Call `source.read_rows`, and check the result, which the kernels read through a pointer."""
    cancellation.raise_if_cancelled()
    rows = source.read_rows(row_ids, cancellation)
    if rows.shape != (len(row_ids), dimension) or rows.dtype != np.float32:
        raise ValueError(
            f"read_rows returned shape {rows.shape} and dtype {rows.dtype}; "
            f"expected {(len(row_ids), dimension)} and float32"
        )
    return np.ascontiguousarray(rows)


def read_rows(
    source: RowSource, row_ids: VectorIds, dimension: int, cancellation: Cancellation
) -> Vectors:
    """Return the row with each of `row_ids`, which may be in any order and may repeat."""
    rows, order = np.empty((len(row_ids), dimension), np.float32), np.argsort(row_ids)
    for start in range(0, len(order), size := count_read_rows(dimension)):
        block = order[start : start + size]
        unique_ids, inverse = np.unique(row_ids[block], return_inverse=True)
        rows[block] = read_block(source, unique_ids, dimension, cancellation)[inverse]
    return rows
