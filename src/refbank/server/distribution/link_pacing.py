"""Keeps a bulk transfer behind a link's live traffic, by backing off when the link's queue grows.

TCP alone fills the queue until packets are lost, which delays every part that shares the link.

The delay is that of this node's own TCP connection, so a proxy in between hides the link's queue.
"""

from __future__ import annotations

import socket
import struct
import sys
import time
from dataclasses import dataclass
from typing import Any

from refbank.system.sockets import set_optional_option

TARGET_DELAY_SECONDS = 0.020
_INITIAL_BYTES_PER_SECOND = 2e6
_MIN_BYTES_PER_SECOND = 1e5  # another flow that fills the queue must not stop the transfer
# A receiver acknowledges a lone segment only after 40 ms, which would look like a queue.
_MIN_SEGMENTS_PER_SECOND = 60
_INCREASE_SHARE = 0.03  # of the minimum rate, added in each interval so that transfers even out
_MAX_BYTES_PER_SECOND = 2e9
_MIN_INTERVAL_SECONDS = 0.05
_BASE_DELAY_LIFETIME_SECONDS = 600.0
# A delay that outlasts the minimum rate for this long is not the transfer's own, but the path's.
_PATH_CHANGE_SECONDS = 5.0
_UNSENT_BYTES = 2**19
_UNLIMITED_RATE = -1
# Linux's tcp_info: tcpi_snd_mss, tcpi_rtt in microseconds, and tcpi_bytes_acked.
_TCP_INFO = struct.Struct("=16xI48xI48xQ")


@dataclass(frozen=True)
class Pace:
    bytes_per_second: float = _INITIAL_BYTES_PER_SECOND
    has_met_queue: bool = False  # until then, the rate doubles in each interval


def update_pace(
    pace: Pace,
    delivered_bytes_per_second: float,
    queue_seconds: float,
    interval_seconds: float,
    min_bytes_per_second: float = _MIN_BYTES_PER_SECOND,
) -> Pace:
    """Return the pace that moves the queue's delay halfway to its target in one interval."""
    has_met_queue = pace.has_met_queue or queue_seconds > TARGET_DELAY_SECONDS / 2
    if has_met_queue:
        gain = max(1 + (TARGET_DELAY_SECONDS - queue_seconds) / (2 * interval_seconds), 0.5)
    else:
        gain = 2.0
    if gain < 1:
        # One interval's acknowledgements are few and uneven, so they move the rate only a little.
        share = delivered_bytes_per_second / pace.bytes_per_second
        rate = gain * min(max(share, 0.8), 1.0) * pace.bytes_per_second
    else:  # A rate that the sender does not use says nothing about the link.
        limit = max(pace.bytes_per_second, 2 * delivered_bytes_per_second)
        rate = min(gain * pace.bytes_per_second, limit)
    rate += _INCREASE_SHARE * min_bytes_per_second
    return Pace(min(max(rate, min_bytes_per_second), _MAX_BYTES_PER_SECOND), has_met_queue)


class BaseDelays:
    """The shortest recent round trip to each host.

    A connection that opens during another transfer would mistake that one's queue for the path.
    """

    def __init__(self) -> None:
        self._delays: dict[str, float] = {}
        self._cleared_at = time.monotonic()

    def forget_delay(self, host: str) -> None:
        self._delays.pop(host, None)

    def update_delay(self, host: str, seconds: float) -> float:
        if time.monotonic() - self._cleared_at > _BASE_DELAY_LIFETIME_SECONDS:
            self._delays, self._cleared_at = {}, time.monotonic()
        self._delays[host] = min(seconds, self._delays.get(host, seconds))
        return self._delays[host]


class LinkPacer:
    """Sets the kernel's pacing rate of one socket, until `close`. Does nothing except on Linux."""

    def __init__(self, connection: Any, host: str, base_delays: BaseDelays) -> None:
        self._socket, self._host, self._base_delays = connection, host, base_delays
        self._pace, self._acknowledged_bytes = Pace(), -1
        self._sampled_at = self._due_at = self._was_fast_at = time.monotonic()
        if sys.platform == "linux":
            self._set_options(int(self._pace.bytes_per_second), _UNSENT_BYTES)

    def _set_options(self, rate: int, unsent_bytes: int) -> None:
        set_optional_option(self._socket, "SO_MAX_PACING_RATE", rate)
        set_optional_option(self._socket, "TCP_NOTSENT_LOWAT", unsent_bytes)

    def adjust_rate(self) -> float:
        """Return the seconds until the next call is due."""
        now = time.monotonic()
        if sys.platform == "linux" and now >= self._due_at:
            try:
                self._sample_socket(now)
            except (AttributeError, OSError, ValueError, struct.error):
                self.close()  # Without samples, the rate would never rise.
        return max(self._due_at - now, _MIN_INTERVAL_SECONDS)

    def _sample_socket(self, now: float) -> None:
        info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        segment_bytes, round_trip, acknowledged_bytes = _TCP_INFO.unpack(info)
        min_rate = max(_MIN_BYTES_PER_SECOND, _MIN_SEGMENTS_PER_SECOND * segment_bytes)
        if self._pace.bytes_per_second > min_rate:
            self._was_fast_at = now
        elif now - self._was_fast_at > _PATH_CHANGE_SECONDS:
            self._base_delays.forget_delay(self._host)
            self._was_fast_at = now
        base_seconds = self._base_delays.update_delay(self._host, round_trip / 1e6)
        # A new rate shows in the acknowledgements only after a round trip.
        interval_seconds = max(1.5 * base_seconds, _MIN_INTERVAL_SECONDS)
        if 0 <= self._acknowledged_bytes < acknowledged_bytes:
            delivered = (acknowledged_bytes - self._acknowledged_bytes) / (now - self._sampled_at)
            queue_seconds = round_trip / 1e6 - base_seconds
            self._pace = update_pace(
                self._pace, delivered, queue_seconds, interval_seconds, min_rate
            )
            self._set_options(int(self._pace.bytes_per_second), _UNSENT_BYTES)
        self._acknowledged_bytes, self._sampled_at = acknowledged_bytes, now
        self._due_at = now + interval_seconds

    def close(self) -> None:
        if sys.platform == "linux":
            self._set_options(_UNLIMITED_RATE, 0)
