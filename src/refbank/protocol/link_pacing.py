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
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

from refbank.protocol.link_rate import (
    LONG_DELAY_SECONDS,
    MIN_INTERVAL_SECONDS,
    LinkRate,
    LinkSample,
)
from refbank.protocol.paced_writes import PacedWriter, WriteQueue
from refbank.system.sockets import set_optional_option

_IDLE_INTERVAL_SECONDS = 0.05  # while no connection has bytes to send
_RATE_LIFETIME_SECONDS, _PATH_LIFETIME_SECONDS = 10.0, 300.0  # without a sample
# Without progress, a connection first stops delaying the others' writes, and then loses its share.
_STALL_SECONDS, _DEAD_SECONDS = 0.3, 3.0
_OPEN_WINDOW_SEGMENT_COUNT = 8  # A receiver that allows as many may just be behind a long queue.
_MAX_RATE, _UNLIMITED_RATE = 2**31 - 1, -1
_MAX_WRITE_AHEAD_SECONDS, _LATENESS_HALF_LIFE_SECONDS = 0.5, 1.0
_TCP_INFO = struct.Struct("=16xI4xII36xI28xI16xQ16xII24xQ")


class TcpInfo(NamedTuple):
    """Fields of Linux's `struct tcp_info`, which has had all of them since 4.10."""

    segment_bytes: int
    unacknowledged_segment_count: int
    selectively_acknowledged_count: int
    round_trip_microseconds: int
    retransmitted_segment_count: int
    acknowledged_bytes: int
    unsent_bytes: int
    min_round_trip_microseconds: int
    receiver_limited_microseconds: int

    @property
    def has_outstanding_bytes(self) -> bool:
        return self.unsent_bytes > 0 or self.unacknowledged_segment_count > 0

    @property
    def delivered_bytes(self) -> int:
        return self.acknowledged_bytes + self.selectively_acknowledged_count * self.segment_bytes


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
    progressed_at: float
    is_blocked: bool = False  # by its receiver or by lost packets, not by the rate
    is_writing: bool = True  # False while only the buffers hold the rest of the body
    is_sending: bool = True  # whether it takes a part of the link's rate
    option_value: int = _UNLIMITED_RATE

    def record_info(self, info: TcpInfo, now: float) -> None:
        previous, self.info = self.info, info
        if info.delivered_bytes > previous.delivered_bytes or not previous.has_outstanding_bytes:
            self.progressed_at = now
        # A receiver that reads slowly also acknowledges late, which is not the link's delay.
        is_limited = info.receiver_limited_microseconds > previous.receiver_limited_microseconds
        is_limited &= info.unacknowledged_segment_count < _OPEN_WINDOW_SEGMENT_COUNT
        stalled_seconds = now - self.progressed_at - info.round_trip_microseconds / 1e6
        self.is_blocked = is_limited or stalled_seconds > _STALL_SECONDS
        self.is_sending = (
            info.unsent_bytes > 0 and not is_limited and stalled_seconds < _DEAD_SECONDS
        )

    def set_rate(self, bytes_per_second: float) -> None:
        value = int(bytes_per_second) if bytes_per_second < _MAX_RATE else _UNLIMITED_RATE
        if value != self.option_value:
            set_optional_option(self.socket, "SO_MAX_PACING_RATE", value)
            self.option_value = value


class _Link:
    """The paced connections to one host. They share one rate, which outlives each of them."""

    def __init__(self, path_seconds: float, segment_bytes: int, now: float) -> None:
        self.rate = LinkRate(path_seconds)
        self.created_at = self.sampled_at = now
        self.updated_at = now  # when `rate` got its last sample
        self.connections: dict[int, _Connection] = {}  # by the socket's id
        self.queue = WriteQueue(self.rate, segment_bytes)

    def count_senders(self) -> int:
        return max(sum(connection.is_sending for connection in self.connections.values()), 1)

    def divide_rate(self) -> None:
        bytes_per_second = self.rate.bytes_per_second / self.count_senders()
        for connection in self.connections.values():
            connection.set_rate(bytes_per_second)

    def release_connection(self, key: int) -> None:
        if (connection := self.connections.pop(key, None)) is not None:
            connection.set_rate(math.inf)

    def _read_connections(self, now: float) -> list[tuple[_Connection, TcpInfo]]:
        """Return each open connection with its previous state, and release the finished ones."""
        connections = []
        for key, connection in list(self.connections.items()):
            if (info := read_tcp_info(connection.socket)) is not None:
                connections.append((connection, connection.info))
                connection.record_info(info, now)
            if info is None or not (connection.is_writing or info.has_outstanding_bytes):
                self.release_connection(key)
        return connections

    def sample_connections(
        self, now: float, write_ahead_seconds: float, receives_live_parts: bool
    ) -> None:
        delivered_bytes = retransmitted_bytes = unsent_bytes = timed_bytes = timed_sum = 0
        is_busy = self.queue.has_waiters()
        long_microseconds = 1e6 * (self.rate.path_seconds + LONG_DELAY_SECONDS)
        for connection, previous in self._read_connections(now):
            info = connection.info
            self.queue.segment_bytes = info.segment_bytes
            delivered_bytes += (byte_count := info.delivered_bytes - previous.delivered_bytes)
            if connection.is_blocked:
                continue
            count = info.retransmitted_segment_count - previous.retransmitted_segment_count
            retransmitted_bytes += count * info.segment_bytes
            unsent_bytes += info.unsent_bytes
            is_busy |= info.unsent_bytes > 0 or previous.unsent_bytes > 0
            # Transfers that fit in TCP's window never wait, but many of them fill a slow link.
            if previous.unacknowledged_segment_count:
                is_busy |= info.round_trip_microseconds > long_microseconds
            timed_bytes += max(byte_count, 0)
            timed_sum += max(byte_count, 0) * info.round_trip_microseconds
        if is_busy:
            sample = LinkSample(
                time.time(),
                now - self.sampled_at,
                delivered_bytes,
                retransmitted_bytes,
                timed_sum / timed_bytes / 1e6 if timed_bytes else math.inf,
                self.count_senders(),
                self.queue.segment_bytes,
                receives_live_parts,
            )
            self.rate.record_sample(sample)
            self.updated_at = now
        self.sampled_at = now
        self.divide_rate()
        self.queue.record_unsent_bytes(unsent_bytes, write_ahead_seconds)


