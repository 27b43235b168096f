"""Append-only tables in memory, and indexes on them. Callers serialize all changes."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

Table = NDArray[np.void]
RowIndices = NDArray[np.int64]

_MAX_UNSORTED_ROW_COUNT = 4096
_KEY_BATCH_ROW_COUNT = 2**16


class GrowingTable:
    """An array that `rows` has returned never changes its length."""

    def __init__(self, dtype: np.dtype[np.void], expected_row_count: int = 0) -> None:
        # Pages that are never written take no memory.
        self._buffer: Table = np.empty(expected_row_count, dtype)
        self.rows: Table = self._buffer[:0]

    def append_rows(self, content: bytes) -> None:
        start = len(self.rows)
        end = start + len(content) // self._buffer.itemsize
        if end > len(self._buffer):
            self._buffer = np.empty(2 * end, self._buffer.dtype)
            self._buffer[:start].view(np.uint8)[:] = self.rows.view(np.uint8)
        self._buffer[start:end].view(np.uint8)[:] = np.frombuffer(content, np.uint8)
        self.rows = self._buffer[:end]


class RowIndex:
    """Finds rows of a growing table by a key below 2**31. It takes 8 bytes for each row.

    The newest rows are scanned, and the others are found in an array of key * 2**32 + row index.
    """

    def __init__(self, compute_keys: Callable[[Table], NDArray[Any]]) -> None:
        self._compute_keys = compute_keys
        self._sorted = np.empty(0, np.int64)

    def _sort_new_rows(self, table: Table) -> None:
        entries = np.empty(len(table), np.int64)
        entries[: len(self._sorted)] = self._sorted
        for start in range(len(self._sorted), len(table), _KEY_BATCH_ROW_COUNT):
            keys = self._compute_keys(table[start : start + _KEY_BATCH_ROW_COUNT])
            stop = start + len(keys)
            entries[start:stop] = keys.astype(np.int64) << 32 | np.arange(start, stop)
        entries.sort()
        self._sorted = entries

    def find_rows(self, table: Table, keys: NDArray[Any]) -> RowIndices:
        """Return the indices of the rows that have one of `keys`; ascending for each key."""
        if len(table) - len(self._sorted) > _MAX_UNSORTED_ROW_COUNT:
            self._sort_new_rows(table)
        keys, sorted_count = np.unique(keys).astype(np.int64), len(self._sorted)
        starts = self._sorted.searchsorted(keys << 32).tolist()
        stops = self._sorted.searchsorted(keys << 32 | 0xFFFF_FFFF).tolist()
        found = [self._sorted[start:stop] for start, stop in zip(starts, stops, strict=True)]
        found.append(
            sorted_count + np.flatnonzero(np.isin(self._compute_keys(table[sorted_count:]), keys))
        )
        return np.concatenate(found) & 0xFFFF_FFFF
