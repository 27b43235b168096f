"""The rate at which bulk transfers may send to one host, from the queue's delay. No I/O.

The rate rises until the delay exceeds its target, and then stays below the delivered rate until the
queue is empty. All senders into a link see the same queue, so they empty it together. A queue that
remains belongs to other traffic or to a longer path, and becomes part of the base round trip.
See journal/link-pacing.md.
"""

from __future__ import annotations

import math
from typing import NamedTuple

TARGET_DELAY_SECONDS = 0.008
MIN_BYTES_PER_SECOND = 25_000  # above the rate at which a node ends a request as too slow
MIN_INTERVAL_SECONDS = 0.01
REBASE_SECONDS = 2.0  # of draining, after which the remaining delay is not the transfers' own
_MIN_SEGMENTS_PER_SECOND = 15
_INTERVAL_SEGMENT_COUNT, _MAX_INTERVAL_SECONDS = 12, 0.15  # fewer acknowledgements are too noisy
_DELAYED_ACK_SECONDS = 0.045
_MIN_SHARE = 0.25  # of the recent peak rate, and of a link whose queue other traffic keeps filled
_MAX_FOREIGN_DELAY_SECONDS = 0.15
_RECENT_SECONDS, _CAPACITY_SECONDS = 0.4, 15.0


class LinkSample(NamedTuple):
    """What the connections with unsent bytes did since the previous sample."""

    elapsed_seconds: float
    delivered_bytes: int
    round_trip_seconds: float  # infinite if nothing was acknowledged
    connection_count: int
    segment_bytes: int


class _WindowedMaximum:
    """The largest value of the last one or two periods."""

    def __init__(self, period_seconds: float) -> None:
        self._period_seconds, self._age_seconds = period_seconds, 0.0
        self._previous = self._current = 0.0

    def update_maximum(self, value: float, elapsed_seconds: float) -> float:
        self._age_seconds += elapsed_seconds
        if self._age_seconds > self._period_seconds:
            self._previous, self._current, self._age_seconds = self._current, 0.0, 0.0
        self._current = max(self._current, value)
        return max(self._previous, self._current)


class LinkRate:
    """`bytes_per_second` is infinite until a queue has formed, so TCP's own start applies."""

    def __init__(self, path_seconds: float) -> None:
        """`path_seconds` is the shortest round trip that the kernel has measured."""
        self.bytes_per_second = math.inf
        self._path_seconds = self._base_seconds = path_seconds
        self._recent_peak = _WindowedMaximum(_RECENT_SECONDS)
        self._capacity = _WindowedMaximum(_CAPACITY_SECONDS)
        self._interval_seconds, self._interval_bytes = 0.0, 0
        self._interval_round_trip = math.inf
        self._drain_seconds: float | None = None  # None while the rate rises
        self._drain_round_trip = math.inf  # the shortest one of the current drain
        self._empty_interval_count = 0

    def record_sample(self, sample: LinkSample) -> None:
        self._interval_seconds += sample.elapsed_seconds
        self._interval_bytes += sample.delivered_bytes
        if math.isfinite(sample.round_trip_seconds):
            self._interval_round_trip = sample.round_trip_seconds
            self._base_seconds = min(self._base_seconds, sample.round_trip_seconds)
            self._path_seconds = min(self._path_seconds, sample.round_trip_seconds)
        seconds, byte_count = self._interval_seconds, self._interval_bytes
        has_enough_bytes = byte_count >= _INTERVAL_SEGMENT_COUNT * sample.segment_bytes
        if (
            math.isfinite(self._interval_round_trip)
            and seconds >= max(0.8 * MIN_INTERVAL_SECONDS, self._base_seconds / 2)
            and (has_enough_bytes or seconds >= _MAX_INTERVAL_SECONDS)
        ):
            self._update_rate(byte_count / seconds, seconds, self._interval_round_trip, sample)
            self._interval_seconds, self._interval_bytes = 0.0, 0
            self._interval_round_trip = math.inf

    def _update_rate(
        self, delivered: float, seconds: float, round_trip: float, sample: LinkSample
    ) -> None:
        """`delivered` is in bytes per second, over the last `seconds`."""
        peak = self._recent_peak.update_maximum(delivered, seconds)
        capacity = self._capacity.update_maximum(delivered, seconds)
        segment_seconds = sample.segment_bytes / max(capacity, MIN_BYTES_PER_SECOND)
        # A receiver acknowledges a segment only with the next one, or after its timer.
        noise_seconds = min(2 * sample.connection_count * segment_seconds, _DELAYED_ACK_SECONDS)
        # A queue divides its link in proportion to the bytes that each sender keeps in it.
        foreign_seconds = min(self._base_seconds - self._path_seconds, _MAX_FOREIGN_DELAY_SECONDS)
        target_seconds = max(
            TARGET_DELAY_SECONDS, 2 * segment_seconds, 2 * _MIN_SHARE * foreign_seconds
        )
        queue_seconds = max(round_trip - self._base_seconds - noise_seconds, 0.0)
        is_empty = queue_seconds < target_seconds / 4
        self._update_drain(queue_seconds > target_seconds, is_empty, seconds, round_trip)
        # A new rate shows in the samples only after a round trip and an interval.
        response_seconds = 2 * (self._base_seconds + seconds) + 2 * target_seconds
        if self._drain_seconds is not None:
            reduction = min(max(queue_seconds, target_seconds) / response_seconds, 0.5)
            rate = max((1 - reduction) * delivered, _MIN_SHARE * peak)
            self._empty_interval_count = 0
        else:
            self._empty_interval_count = self._empty_interval_count + 1 if is_empty else 0
            increase = target_seconds / response_seconds * max(self._empty_interval_count, 1)
            # A rate that the connections do not use says nothing about the link.
            basis = min(self.bytes_per_second, 2 * delivered) if is_empty else delivered
            rate = max(self.bytes_per_second, min(1 + increase, 2) * basis + sample.segment_bytes)
        min_rate = max(MIN_BYTES_PER_SECOND, _MIN_SEGMENTS_PER_SECOND * sample.segment_bytes)
        self.bytes_per_second = max(rate, min_rate)

    def _update_drain(
        self, exceeds_target: bool, is_empty: bool, seconds: float, round_trip: float
    ) -> None:
        if self._drain_seconds is None:
            if exceeds_target:
                self._drain_seconds, self._drain_round_trip = 0.0, round_trip
            return
        self._drain_seconds += seconds
        self._drain_round_trip = min(self._drain_round_trip, round_trip)
        if is_empty:
            self._drain_seconds = None
        elif self._drain_seconds > REBASE_SECONDS:
            self._base_seconds, self._drain_seconds = self._drain_round_trip, None
