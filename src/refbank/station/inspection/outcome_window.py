"""Counts the outcomes of a station's recent parts, for its reports."""

from __future__ import annotations

import threading
from collections import Counter, deque
from typing import NamedTuple

WINDOW_PART_COUNT = 1000


class OutcomeRates(NamedTuple):
    part_count: int
    reject_rate: float | None  # of the parts that passed or failed; None without any
    uninspected_share: float | None  # of all parts; None without any


class OutcomeWindow:
    """Thread-safe. Holds the last WINDOW_PART_COUNT outcomes since the station was opened."""

    def __init__(self) -> None:
        self._outcomes: deque[str] = deque(maxlen=WINDOW_PART_COUNT)
        self._lock = threading.Lock()

    def add_outcome(self, outcome: str) -> None:
        with self._lock:
            self._outcomes.append(outcome)

    def compute_rates(self) -> OutcomeRates:
        with self._lock:
            counts = Counter(self._outcomes)
        part_count, judged_count = counts.total(), counts["pass"] + counts["fail"]
        return OutcomeRates(
            part_count,
            counts["fail"] / judged_count if judged_count else None,
            counts["not_inspected"] / part_count if part_count else None,
        )
