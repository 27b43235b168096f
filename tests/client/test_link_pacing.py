"""Bulk transfers fill a link and keep its queue short. Links and clocks are simulated."""

import asyncio
import math
import socket
import sys
from collections import deque
from types import SimpleNamespace

import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from refbank.protocol import link_pacing, paced_writes
from refbank.protocol.link_pacing import LinkPacer, TcpInfo, read_tcp_info
from refbank.protocol.link_rate import MIN_BYTES_PER_SECOND, LinkRate, LinkSample
from refbank.protocol.paced_writes import PacedWriter, WriteQueue
from refbank.protocol.transport import Transport
from refbank.server.api.requests import BINARY_TYPE, send_response

SEGMENT_BYTES, STEP_SECONDS = 1448, 0.01
requires_linux = pytest.mark.skipif(sys.platform != "linux", reason="Only Linux paces transfers.")


def simulate_link(get_capacity, sender_count=1, get_path=lambda _: 0.0002, **options):
    """Return the senders' share of the link, and the queue's delay, in each step.

    `get_other_bytes` is the window that other traffic keeps in the queue.
    """
    get_other_bytes = options.get("get_other_bytes", lambda _: 0.0)
    buffer_seconds = options.get("buffer_seconds", 0.2)
    is_shared = options.get("receives_live_parts", False)
    rates = [LinkRate(get_path(0.0)) for _ in range(sender_count)]
    queued, samples, history = np.zeros(sender_count), deque(), []
    for now in np.arange(0, options.get("seconds", 20), STEP_SECONDS):
        capacity, other_bytes = get_capacity(now), get_other_bytes(now)
        queued += STEP_SECONDS * np.minimum([rate.bytes_per_second for rate in rates], 2 * capacity)
        delivered = queued * min(capacity * STEP_SECONDS / (queued.sum() + other_bytes), 1)
        queued -= delivered
        room_bytes = max(capacity * buffer_seconds - other_bytes, capacity * STEP_SECONDS)
        lost = queued * max(1 - room_bytes / max(queued.sum(), 1), 0)
        lost += delivered * options.get("loss_share", 0.0)
        queued = np.maximum(queued - lost, 0)
        delay = (queued.sum() + other_bytes) / capacity
        samples.append((now + get_path(now), delivered, lost, get_path(now) + delay))
        history.append((delivered.sum() / capacity / STEP_SECONDS, delay))
        while samples and samples[0][0] <= now:
            _, *byte_counts, round_trip = samples.popleft()
            for rate, counts in zip(rates, zip(*byte_counts, strict=True), strict=True):
                rate.record_sample(
                    LinkSample(now, STEP_SECONDS, *counts, round_trip, 1, SEGMENT_BYTES, is_shared)
                )
    return np.array(history).T


