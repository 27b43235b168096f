"""Estimates how long a merge takes. This module does not import Numba.

A merge compares each new row with the bank and with the other new rows. The time of one such pair
depends on how much the search prunes: it is sampled, or assumed to be that of a search that prunes
nothing. The constants are measured in journal/merge-cost.md.
"""

from __future__ import annotations

from dataclasses import dataclass

from refbank.protocol.messages import PartType

_UNPRUNED_SECONDS_PER_VALUE = 4e-12  # of one pair, on one core
_MIN_PAIR_VALUE_COUNT = 32  # the kernels pad shorter rows
_FULL_BANK_PASS_COUNT = 2.5  # A full bank also rescores the rows that it evicts.
_SELECTION_PASS_COUNT = 1.0
# Reading, indexing and writing a row, which is partly serial.
_ROW_SECONDS, _ROW_SECONDS_PER_VALUE, _MAX_ROW_THREAD_COUNT = 20e-6, 0.35e-6, 3


@dataclass(frozen=True)
class MergeSize:
    part_type: PartType
    bank_row_count: int
    new_row_count: int  # of all contributions in the merge
    thread_count: int

    def estimate_row_seconds(self, pair_seconds: float | None) -> float:
        """Return one new row's share of the merge's duration. None stands for the worst case."""
        dimension, capacity = self.part_type.dimension, self.part_type.capacity
        if pair_seconds is None:
            pair_seconds = _UNPRUNED_SECONDS_PER_VALUE * max(dimension, _MIN_PAIR_VALUE_COUNT)
        is_full = self.bank_row_count + self.new_row_count > capacity
        pair_count = self.bank_row_count * (_FULL_BANK_PASS_COUNT if is_full else 1.0)
        pair_count += _SELECTION_PASS_COUNT * min(self.new_row_count, capacity)
        row_seconds = _ROW_SECONDS + _ROW_SECONDS_PER_VALUE * dimension
        return (
            row_seconds / min(self.thread_count, _MAX_ROW_THREAD_COUNT)
            + pair_count * pair_seconds / self.thread_count
        )
