"""Estimates how long a merge takes. This module does not import Numba.

A merge compares each new row with the bank and with the other new rows. The time of one such pair
depends on how much the search prunes: it is sampled, or assumed to be that of a search that prunes
nothing. The constants are measured in journal/merge-cost.md.
"""

from __future__ import annotations

import numpy as np
from numpy.typing import NDArray

from refbank.protocol.messages import PartType

Seconds = NDArray[np.float64]

_UNPRUNED_SECONDS_PER_VALUE = 4e-12  # of one pair, on one core
# Rows that float32 cannot tell apart, such as tiny ones, are compared with each other in float64.
_REFINED_SECONDS_PER_VALUE = 1e-10
_MIN_PAIR_VALUE_COUNT = 32  # The kernels pad shorter rows.
# If the new rows exceed the free ones, the merge selects among them and rescores evicted rows.
_BANK_PASS_COUNT, _SELECTION_PASS_COUNT = 2.5, 1.4
_THREAD_EFFICIENCY = 0.85
# Reading, indexing and writing a row, which is partly serial.
_ROW_SECONDS, _ROW_SECONDS_PER_VALUE, _MAX_ROW_THREAD_COUNT = 20e-6, 0.35e-6, 3


def estimate_merge_seconds(
    part_type: PartType,
    bank_row_count: int,
    row_counts: NDArray[np.int64],
    pair_seconds: Seconds,
    thread_count: int,
) -> Seconds:
    """Return each upload's share of the duration of a merge of all of them.

    `pair_seconds` holds each upload's sampled CPU time for one pair, or NaN for the worst case.
    """
    dimension, capacity, new_count = part_type.dimension, part_type.capacity, int(row_counts.sum())
    worst_seconds = _UNPRUNED_SECONDS_PER_VALUE * max(dimension, _MIN_PAIR_VALUE_COUNT)
    pair_count: float = bank_row_count + new_count
    if pair_count > capacity:
        pair_count = _BANK_PASS_COUNT * bank_row_count
        pair_count += _SELECTION_PASS_COUNT * min(new_count, capacity)
    search_seconds = pair_count * np.nan_to_num(pair_seconds, nan=worst_seconds)
    row_seconds = _ROW_SECONDS + _ROW_SECONDS_PER_VALUE * dimension
    seconds: Seconds = row_counts * (
        row_seconds / min(thread_count, _MAX_ROW_THREAD_COUNT)
        + search_seconds / (_THREAD_EFFICIENCY * thread_count)
    )
    return seconds


def estimate_refinement_seconds(dimension: int, pair_count: int, thread_count: int) -> float:
    """Return the duration of comparing `pair_count` pairs of rows, all in float64."""
    pair_seconds = _REFINED_SECONDS_PER_VALUE * max(dimension, _MIN_PAIR_VALUE_COUNT)
    return pair_count * pair_seconds / (_THREAD_EFFICIENCY * thread_count)
