"""Keeps bulk transfers behind a link's heartbeats and live parts. Does nothing except on Linux.

TCP alone fills a link's queue. The kernel measures the round trips and spaces the packets, so a
starved process neither mistakes its own delays for the link's, nor leaves the link idle.
The delay is that of the sender's own TCP connection, so a proxy in between hides the link's queue.
"""

from __future__ import annotations

import asyncio
import contextlib
import math
import socket
import struct
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from refbank.protocol.link_rate import MIN_INTERVAL_SECONDS, LinkRate, LinkSample
from refbank.system.sockets import set_optional_option

_IDLE_INTERVAL_SECONDS = 0.05  # while no connection has bytes to send
_RATE_LIFETIME_SECONDS = 10.0  # without a sample
_MAX_RATE, _UNLIMITED_RATE = 2**31 - 1, -1
_TCP_INFO = struct.Struct("=16xI4xI40xI72xII24xQ8xI")


class TcpInfo(NamedTuple):
    """Fields of Linux's `struct tcp_info`, which has had all of them since 4.18."""

    segment_bytes: int
    unacknowledged_segment_count: int
    round_trip_microseconds: int
    unsent_bytes: int
    min_round_trip_microseconds: int
    receiver_limited_microseconds: int
    delivered_segment_count: int


def read_tcp_info(connection: Any) -> TcpInfo | None:
    """Return None if `connection` is closed, or the system does not provide the fields."""
    if sys.platform == "linux":
        with contextlib.suppress(AttributeError, OSError, ValueError, struct.error):
            content = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            return TcpInfo(*_TCP_INFO.unpack(content))
    return None


@dataclass
class _Connection:
    socket: Any
    info: TcpInfo
    is_writing: bool = True  # False while only the buffers hold the rest of the body
    is_sending: bool = True  # whether it takes a part of the link's rate
    option_value: int = _UNLIMITED_RATE

    def set_rate(self, bytes_per_second: float) -> None:
        value = int(bytes_per_second) if bytes_per_second < _MAX_RATE else _UNLIMITED_RATE
        if value != self.option_value:
            set_optional_option(self.socket, "SO_MAX_PACING_RATE", value)
            self.option_value = value


@dataclass
class _Link:
    """The paced connections to one host. They share one rate, which outlives each of them."""

    rate: LinkRate
    sampled_at: float
    updated_at: float  # when `rate` got its last sample
    connections: dict[int, _Connection] = field(default_factory=dict)  # by the socket's id

    def count_senders(self) -> int:
        return sum(connection.is_sending for connection in self.connections.values())

    def divide_rate(self) -> None:
        bytes_per_second = self.rate.bytes_per_second / max(self.count_senders(), 1)
        for connection in self.connections.values():
            connection.set_rate(bytes_per_second)

    def release_connection(self, key: int) -> None:
        if (connection := self.connections.pop(key, None)) is not None:
            connection.set_rate(math.inf)

    def sample_connections(self, now: float) -> None:
        delivered_bytes, round_trip_seconds, segment_bytes = 0, math.inf, 0
        for key, connection in list(self.connections.items()):
            previous, info = connection.info, read_tcp_info(connection.socket)
            if info is None:
                self.release_connection(key)
                continue
            connection.info = info
            # A receiver that reads slowly also acknowledges late, which is not the link's delay.
            is_blocked = info.receiver_limited_microseconds > previous.receiver_limited_microseconds
            connection.is_sending = info.unsent_bytes > 0 and not is_blocked
            if connection.is_sending or (previous.unsent_bytes > 0 and not is_blocked):
                segment_bytes = max(segment_bytes, info.segment_bytes)
            segment_count = (
                info.delivered_segment_count - previous.delivered_segment_count
            ) % 2**32
            delivered_bytes += segment_count * info.segment_bytes
            if segment_count and not is_blocked:
                round_trip_seconds = min(round_trip_seconds, info.round_trip_microseconds / 1e6)
            if not (
                connection.is_writing or info.unsent_bytes or info.unacknowledged_segment_count
            ):
                self.release_connection(key)
        if segment_bytes:
            sender_count, seconds = max(self.count_senders(), 1), now - self.sampled_at
            self.rate.record_sample(
                LinkSample(
                    seconds, delivered_bytes, round_trip_seconds, sender_count, segment_bytes
                )
            )
            self.updated_at = now
        self.sampled_at = now
        self.divide_rate()


class LinkPacer:
    """Paces the bulk transfers that one event loop sends."""

    def __init__(self) -> None:
        self._links: dict[str, _Link] = {}  # by host
        self._active_links: dict[str, _Link] = {}  # those with connections
        self._timer: asyncio.TimerHandle | None = None

    def _add_connection(self, connection: Any) -> _Connection | None:
        if (info := read_tcp_info(connection)) is None:
            return None
        try:
            host, now = connection.getpeername()[0], time.monotonic()
        except OSError:  # The peer has reset it.
            return None
        if (link := self._active_links.get(host)) is None:
            link = self._links.pop(host, None)
            if link is None or now - link.updated_at > _RATE_LIFETIME_SECONDS:
                link = _Link(LinkRate(info.min_round_trip_microseconds / 1e6), now, now)
            link.sampled_at = now
            self._links[host] = self._active_links[host] = link
            self._forget_oldest_link(now)
        paced = link.connections.setdefault(id(connection), _Connection(connection, info))
        paced.is_writing = paced.is_sending = True
        link.divide_rate()
        self._start_timer(MIN_INTERVAL_SECONDS)
        return paced

    def _forget_oldest_link(self, now: float) -> None:
        host, link = next(iter(self._links.items()))
        if not link.connections and now - link.updated_at > _RATE_LIFETIME_SECONDS:
            del self._links[host]

    def _start_timer(self, seconds: float) -> None:
        if self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(seconds, self._sample_links)

    def _sample_links(self) -> None:
        self._timer, now, is_busy = None, time.monotonic(), False
        for host, link in list(self._active_links.items()):
            link.sample_connections(now)
            is_busy |= now - link.updated_at < _IDLE_INTERVAL_SECONDS
            if not link.connections:
                del self._active_links[host]
        if self._active_links:
            self._start_timer(MIN_INTERVAL_SECONDS if is_busy else _IDLE_INTERVAL_SECONDS)

    @contextlib.contextmanager
    def pace_socket(self, connection: Any) -> Iterator[None]:
        """Pace what any thread writes to the TCP socket inside the context, until it has arrived.

        `connection` may be None or closed.
        """
        paced = self._add_connection(connection)
        try:
            yield
        finally:
            if paced is not None:
                paced.is_writing = False

    def pace_response(self, request: Any) -> contextlib.AbstractContextManager[None]:
        """Like `pace_socket`, for the connection of aiohttp's server `request`."""
        return self.pace_socket(request.get_extra_info("socket"))

    def release_socket(self, connection: Any) -> None:
        """End the pacing at once, because the next bytes on `connection` may be a live part."""
        for link in self._active_links.values():
            link.release_connection(id(connection))
