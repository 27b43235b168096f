"""Counts verdicts by hour and version, for the station's reports. No I/O."""

from __future__ import annotations

import secrets

from refbank.protocol.verdicts import (
    COUNTER_COUNT,
    HOUR_SECONDS,
    OUTCOMES,
    SCORE_RATIO_EDGES,
    Tally,
)
from refbank.station.audit.records import VerdictRecord

_MAX_UNIX_SECONDS = 2**36


class TallyCounter:
    """Not thread-safe. It keeps only the current hour, and starts a new series with any other.

    So no restart, copied disk or corrected clock makes a series count twice or backwards.
    """

    def __init__(self) -> None:
        self._hour, self._series_id = -1, 0
        self._counters: dict[int, list[int]] = {}  # by version

    def add_record(self, record: VerdictRecord, inspected_at: float) -> Tally | None:
        """Count `record` at `inspected_at`, and return the tally that has changed."""
        if not 0 <= inspected_at <= _MAX_UNIX_SECONDS:
            return None
        if (hour := int(inspected_at // HOUR_SECONDS)) != self._hour:
            self._hour, self._series_id, self._counters = hour, secrets.randbits(32), {}
        version, score, threshold = record.version or 0, record.score, record.threshold
        counters = self._counters.setdefault(version, [0] * COUNTER_COUNT)
        counters[OUTCOMES.index(record.outcome)] += 1
        if record.outcome != "not_inspected" and score is not None and threshold is not None:
            bin_index = sum(score > edge * threshold for edge in SCORE_RATIO_EDGES)
            counters[len(OUTCOMES) + bin_index] += 1
        return Tally(hour, self._series_id, version, tuple(counters))