class LinkPacer:
    """Paces the bulk transfers of one event loop."""

    def __init__(self) -> None:
        self.receives_live_parts: Callable[[], bool] = lambda: False  # A node replaces it.
        self._links: dict[str, _Link] = {}  # by host, in the order of their last activation
        self._active_links: dict[str, _Link] = {}  # those with connections
        self._due_at: float | None = None  # of the next samples
        self._lateness_seconds, self._sampled_at = 0.0, -math.inf

    def _activate_link(self, host: str, info: TcpInfo) -> _Link:
        path_seconds = info.min_round_trip_microseconds / 1e6
        if (link := self._active_links.get(host)) is None:
            link, now = self._links.pop(host, None), time.monotonic()
            if link is None or now - link.updated_at > _RATE_LIFETIME_SECONDS:
                previous, link = link, _Link(path_seconds, info.segment_bytes, now)
                # A connection that opens behind a queue would mistake that for the path.
                if previous is not None and now - previous.created_at < _PATH_LIFETIME_SECONDS:
                    link.rate.record_path(previous.rate.path_seconds)
                    link.created_at = previous.created_at
            link.sampled_at = now
            self._links[host] = self._active_links[host] = link
            oldest_host, oldest = next(iter(self._links.items()))
            if not oldest.connections and now - oldest.updated_at > _PATH_LIFETIME_SECONDS:
                del self._links[oldest_host]
        link.rate.record_path(path_seconds)
        return link

    def _schedule_samples(self, seconds: float) -> None:
        if self._due_at is None:
            self._due_at = time.monotonic() + seconds
            asyncio.get_running_loop().call_later(seconds, self._sample_links)

    def _sample_links(self) -> None:
        now, is_busy = time.monotonic(), False
        decay = 0.5 ** ((now - self._sampled_at) / _LATENESS_HALF_LIFE_SECONDS)
        self._lateness_seconds = max(decay * self._lateness_seconds, now - (self._due_at or now))
        self._due_at, self._sampled_at = None, now
        # The kernel must have bytes to send for as long as this process may not run.
        write_ahead_seconds = min(self._lateness_seconds, _MAX_WRITE_AHEAD_SECONDS)
        receives_live_parts = self.receives_live_parts()
        for host, link in list(self._active_links.items()):
            link.sample_connections(now, write_ahead_seconds, receives_live_parts)
            is_busy |= now - link.updated_at < _IDLE_INTERVAL_SECONDS
            if not link.connections:
                del self._active_links[host]
        if self._active_links:
            self._schedule_samples(MIN_INTERVAL_SECONDS if is_busy else _IDLE_INTERVAL_SECONDS)

    @contextlib.contextmanager
    def pace_socket(self, connection: Any) -> Iterator[PacedWriter]:
        """Pace what any thread writes to the TCP socket inside the context, until it has arrived.

        `connection` may be None or closed.
        """
        host = None
        if (info := read_tcp_info(connection)) is not None:
            with contextlib.suppress(OSError):  # The peer has reset it.
                host = connection.getpeername()[0]
        if info is None or host is None:
            yield PacedWriter()
            return
        link = self._activate_link(host, info)
        paced = link.connections.setdefault(
            id(connection), _Connection(connection, info, time.monotonic())
        )
        paced.is_writing = paced.is_sending = True
        link.divide_rate()
        self._schedule_samples(MIN_INTERVAL_SECONDS)
        try:
            yield PacedWriter(link.queue)
        finally:
            paced.is_writing = False

    def pace_response(self, request: Any) -> contextlib.AbstractContextManager[PacedWriter]:
        """Like `pace_socket`, for the connection of aiohttp's server `request`."""
        return self.pace_socket(request.get_extra_info("socket"))

    def release_socket(self, connection: Any) -> None:
        """End the pacing at once, because the next bytes on `connection` may be a live part."""
        for link in self._active_links.values():
            link.release_connection(id(connection))
