"""Counts the outcomes of a station's recent parts, for its reports."""

from __future__ import annotations

import threading
from collections import Counter, deque
from typing import NamedTuple

from refbank.station.inspection.removal_guard import REFUSAL_PREFIX
from refbank.station.results import Verdict

WINDOW_PART_COUNT = 1000
_GUARDED = "guarded"  # not inspected, because the part needs removed rows to pass


class OutcomeRates(NamedTuple):
    part_count: int
    reject_rate: float | None  # of the parts that passed or failed; None without any
    uninspected_share: float | None  # of all parts; None without any
    guarded_share: float  # of all parts: those that the removal guard has refused


class OutcomeWindow:
    """Thread-safe. Holds the last WINDOW_PART_COUNT outcomes since the station was opened."""

    def __init__(self) -> None:
        self._outcomes: deque[str] = deque(maxlen=WINDOW_PART_COUNT)
        self._lock = threading.Lock()

    def add_verdict(self, verdict: Verdict) -> bool:
        """Return True for the window's only refusal by the removal guard."""
        is_guarded = (verdict.reason or "").startswith(REFUSAL_PREFIX)
        with self._lock:
            is_first = is_guarded and _GUARDED not in self._outcomes
            self._outcomes.append(_GUARDED if is_guarded else verdict.outcome)
        return is_first

    def compute_rates(self) -> OutcomeRates:
        with self._lock:
            counts = Counter(self._outcomes)
        part_count, judged_count = counts.total(), counts["pass"] + counts["fail"]
        return OutcomeRates(
            part_count,
            counts["fail"] / judged_count if judged_count else None,
            (part_count - judged_count) / part_count if part_count else None,
            counts[_GUARDED] / max(part_count, 1),
        )
