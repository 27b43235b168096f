"""Estimates how long a merge takes. This module does not import Numba.

A merge compares each new row with the bank and with the other new rows. The time of one such pair
depends on how much the search prunes: it is sampled, or assumed to be that of a search that prunes
nothing. The constants are measured in journal/merge-cost.md and divided-merges.md.
"""

from __future__ import annotations

import numpy as np
from numpy.typing import NDArray

from refbank.protocol.messages import PartType
from refbank.vectors import Vectors

Seconds = NDArray[np.float64]

_UNPRUNED_SECONDS_PER_VALUE = 4e-12  # of one pair, on one core
# Rows that float32 cannot tell apart, such as tiny ones, are compared with each other in float64.
_REFINED_SECONDS_PER_VALUE = 1e-10
_MIN_PAIR_VALUE_COUNT = 32  # The kernels pad shorter rows.
# If the new rows exceed the free ones, the merge selects among them and rescores evicted rows.
_BANK_PASS_COUNT, _SELECTION_PASS_COUNT = 2.5, 1.2
_THREAD_EFFICIENCY = 0.85
# Reading, indexing and writing a row, which is partly serial.
_ROW_SECONDS, _ROW_SECONDS_PER_VALUE, _MAX_ROW_THREAD_COUNT = 15e-6, 0.25e-6, 4
# An evicted row's vectors are read and scored again, and some of them then evict further rows.
_CELLS_PER_EVICTION = 1.5
_READ_SECONDS_PER_VALUE = 0.02e-6
# Of each row in a worker's memory. A worker keeps only the codes of a larger bank.
_BANK_COPY_COUNT, _ENTERING_COPY_COUNT, _MAX_WORKER_BYTES = 1.5, 3.0, 8 * 10**9
PROBE_COUNT, SAMPLE_COUNT = 256, 4096  # rows of an upload, for `estimate_entering_share`
# Whatever its new rows, a version takes transactions, replication and the loading of its bank.
_MIN_VERSION_SECONDS, _MAX_VERSION_SECONDS, _VERSION_SECONDS_PER_ROW = 0.4, 1.0, 1e-5
_MIXED_VERSION_SECONDS_PER_PART_TYPE = 0.003


def estimate_unpruned_pair_seconds(dimension: int) -> float:
    return _UNPRUNED_SECONDS_PER_VALUE * max(dimension, _MIN_PAIR_VALUE_COUNT)


def _fill_pair_seconds(pair_seconds: Seconds, dimension: int) -> Seconds:
    return np.where(np.isnan(pair_seconds), estimate_unpruned_pair_seconds(dimension), pair_seconds)


def estimate_version_seconds(bank_row_count: int) -> float:
    """Return the time for which a version occupies its node, apart from its new rows."""
    seconds = _MIN_VERSION_SECONDS + _VERSION_SECONDS_PER_ROW * bank_row_count
    return min(seconds, _MAX_VERSION_SECONDS)


def estimate_mixed_version_seconds(part_type_count: int) -> float:
    """Likewise beside a node of release 0.5.0, where each version rewrites the whole catalog."""
    return _MAX_VERSION_SECONDS + _MIXED_VERSION_SECONDS_PER_PART_TYPE * part_type_count


def estimate_merge_bytes(part_type: PartType, bank_row_count: int, new_row_count: int) -> int:
    """Return the peak memory of a merge's worker."""
    entering_count = min(new_row_count, part_type.capacity)
    copy_count = _BANK_COPY_COUNT * bank_row_count + _ENTERING_COPY_COUNT * entering_count
    return min(int(4 * part_type.dimension * copy_count), _MAX_WORKER_BYTES)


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
    pair_count: float = bank_row_count + new_count
    if pair_count > capacity:
        pair_count = _BANK_PASS_COUNT * bank_row_count
        pair_count += _SELECTION_PASS_COUNT * min(new_count, capacity)
    search_seconds = pair_count * _fill_pair_seconds(pair_seconds, dimension)
    row_seconds = _ROW_SECONDS + _ROW_SECONDS_PER_VALUE * dimension
    seconds: Seconds = row_counts * (
        row_seconds / min(thread_count, _MAX_ROW_THREAD_COUNT)
        + search_seconds / (_THREAD_EFFICIENCY * thread_count)
    )
    return seconds


def estimate_entering_share(
    sample: Vectors, row_count: int, bank_distances: NDArray[np.floating], threshold: float
) -> float:
    """Return the share of an upload's `row_count` rows that a full bank will take.

    `sample` has random rows of it, and `bank_distances` those of its first rows. A row enters if it
    is beyond `threshold` from the bank; of n such rows within `threshold` of each other, one does.
    """
    rows = sample - sample.mean(axis=0, dtype=np.float64)
    norms, count = np.square(rows).sum(axis=1), len(bank_distances)
    is_near = norms[:count, None] + norms - 2 * rows[:count] @ rows.T <= threshold**2
    np.fill_diagonal(is_near, False)
    near_counts = is_near.sum(axis=1) * row_count / len(sample)
    return float(np.mean((bank_distances > threshold) / (1 + near_counts)))


def estimate_rescored_counts(
    bank_row_count: int, vector_count: int, entering_counts: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Return how many vectors of the history a merge scores again for each upload's evictions."""
    covered_count = max(vector_count - bank_row_count, 0)
    eviction_limit = max(bank_row_count, entering_counts.sum(), 1)
    return _CELLS_PER_EVICTION * covered_count * entering_counts / eviction_limit


def estimate_rescoring_seconds(
    dimension: int,
    bank_row_count: int,
    rescored_counts: NDArray[np.float64],
    pair_seconds: Seconds,
    thread_count: int,
) -> Seconds:
    """Like `estimate_merge_seconds`, for the result of `estimate_rescored_counts`."""
    search_seconds = bank_row_count * _fill_pair_seconds(pair_seconds, dimension)
    vector_seconds = _READ_SECONDS_PER_VALUE * dimension + search_seconds
    return rescored_counts * vector_seconds / (_THREAD_EFFICIENCY * thread_count)


def estimate_refinement_seconds(dimension: int, pair_count: int, thread_count: int) -> float:
    """Return the duration of comparing `pair_count` pairs of rows, all in float64."""
    pair_seconds = _REFINED_SECONDS_PER_VALUE * max(dimension, _MIN_PAIR_VALUE_COUNT)
    return pair_count * pair_seconds / (_THREAD_EFFICIENCY * thread_count)
