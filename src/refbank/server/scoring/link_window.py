"""Finds how many bytes in transit fill the link. No I/O; the time is an argument.

The window is what arrives in `TARGET_SECONDS`. That fills the link if the senders are fast. Slow or
distant senders need more, and look exactly like a saturated link, so a *trial* admits more and
keeps the larger window only if the rate rises. See journal/part-admission.md.
"""

from __future__ import annotations

import math
from collections import deque
from typing import NamedTuple

TARGET_SECONDS = 0.1
_MIN_UNSATURATED_BYTES = 2**20
_RATE_SECONDS, _SAMPLE_SECONDS = 0.25, 0.02  # of busy time
_TRIAL_SECONDS, _TRIAL_ROUND_TRIP_COUNT = 0.15, 4
_FIRST_GROWTH, _REPEATED_GROWTH = 1.5, 2.0  # of the window in a trial; the second after a success
_MAX_BASE_SECONDS = 0.5  # Bytes in transit beyond the window and this time enlarge no trial.
_MIN_GAIN = 1.2  # of the rate in a successful trial, and of the transfers in a conclusive one
# After a failed trial. The second applies once the rate has fallen below a share of that trial's.
_BACKOFF_SECONDS, _MIN_BACKOFF_SECONDS, _FULL_RATE_SHARE = 2.0, 0.3, 0.85
_SATURATION_SECONDS = 5.0  # after a failed trial
_HALF_LIFE_SECONDS = 1.5  # of the window that trials have added, while the link is full


class Totals(NamedTuple):
    busy_seconds: float
    byte_count: float
    transfer_seconds: float

    def compute_means(self, earlier: Totals) -> tuple[float, float]:
        """Return the bytes per busy second, and the number of transfers, since `earlier`."""
        seconds = max(self.busy_seconds - earlier.busy_seconds, 1e-4)
        return (
            (self.byte_count - earlier.byte_count) / seconds,
            (self.transfer_seconds - earlier.transfer_seconds) / seconds,
        )


class RateMeter:
    """Its clock runs only while something is in transit or waits."""

    def __init__(self) -> None:
        self.totals, self._updated_at = Totals(0.0, 0.0, 0.0), math.inf
        self._samples = deque([self.totals])
        self._transfer_count = 0

    def update(self, byte_count: int, transfer_count: int, is_busy: bool, now: float) -> None:
        """Add the bytes since the last call. The other arguments hold until the next one."""
        seconds, (busy_seconds, total_bytes, transfer_seconds) = now - self._updated_at, self.totals
        if seconds > 0:
            busy_seconds += seconds
            transfer_seconds += seconds * self._transfer_count
        self.totals = Totals(busy_seconds, total_bytes + byte_count, transfer_seconds)
        self._transfer_count, self._updated_at = transfer_count, now if is_busy else math.inf
        samples = self._samples
        if byte_count and busy_seconds > samples[-1].busy_seconds + _SAMPLE_SECONDS:
            samples.append(self.totals)
            while samples[1].busy_seconds < busy_seconds - _RATE_SECONDS:
                samples.popleft()

    def get_means(self) -> tuple[float, float]:
        """Return the recent rate in bytes per second, and the recent number of transfers."""
        return self.totals.compute_means(self._samples[0])

    def get_rate(self) -> float:
        return self.get_means()[0]


class _Trial(NamedTuple):
    window_bytes: float
    ends_at: float
    totals: Totals
    link_totals: Totals
    rate: float  # before it, like the next two
    link_rate: float
    transfer_count: float


class LinkWindow:
    """The window of some transfers. `link_meter` also measures those of the other windows."""

    def __init__(self, link_meter: RateMeter) -> None:
        self.meter, self._link_meter = RateMeter(), link_meter
        self.saturated_rate: float | None = None  # of the link, in the last failed trial
        self._trial: _Trial | None = None
        self._learned_bytes, self._failed_at, self._adjusted_at = 0.0, -math.inf, 0.0

    @property
    def has_trial(self) -> bool:
        return self._trial is not None

    def is_saturated(self, now: float) -> bool:
        return now < self._failed_at + _SATURATION_SECONDS

    def get_bytes(self, now: float) -> float:
        if self._trial is not None:
            return self._trial.window_bytes
        min_bytes = 1 if self.is_saturated(now) else _MIN_UNSATURATED_BYTES
        return max(self.meter.get_rate() * TARGET_SECONDS, self._learned_bytes, min_bytes)

    def adjust(
        self, blocking_bytes: float, has_waiters: bool, round_trip_seconds: float, now: float
    ) -> None:
        """Call it periodically. `blocking_bytes` in transit exceed the window, or are 0."""
        seconds, self._adjusted_at = min(now - self._adjusted_at, TARGET_SECONDS), now
        (rate, transfer_count), link_rate = self.meter.get_means(), self._link_meter.get_rate()
        growth = _FIRST_GROWTH
        if (trial := self._trial) is not None:
            if now < trial.ends_at:
                return
            self._trial = None
            trial_rate, trial_count = self.meter.totals.compute_means(trial.totals)
            trial_link_rate = self._link_meter.totals.compute_means(trial.link_totals)[0]
            count_ratio = trial_count / max(trial.transfer_count, 1.0)
            has_gained = trial_rate > trial.rate * max(_MIN_GAIN, math.sqrt(count_ratio))
            # What it takes from the other windows is no gain.
            if has_gained and trial_link_rate - trial.link_rate > (trial_rate - trial.rate) / 2:
                self._learned_bytes, self._failed_at = trial.window_bytes, -math.inf
                rate, link_rate = max(rate, trial_rate), max(link_rate, trial_link_rate)
                transfer_count, growth = max(transfer_count, trial_count), _REPEATED_GROWTH
            elif count_ratio > _MIN_GAIN or (blocking_bytes and has_waiters):
                self._failed_at, self.saturated_rate = now, link_rate
        if not blocking_bytes:
            return
        backoff_seconds = _MIN_BACKOFF_SECONDS
        if self.is_saturated(now) and link_rate >= _FULL_RATE_SHARE * (self.saturated_rate or 0):
            self._learned_bytes *= 0.5 ** (seconds / _HALF_LIFE_SECONDS)
            backoff_seconds = _BACKOFF_SECONDS
        if now > self._failed_at + backoff_seconds and rate > 0:
            window_bytes = self.get_bytes(now)
            base_bytes = max(window_bytes, min(blocking_bytes, rate * _MAX_BASE_SECONDS))
            self._trial = _Trial(
                max(window_bytes, blocking_bytes) + base_bytes * (growth - 1),
                now + _TRIAL_SECONDS + _TRIAL_ROUND_TRIP_COUNT * round_trip_seconds,
                self.meter.totals,
                self._link_meter.totals,
                rate,
                link_rate,
                transfer_count,
            )
