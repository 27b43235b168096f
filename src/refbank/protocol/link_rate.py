"""The rate at which bulk transfers may send to one host, from the queue's delay. No I/O.

The rate is the delivered one, corrected so that the delay approaches a target. Other traffic
lengthens the queue, and thereby displaces the transfers. Senders cannot tell each other from such
traffic, so they all follow one cycle of the wall clock:

1. If other traffic saturates the link, they compete with it for a second, as plain TCP would.
2. They yield.
3. They slow down briefly, which empties a queue of their own. If it remains in each cycle, other
   traffic saturates the link. A delay that never ends becomes part of the base round trip.

See journal/link-pacing.md.
"""

from __future__ import annotations

import math
from collections import deque
from typing import NamedTuple

TARGET_DELAY_SECONDS = 0.004
LONG_DELAY_SECONDS = 0.1  # a tenth of etcd's election timeout
_MAX_COMPETING_SECONDS = 0.25  # of delay, if few packets are lost
MIN_BYTES_PER_SECOND = 25_000  # above the rate at which a node ends a request as too slow
MIN_INTERVAL_SECONDS = 0.01
# On a path with a short round trip, Linux paces bursts of up to 64 KiB. Below this rate, one of
# them would far exceed the target, so the writers send smaller pieces.
_BURST_BYTES, MIN_KERNEL_RATE = 2**16, 4_000_000

_CYCLE_SECONDS, _COMPETITION_SECONDS, _DRAIN_SECONDS = 2.0, 1.0, 0.2
_DRAIN_GAIN = 0.88
_REBASE_SECONDS = 1.5 * _CYCLE_SECONDS  # includes a drain
# Below these shares of the drains with a short queue, other traffic saturates the link.
_MIN_DRAINED_SHARE, _MIN_SLOW_DRAINED_SHARE = 0.15, 0.7
_MIN_SHARE = 0.15  # of the link's capacity
_KEPT_SHARE = 0.75  # of the recent mean rate, between two competitions
_DISPLACED_SHARE = 0.8  # of the peak rate, below which other traffic has arrived
_RECOVERED_SHARE = 0.9  # of the peak rate, to which an empty queue lets the rate return at once
_SHARED_DELAY_SECONDS, _SHARED_GAIN = 0.002, 0.8  # while live parts arrive at the sender
_MAX_LOSS_SHARE = 0.06
_MIN_SEGMENTS_PER_SECOND = 15
_INTERVAL_SEGMENT_COUNT, _MAX_INTERVAL_SECONDS = 12, 0.15  # fewer acknowledgements are too noisy
_MIN_FAST_RATE = 40e6  # A live part then takes two intervals.
_START_SECONDS = 1.0  # in which the kernel sends what was written before there was a rate
_DELIVERY_WEIGHT = 0.4  # of an interval in the smoothed rate
_DELAYED_ACK_SECONDS = 0.045
_PEAK_SECONDS, _CAPACITY_SECONDS = 0.4, 15.0


class LinkSample(NamedTuple):
    """What the connections to one host did since the previous sample."""

    unix_time: float
    elapsed_seconds: float
    delivered_bytes: int
    retransmitted_bytes: int
    round_trip_seconds: float  # infinite if nothing was acknowledged
    connection_count: int  # with unsent bytes
    segment_bytes: int
    receives_live_parts: bool = False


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


class _Interval(NamedTuple):
    """Enough samples for one decision. Rates are in bytes per second."""

    seconds: float
    delivered_rate: float  # smoothed
    peak_rate: float  # of the last second, or of at least 8 intervals
    capacity_rate: float  # the peak of the last half minute
    queue_seconds: float
    target_seconds: float
    response_seconds: float  # after which a new rate shows in the samples
    fairness_rate: float  # added by each sender, so that their rates converge
    is_shared: bool  # with live parts in the other direction


