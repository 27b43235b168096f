"""Finds how many bytes in transit fill the link. No I/O; the time is an argument.

The window is what arrives in `TARGET_SECONDS`. That fills the link if the senders are fast. Slow or
distant senders need more, and look exactly like a saturated link, so a *trial* admits more and
keeps the larger window only if the rate rises. See journal/part-admission.md.
"""

from __future__ import annotations

import math
from collections import deque
from typing import NamedTuple

TARGET_SECONDS, _TARGET_ROUND_TRIP_COUNT = 0.1, 2
_MIN_UNSATURATED_BYTES = 2**20
# Of busy time. A trial must also exceed the rate over the second, which a loss lowers less.
_RATE_SECONDS, _LONG_RATE_SECONDS, _SAMPLE_SECONDS = 0.25, 1.5, 0.02
_TRIAL_SECONDS, _TRIAL_ROUND_TRIP_COUNT = 0.15, 4
_FIRST_GROWTH, _REPEATED_GROWTH = 1.5, 2.0  # of the window in a trial; the second after a success
_MAX_BASE_SECONDS = 0.5  # Bytes in transit beyond the window and this time enlarge no trial.
_MIN_RESTORING_GAIN = 1.08
_MIN_GAIN = 1.2  # of the rate in a successful trial, and of the transfers in a conclusive one
# After a failed trial. The second applies once the rate has fallen below a share of that trial's.
_BACKOFF_SECONDS, _MIN_BACKOFF_SECONDS, _FULL_RATE_SHARE = 2.0, 0.3, 0.85
_SATURATION_SECONDS = 5.0  # after a failed trial
_SHRINK_SECONDS = 0.5  # between two halvings of the learned window after late bodies
# The learned window decays while the link keeps this share of its rate, down to this time's bytes.
_HALF_LIFE_SECONDS, _SHRINKING_RATE_SHARE, _KEPT_SECONDS = 1.5, 0.95, 0.35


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
        self._samples, self._long_samples = deque([self.totals]), deque([self.totals])
        self._transfer_count = 0

    def update(self, byte_count: int, transfer_count: int, is_busy: bool, now: float) -> None:
        """Add the bytes since the last call. The other arguments hold until the next one."""
        seconds, (busy_seconds, total_bytes, transfer_seconds) = now - self._updated_at, self.totals
        if seconds > 0:
            busy_seconds += seconds
            transfer_seconds += seconds * self._transfer_count
        self.totals = Totals(busy_seconds, total_bytes + byte_count, transfer_seconds)
        self._transfer_count, self._updated_at = transfer_count, now if is_busy else math.inf
        if byte_count and busy_seconds > self._samples[-1].busy_seconds + _SAMPLE_SECONDS:
            for samples, seconds in (
                (self._samples, _RATE_SECONDS),
                (self._long_samples, _LONG_RATE_SECONDS),
            ):
                samples.append(self.totals)
                while samples[1].busy_seconds < busy_seconds - seconds:
                    samples.popleft()

    def get_means(self) -> tuple[float, float]:
        """Return the recent rate in bytes per second, and the recent number of transfers."""
        return self.totals.compute_means(self._samples[0])

    def get_rate(self) -> float:
        return self.get_means()[0]

    def get_long_means(self) -> tuple[float, float]:
        return self.totals.compute_means(self._long_samples[0])

    def get_long_rate(self) -> float:
        return self.get_long_means()[0]


class _Trial(NamedTuple):
    """The totals and the rates are those at its start."""

    window_bytes: float
    ends_at: float
    totals: Totals
    rate: float
    transfer_count: float
    reference_meter: RateMeter  # on which it must also gain
    reference_totals: Totals
    reference_rate: float
    min_gain: float  # in bytes per second