@pytest.mark.parametrize("megabits", [1, 20, 100, 5000])
@pytest.mark.parametrize("path_seconds", [0.0002, 0.08])
@pytest.mark.parametrize("sender_count", [1, 4, 48])
def test_senders_fill_an_idle_link_with_a_short_queue(megabits, path_seconds, sender_count):
    capacity = megabits * 125_000
    sender_count = min(sender_count, capacity // MIN_BYTES_PER_SECOND - 1)
    shares, delays = simulate_link(lambda _: capacity, sender_count, lambda _: path_seconds)
    assert shares[:50].mean() > 0.9
    assert shares.mean() > 0.93
    packet_seconds = 8 * sender_count * SEGMENT_BYTES / capacity
    assert np.percentile(delays[500:], 95) < min(0.015 + packet_seconds, 0.19)


@pytest.mark.parametrize(("before", "after"), [(1e9, 250e3), (12e6, 3e6), (250e3, 100e6)])
def test_the_rate_follows_a_link_that_changes(before, after):
    shares, delays = simulate_link(lambda now: before if now < 5 else after)
    assert shares[1000:].mean() > 0.9
    assert np.percentile(delays[1200:], 95) < 0.06


def test_a_transfer_recovers_after_its_path_has_become_longer():
    shares, _ = simulate_link(lambda _: 12.5e6, get_path=lambda now: 0.002 if now < 2 else 0.15)
    assert shares[1200:].mean() > 0.9


def test_a_transfer_yields_to_a_burst_and_returns_after_it():
    shares, _ = simulate_link(lambda _: 12.5e6, get_other_bytes=lambda now: 2e5 * (5 < now < 5.3))
    assert shares[510:530].mean() < 0.3
    assert shares[560:].mean() > 0.93


def test_a_sender_that_receives_live_parts_mostly_leaves_its_queue_empty():
    shares, delays = simulate_link(lambda _: 12.5e6, 4, receives_live_parts=True)
    _, ordinary_delays = simulate_link(lambda _: 12.5e6, 4)
    assert np.median(delays[200:]) < np.median(ordinary_delays[200:]) / 3
    assert shares.mean() > 0.7


@pytest.mark.parametrize("has_gaps", [False, True])
def test_a_transfer_keeps_a_share_of_a_saturated_link(has_gaps):
    def get_other_bytes(now):
        return 0.0 if has_gaps and now % 1.3 < STEP_SECONDS else 4e5

    shares, _ = simulate_link(lambda _: 12.5e6, get_other_bytes=get_other_bytes, seconds=40)
    assert 0.2 < shares[1000:].mean() < 0.7


@pytest.mark.parametrize("loss_share", [0.0, 0.1])
def test_no_share_is_claimed_of_a_long_queue_that_drops_packets(loss_share):
    shares, _ = simulate_link(
        lambda _: 250e3, get_other_bytes=lambda _: 6e4, buffer_seconds=1.0, loss_share=loss_share
    )
    assert (250e3 * shares[1000:].mean() < MIN_BYTES_PER_SECOND) == bool(loss_share)


@pytest.fixture
def clock(monkeypatch):
    def sleep(seconds):
        clock.now += seconds

    clock = SimpleNamespace(now=0.0, sleep=sleep)
    clock.monotonic = clock.time = lambda: clock.now
    for module in (link_pacing, paced_writes):
        monkeypatch.setattr(module, "time", clock)
    return clock


@pytest.mark.parametrize("bytes_per_second", [1e5, 2e6, 1e8, math.inf])
def test_only_a_slow_link_gets_small_writes_at_its_rate(clock, bytes_per_second):
    queue = WriteQueue(SimpleNamespace(bytes_per_second=bytes_per_second), SEGMENT_BYTES)
    pieces, content = [], np.random.default_rng(0).bytes(2**22)
    PacedWriter(queue).write_blocking(pieces.append, content)
    assert b"".join(pieces) == content
    if bytes_per_second < 1e7:
        assert max(map(len, pieces)) < 2**14
        assert clock.now == pytest.approx(len(content) / bytes_per_second, rel=0.05)
    else:
        assert clock.now == 0 and len(pieces) < 50


def test_a_starved_writer_runs_ahead_and_a_full_kernel_buffer_stops_it(clock):
    queue = WriteQueue(SimpleNamespace(bytes_per_second=1e6), SEGMENT_BYTES)
    queue.record_unsent_bytes(0, write_ahead_seconds=0.2)
    PacedWriter(queue).write_blocking(lambda _: None, bytes(190_000))
    assert clock.now == 0
    queue.record_unsent_bytes(10**6, write_ahead_seconds=0.2)
    clock.now = 100.0
    assert queue.compute_wait_seconds(queue.reserve_piece(1000)[0]) > 0


class MockSocket:
    def __init__(self, host="host"):
        self.rate, self.getpeername = -1, lambda: (host, 1)
        self.info = TcpInfo(SEGMENT_BYTES, 20, 0, 200, 0, 0, 10**6, 200, 0)

    def setsockopt(self, _level, _option, value):
        self.rate = value

    def getsockopt(self, *_):
        return link_pacing._TCP_INFO.pack(*self.info)

    def deliver_bytes(self, byte_count, **fields):
        total_bytes = self.info.acknowledged_bytes + byte_count
        self.info = self.info._replace(acknowledged_bytes=total_bytes, **fields)


def create_pacer(clock):
    """Return a pacer without a timer, and a function that runs the next samples."""
    pacer = LinkPacer()
    pacer._schedule_samples = lambda _: None
    return pacer, lambda: (clock.sleep(STEP_SECONDS), pacer._sample_links())


@requires_linux
def test_a_hosts_connections_share_a_rate_that_outlasts_their_bodies(clock):
    (pacer, run_samples), first, second = create_pacer(clock), MockSocket(), MockSocket()
    with pacer.pace_socket(first):
        first.deliver_bytes(10**5, round_trip_microseconds=20_000)
        run_samples()
    assert 0 < (rate := first.rate) < 10**7  # The kernel still has its bytes.
    with pacer.pace_socket(second), pacer.pace_socket(other := MockSocket("other")):
        assert (first.rate, second.rate, other.rate) == (rate // 2, rate // 2, -1)
        first.deliver_bytes(0, unsent_bytes=0, unacknowledged_segment_count=0)
        run_samples()
        assert (first.rate, second.rate) == (-1, rate)


@requires_linux
def test_a_receiver_that_reads_slowly_is_no_slow_link(clock):
    (pacer, run_samples), connection = create_pacer(clock), MockSocket()
    with pacer.pace_socket(connection):
        for step in range(1, 100):
            connection.deliver_bytes(
                10**4,
                round_trip_microseconds=40_000,
                receiver_limited_microseconds=step,
                unacknowledged_segment_count=1,
            )
            run_samples()
    assert connection.rate == -1


@requires_linux
def test_a_dead_connection_holds_neither_a_share_nor_the_other_writes(clock):
    (pacer, run_samples), dead, live = create_pacer(clock), MockSocket(), MockSocket()
    with pacer.pace_socket(dead), pacer.pace_socket(live) as writer:
        for _ in range(320):
            live.deliver_bytes(10**4, round_trip_microseconds=20_000, unsent_bytes=1)
            run_samples()
        queue = writer._queue
        assert live.rate == int(queue._rate.bytes_per_second) < 4e6
        assert queue.compute_wait_seconds(queue.reserve_piece(1000)[0]) == 0


@requires_linux
def test_the_kernels_fields_are_read_at_their_offsets():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as sender,
        server.accept()[0] as receiver,
    ):
        before = read_tcp_info(sender)
        sender.sendall(bytes(1000))
        receiver.recv(1000, socket.MSG_WAITALL)
        receiver.sendall(b".")
        sender.recv(1)
        info = read_tcp_info(sender)
        assert info.segment_bytes == sender.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
        assert info.delivered_bytes - before.delivered_bytes == 1000
        assert not info.has_outstanding_bytes and not info.receiver_limited_microseconds
        assert 0 < info.min_round_trip_microseconds <= info.round_trip_microseconds + 1
    assert read_tcp_info(sender) is None


@requires_linux
@pytest.mark.parametrize("is_bulk", [True, False])
async def test_bulk_bodies_are_paced_in_both_directions_and_others_are_not(is_bulk):
    body, server_pacer, transport = bytes(2**20), LinkPacer(), Transport("token")

    async def echo_body(request):
        content = await request.content.readexactly(len(body))
        content_type = BINARY_TYPE if is_bulk else "application/json"
        response = web.Response(body=content, content_type=content_type)
        return await send_response(request, response, server_pacer)

    async with RawTestServer(echo_body) as server, asyncio.timeout(120):
        url, options = f"http://127.0.0.1:{server.port}", {"timeout_seconds": 120}
        try:
            echo = await transport.request_bytes(
                url, "POST", "/", chunks=[body], is_paced=is_bulk, **options
            )
        finally:
            await transport.close()
    assert echo == body
    assert bool(server_pacer._links) == bool(transport.link_pacer._links) == is_bulk
    # The next request on that connection may be a live part.
    assert not any(link.connections for link in transport.link_pacer._links.values())