class LinkRate:
    """`bytes_per_second` is infinite until a queue has formed, so TCP's own start applies."""

    def __init__(self, path_seconds: float) -> None:
        """`path_seconds` is the shortest round trip that the kernel has measured."""
        self.bytes_per_second = math.inf
        self.path_seconds = self._base_seconds = path_seconds
        self._peak = _WindowedMaximum(_PEAK_SECONDS)
        self._capacity = _WindowedMaximum(_CAPACITY_SECONDS)
        self._age_seconds = 0.0  # of all samples
        self._delivered_rate: float | None = None
        self._mean_rate = 0.0  # the same over a longer time
        self._round_trips: deque[float] = deque(maxlen=3)  # of the last intervals
        # Of the samples since the last interval.
        self._elapsed_seconds, self._delivered_bytes, self._round_trip_seconds = 0.0, 0, math.inf
        # For how long the queue has exceeded its target, and the shortest round trip meanwhile.
        self._excess_seconds, self._excess_round_trip = 0.0, math.inf
        self._empty_response_count = 0.0  # for how many response times the queue has been empty
        self._excess_lost_bytes = 0.0  # recently, beyond _MAX_LOSS_SHARE
        self._drained_share = 1.0  # of the recent drains' time, in which the queue was short

    def record_path(self, seconds: float) -> None:
        """Take the shortest round trip of another connection into account."""
        if seconds < self.path_seconds:
            self._base_seconds -= self.path_seconds - seconds
            self.path_seconds = seconds

    def record_sample(self, sample: LinkSample) -> None:
        self._elapsed_seconds += sample.elapsed_seconds
        self._age_seconds += sample.elapsed_seconds
        self._delivered_bytes += sample.delivered_bytes
        decay = 0.5 ** (sample.elapsed_seconds / _CYCLE_SECONDS)
        lost_bytes = sample.retransmitted_bytes - _MAX_LOSS_SHARE * sample.delivered_bytes
        self._excess_lost_bytes = decay * self._excess_lost_bytes + lost_bytes
        if math.isfinite(sample.round_trip_seconds):
            self._round_trip_seconds = sample.round_trip_seconds
            self._base_seconds = min(self._base_seconds, sample.round_trip_seconds)
            self.path_seconds = min(self.path_seconds, sample.round_trip_seconds)
        has_enough_bytes = self._delivered_bytes >= _INTERVAL_SEGMENT_COUNT * sample.segment_bytes
        if (
            math.isfinite(self._round_trip_seconds)
            and self._elapsed_seconds >= max(0.8 * MIN_INTERVAL_SECONDS, self._base_seconds / 2)
            and (has_enough_bytes or self._elapsed_seconds >= _MAX_INTERVAL_SECONDS)
        ):
            self._update_rate(sample)
            self._elapsed_seconds, self._delivered_bytes = 0.0, 0
            self._round_trip_seconds = math.inf

    def _update_rate(self, sample: LinkSample) -> None:
        max_seconds = self.path_seconds + LONG_DELAY_SECONDS
        # A long queue that overflows also drops heartbeats, so no share of it is claimed.
        is_overflowing = self._excess_lost_bytes > 0 and self._round_trip_seconds > max_seconds
        if is_overflowing:
            self._base_seconds = min(self._base_seconds, max_seconds)
        interval = self._measure_interval(sample)
        self._update_base(interval)
        rate = self._compute_rate(interval, sample.unix_time % _CYCLE_SECONDS)
        min_rate = max(MIN_BYTES_PER_SECOND, _MIN_SEGMENTS_PER_SECOND * sample.segment_bytes)
        if is_overflowing:
            rate = min(rate, self._correct_rate(interval))
        must_yield = is_overflowing or _is_draining(sample.unix_time, interval)
        self.bytes_per_second = max(rate, min_rate / 2 if must_yield else min_rate)

    def _measure_interval(self, sample: LinkSample) -> _Interval:
        seconds = self._elapsed_seconds
        delivered = max(self._delivered_bytes, 0) / seconds
        if self._delivered_rate is not None:
            delivered = self._delivered_rate + _DELIVERY_WEIGHT * (delivered - self._delivered_rate)
        self._delivered_rate = delivered
        self._mean_rate += (1 - 0.5 ** (seconds / _PEAK_SECONDS)) * (delivered - self._mean_rate)
        capacity = max(self._capacity.update_maximum(delivered, seconds), MIN_BYTES_PER_SECOND)
        segment_seconds = sample.segment_bytes / capacity
        # A receiver acknowledges a segment only with the next one, or after its timer.
        noise_seconds = 2 * sample.connection_count * segment_seconds
        # A burst's last segment waits for the others.
        if self._age_seconds < _START_SECONDS:
            noise_seconds = max(noise_seconds, _BURST_BYTES / capacity / 2)
        elif capacity >= MIN_KERNEL_RATE:
            noise_seconds = max(noise_seconds, _BURST_BYTES / capacity / 4)
        noise_seconds = min(noise_seconds, _DELAYED_ACK_SECONDS)
        # A queue divides its link in proportion to each sender's bytes in it: here 1 to 3.
        foreign_seconds = min(self._base_seconds - self.path_seconds, LONG_DELAY_SECONDS)
        pair_seconds = min(2 * segment_seconds, _DELAYED_ACK_SECONDS / 2)
        # Live parts that arrive here displace no transfer, but their acknowledgements wait in this
        # queue. So it must stay empty, although the link is then idle at times.
        is_shared = sample.receives_live_parts and capacity < _MIN_FAST_RATE
        target_seconds = _SHARED_DELAY_SECONDS if is_shared else TARGET_DELAY_SECONDS
        target_seconds = max(target_seconds, pair_seconds, foreign_seconds / 3)
        response_seconds = 2 * (self._base_seconds + target_seconds)
        response_seconds += 3 * min(seconds, _MAX_INTERVAL_SECONDS)
        # Tunnels and virtual machines stall. On a fast link, a live part is gone before a new rate
        # could help it, so only a lasting delay counts.
        self._round_trips.append(round_trip_seconds := self._round_trip_seconds)
        if capacity >= _MIN_FAST_RATE and self._base_seconds < 2 * MIN_INTERVAL_SECONDS:
            round_trip_seconds = min(self._round_trips)
            response_seconds += 4 * MIN_INTERVAL_SECONDS
        return _Interval(
            seconds,
            delivered,
            self._peak.update_maximum(delivered, min(seconds, _PEAK_SECONDS / 8)),
            capacity,
            max(round_trip_seconds - self._base_seconds - noise_seconds, 0.0),
            target_seconds,
            response_seconds,
            sample.segment_bytes / response_seconds,
            is_shared,
        )

    def _update_base(self, interval: _Interval) -> None:
        if interval.queue_seconds > interval.target_seconds:
            self._excess_seconds += min(interval.seconds, _MAX_INTERVAL_SECONDS)
            self._excess_round_trip = min(self._excess_round_trip, self._round_trip_seconds)
            if self._excess_seconds < _REBASE_SECONDS:
                return
            self._base_seconds = self._excess_round_trip
        self._excess_seconds, self._excess_round_trip = 0.0, math.inf

    def _compute_rate(self, interval: _Interval, cycle_seconds: float) -> float:
        sent_at = (cycle_seconds - interval.response_seconds / 2) % _CYCLE_SECONDS  # Samples lag.
        if sent_at > _CYCLE_SECONDS - _DRAIN_SECONDS:
            has_drained = interval.queue_seconds < interval.target_seconds / 2
            weight = 1 - 0.5 ** min(interval.seconds / _DRAIN_SECONDS, 1)
            self._drained_share += weight * (has_drained - self._drained_share)
        # On a slow link, other traffic that often pauses still holds the transfers at the minimum.
        is_near_minimum = self._mean_rate < 2 * MIN_BYTES_PER_SECOND
        is_starved = self._drained_share < (
            _MIN_SLOW_DRAINED_SHARE if is_near_minimum else _MIN_DRAINED_SHARE
        )
        if is_starved and cycle_seconds < _COMPETITION_SECONDS:
            foreign_seconds = self._base_seconds - self.path_seconds
            allowed_seconds = max(_MAX_COMPETING_SECONDS - foreign_seconds, 0.0)
            queue_seconds = max(interval.queue_seconds - allowed_seconds, 0.0)
            interval = interval._replace(queue_seconds=queue_seconds)
        # BBR soon forgets a rate that it may not use, and then regains it only in seconds.
        min_rate = max(_compute_min_rate(interval), _KEPT_SHARE * self._mean_rate * is_starved)
        if interval.queue_seconds < interval.target_seconds / 3:
            return self._increase_rate(interval)
        self._empty_response_count = 0.0
        rate = self._correct_rate(interval)
        if interval.is_shared:
            rate = min(rate, _SHARED_GAIN * interval.delivered_rate)
        if _is_draining(cycle_seconds, interval):
            gain = max(1 - 1.5 * interval.queue_seconds / _compute_drain_seconds(interval), 0.4)
            rate = min(rate, min(gain, _DRAIN_GAIN) * interval.delivered_rate)
        return max(rate, min_rate)

    def _increase_rate(self, interval: _Interval) -> float:
        """The longer the queue has been empty, the faster the rate rises."""
        rate, acceleration = self.bytes_per_second, 4 ** min(self._empty_response_count, 8)
        response_share = min(interval.seconds / interval.response_seconds, 0.25)
        self._empty_response_count += response_share
        increase = 2 * interval.target_seconds / interval.response_seconds  # in one response time
        increase = min(acceleration * increase * response_share, 1.0)
        # A rate that the connections do not use says nothing about the link.
        increased = (1 + increase) * min(rate, 1.5 * interval.delivered_rate)
        recovered_share = _SHARED_GAIN if interval.is_shared else _RECOVERED_SHARE
        recovered = min(2 * rate, recovered_share * interval.peak_rate)
        return max(rate, increased + interval.fairness_rate * response_share, recovered)

    def _correct_rate(self, interval: _Interval) -> float:
        """Return the rate that approaches the target."""
        excess_seconds = interval.queue_seconds - interval.target_seconds
        if excess_seconds <= 0 and math.isinf(self.bytes_per_second):
            return math.inf
        delivered_rate = interval.delivered_rate
        if interval.capacity_rate >= _MIN_FAST_RATE:
            if excess_seconds < 0:  # A stall has lowered the delivered rate, and left no queue.
                recovered = min(self.bytes_per_second, _RECOVERED_SHARE * interval.peak_rate)
                delivered_rate = max(delivered_rate, recovered)
        elif delivered_rate < _DISPLACED_SHARE * interval.peak_rate:
            excess_seconds += 2 * interval.target_seconds
        gain = max(1 - excess_seconds / interval.response_seconds, 0.5)
        return gain * delivered_rate + interval.fairness_rate


def _compute_drain_seconds(interval: _Interval) -> float:
    """A slow link has long intervals, and needs several of them."""
    return max(_DRAIN_SECONDS, 3 * min(interval.seconds, _MAX_INTERVAL_SECONDS))


def _is_draining(cycle_seconds: float, interval: _Interval) -> bool:
    return cycle_seconds % _CYCLE_SECONDS > _CYCLE_SECONDS - _compute_drain_seconds(interval)


def _compute_min_rate(interval: _Interval) -> float:
    min_rate = _MIN_SHARE * interval.capacity_rate
    has_become_slower = interval.peak_rate < 0.8 * min_rate
    return _MIN_SHARE * interval.peak_rate if has_become_slower else min_rate