class LinkWindow:
    """The window of some of the transfers that `link_meter` measures, if there is one."""

    def __init__(
        self, link_meter: RateMeter | None, *, min_share: float = 0.0, claimed_share: float = 0.0
    ) -> None:
        """The window is always large enough for `min_share` of the link's rate.

        Beyond `claimed_share` of that rate, what a trial takes from other transfers is no gain.
        """
        self.meter = RateMeter()
        # It omits the time from a grant to the first bytes, so a busy sender shrinks no window.
        self.flow_meter = RateMeter()
        self._link_meter = link_meter or self.meter
        self._min_share, self._claimed_share = min_share, claimed_share
        self.saturated_rate: float | None = None  # of the link, in the last failed trial
        self._trial: _Trial | None = None
        self._failed_rate = 0.0  # on that trial's `reference_meter`
        self._learned_bytes, self._failed_at, self._adjusted_at = 0.0, -math.inf, 0.0
        self._target_seconds, self._shrunk_at = TARGET_SECONDS, -math.inf

    @property
    def has_trial(self) -> bool:
        return self._trial is not None

    def is_saturated(self, now: float) -> bool:
        return now < self._failed_at + _SATURATION_SECONDS

    def is_full(self, now: float) -> bool:
        """Return whether the link still has about the rate at which it was saturated."""
        rate, saturated_rate = self._link_meter.get_rate(), self._failed_rate
        return self.is_saturated(now) and abs(rate - saturated_rate) < saturated_rate / 3

    def cancel_trial(self) -> None:
        self._trial = None

    def prevent_growth(self, now: float) -> None:
        """Act as if a trial had just failed."""
        self._trial, self._failed_at = None, now
        self._failed_rate = self._link_meter.get_long_rate()

    def record_late_body(self, now: float) -> None:
        """Trials also succeed at the cost of other nodes, if the senders' link is the limit."""
        if now > self._shrunk_at + _SHRINK_SECONDS:
            self._learned_bytes, self._shrunk_at = self._learned_bytes / 2, now
        self.prevent_growth(now)

    def get_bytes(self, now: float) -> float:
        if self._trial is not None:
            return self._trial.window_bytes
        rate = max(self.meter.get_rate(), self._link_meter.get_rate() * self._min_share)
        rate, min_bytes = max(rate, self.flow_meter.get_rate()), _MIN_UNSATURATED_BYTES
        if self.is_saturated(
            now
        ):  # A dip would otherwise shrink the window, and so prolong itself.
            rate, min_bytes = max(rate, self.meter.get_long_rate()), 1
        return max(rate * self._target_seconds, self._learned_bytes, min_bytes)

    def adjust(
        self, blocking_bytes: float, next_bytes: int, round_trip_seconds: float, now: float
    ) -> None:
        """Call it periodically.

        `blocking_bytes` in transit exceed the window, or are 0. A body of `next_bytes` waits, or 0.
        """
        # A body begins one round trip after its grant, and TCP then raises its rate in several.
        self._target_seconds = TARGET_SECONDS + _TARGET_ROUND_TRIP_COUNT * round_trip_seconds
        seconds, self._adjusted_at = min(now - self._adjusted_at, TARGET_SECONDS), now
        successful_means = None
        if self._trial is not None:
            if now < self._trial.ends_at:
                return
            successful_means = self._finish_trial(self._trial, blocking_bytes * next_bytes > 0, now)
        is_minor = self.meter.get_rate() < self._claimed_share * self._link_meter.get_rate()
        meter = self.meter if is_minor else self._link_meter
        (rate, transfer_count), reference_rate = self.meter.get_means(), meter.get_rate()
        growth, trial_seconds = _FIRST_GROWTH, _TRIAL_SECONDS
        backoff_seconds, min_gain, window_bytes = _MIN_BACKOFF_SECONDS, 0.0, self.get_bytes(now)
        if successful_means is not None:  # The meters lag behind them.
            growth, reference_rate = (
                _REPEATED_GROWTH,
                reference_rate + max(successful_means[0] - rate, 0),
            )
            rate, transfer_count = max((rate, transfer_count), successful_means)
        elif self.is_saturated(now):
            if next_bytes and blocking_bytes > 2 * window_bytes + next_bytes:
                blocking_bytes = 0  # Far more than a trial would admit is already in transit.
                self._failed_at = max(self._failed_at, now - _BACKOFF_SECONDS)
            # Noise must not end a known saturation. A dip is none if it has fewer transfers.
            count_share = min(transfer_count / max(self.meter.get_long_means()[1], 1.0), 1.0)
            reference_rate = max(reference_rate, count_share * meter.get_long_rate())
            trial_seconds *= 2
            if reference_rate >= _FULL_RATE_SHARE * self._failed_rate:
                backoff_seconds, min_gain = _BACKOFF_SECONDS, (_MIN_GAIN - 1) * reference_rate
                is_needed = meter.get_rate() < _SHRINKING_RATE_SHARE * self._failed_rate
                kept_seconds = max(self._target_seconds + TARGET_SECONDS, _KEPT_SECONDS)
                if self._learned_bytes > reference_rate * kept_seconds and not is_needed:
                    self._learned_bytes *= 0.5 ** (seconds / _HALF_LIFE_SECONDS)
        if blocking_bytes and rate and now > self._failed_at + backoff_seconds:
            base_bytes = max(window_bytes, min(blocking_bytes, rate * _MAX_BASE_SECONDS))
            self._trial = _Trial(
                window_bytes=max(window_bytes, blocking_bytes) + base_bytes * (growth - 1),
                ends_at=now + trial_seconds + _TRIAL_ROUND_TRIP_COUNT * round_trip_seconds,
                totals=self.meter.totals,
                rate=rate,
                transfer_count=transfer_count,
                reference_meter=meter,
                reference_totals=meter.totals,
                reference_rate=reference_rate,
                min_gain=min_gain,
            )

    def _finish_trial(
        self, trial: _Trial, is_blocking: bool, now: float
    ) -> tuple[float, float] | None:
        """Return its means if the link may carry still more."""
        self._trial = None
        rate, transfer_count = self.meter.totals.compute_means(trial.totals)
        reference_rate = trial.reference_meter.totals.compute_means(trial.reference_totals)[0]
        count_ratio = transfer_count / max(trial.transfer_count, 1.0)
        known_rate = self._failed_rate if self.is_saturated(now) else 0.0
        # Below a rate that the link has carried, a mistake does little harm.
        min_ratio = _MIN_RESTORING_GAIN if reference_rate < known_rate else _MIN_GAIN
        min_gain = max(trial.rate * (max(min_ratio, math.sqrt(count_ratio)) - 1), trial.min_gain)
        if min(rate - trial.rate, reference_rate - trial.reference_rate) > min_gain:
            self._learned_bytes = trial.window_bytes
            if not _FULL_RATE_SHARE * known_rate < reference_rate < _MIN_GAIN * known_rate:
                self._failed_at = -math.inf
                return rate, transfer_count
            self._failed_at = now  # It has only restored the rate.
        elif count_ratio > _MIN_GAIN or is_blocking:
            self._failed_at, self._failed_rate = now, (trial.reference_rate + reference_rate) / 2
            if count_ratio <= _MIN_GAIN or rate > _MIN_RESTORING_GAIN * trial.rate:
                self._failed_rate = max(self._failed_rate, known_rate)  # It shows no lower limit.
            if trial.reference_meter is self._link_meter:
                self.saturated_rate = self._failed_rate
        return None
