"""Decides which banks keep their rows in memory. No I/O. See journal/replica-rows-on-disk.md."""

from __future__ import annotations

from collections import deque
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from refbank.search import Residency

RANKS: dict[Residency, int] = {"codes": 0, "quantized": 1, "rows": 2}
# Upper estimates of an index's size, in bytes for each value of its rows.
BYTES_PER_VALUE: dict[Residency, float] = {"codes": 1.3, "quantized": 2.3, "rows": 5.2}
# Wider rows can have an int8 copy and 4-bit codes, both padded, besides the codes of 256 axes.
_MAX_UNCOPIED_DIMENSION, _COPIED_BYTES_PER_VALUE, _AXIS_BYTES = 384, 1.5, 384

# Both margins keep a bank from changing its residency back and forth.
_PROMOTION_MARGIN = 1.1
_INCUMBENT_ADVANTAGE = 1.5
# Left to the other programs of the machine, and to an update's temporary arrays.
_RESERVE_SHARE, _MAX_RESERVE_BYTES = 0.15, 2 * 2**30
_SLOW_SEARCH_SECONDS, _RECENT_SEARCH_COUNT = 0.05, 20  # half of a part's latency budget


def estimate_row_bytes(residency: Residency, dimension: int) -> float:
    """Return an upper estimate of an index's size for each row, before it is loaded."""
    if residency == "rows" and dimension > _MAX_UNCOPIED_DIMENSION:
        return 4 * dimension + _COPIED_BYTES_PER_VALUE * -(-dimension // 128) * 128 + _AXIS_BYTES
    return BYTES_PER_VALUE[residency] * dimension


@dataclass(frozen=True)
class BankMemory:
    byte_counts: Mapping[Residency, float]  # what it would take with each residency
    residency: Residency  # the current one
    demand: float = 0.0  # recent searches
    may_quantize: bool = True


class SlowSearchDetector:
    """Tells whether the int8 copy is worth its memory. On a fast SSD it saves 0 to 25% of the time.

    The result is permanent, because the copy itself makes the searches fast. Thread-safe.
    """

    def __init__(self) -> None:
        self._were_slow = deque[bool](maxlen=_RECENT_SEARCH_COUNT)
        self.has_found_slow_searches = False

    def record_search(self, seconds: float) -> None:
        self._were_slow.append(seconds > _SLOW_SEARCH_SECONDS)
        if 2 * self._were_slow.count(True) > _RECENT_SEARCH_COUNT:
            self.has_found_slow_searches = True


def compute_usable_bytes(held_bytes: float, available_bytes: int, total_bytes: int) -> float:
    """Return how much memory the indexes may take, given that they take `held_bytes` now."""
    return held_bytes + available_bytes - min(_RESERVE_SHARE * total_bytes, _MAX_RESERVE_BYTES)


def plan_residencies(banks: Sequence[BankMemory], limit_bytes: float) -> list[Residency]:
    """Every bank keeps its codes, whatever the limit. The rest goes to the busiest for its size."""

    def compute_priority(index: int) -> float:
        bank = banks[index]
        advantage = _INCUMBENT_ADVANTAGE if bank.residency == "rows" else 1.0
        return advantage * (bank.demand + 1) / (bank.byte_counts["rows"] + 1)

    plan: list[Residency] = ["codes"] * len(banks)
    free_bytes = limit_bytes - sum(bank.byte_counts["codes"] for bank in banks)
    residency: Residency
    for residency in "rows", "quantized":
        for index in sorted(range(len(banks)), key=compute_priority, reverse=True):
            bank = banks[index]
            if residency == "quantized" and not bank.may_quantize:
                continue
            extra_bytes = bank.byte_counts[residency] - bank.byte_counts["codes"]
            margin = _PROMOTION_MARGIN if RANKS[bank.residency] < RANKS[residency] else 1.0
            if plan[index] == "codes" and margin * extra_bytes <= free_bytes:
                plan[index], free_bytes = residency, free_bytes - extra_bytes
    return plan
