"""Frames on each kind of stream, with partial reads and writes, between real sockets."""

import contextlib
import socket
import ssl
import struct
import threading
from unittest.mock import Mock

import numpy as np
import pytest

from refbank.server.api import pacing
from refbank.server.api.body_memory import MemoryBudget, Reservation
from refbank.server.api.frame_connections import FrameConnection
from refbank.server.network import openssl
from refbank.server.network.certificates import create_authority, issue_node_certificate
from refbank.server.network.dispatcher import Dispatcher
from refbank.server.network.streams import PythonTlsStream, Stream
from refbank.server.scoring.workers import ScoringWorkers
from refbank.testing.waiting import wait_until

MIB = 2**20
CANCELLATION = struct.pack("<II", 2**32 - 1, 0)


class EchoConnection(FrameConnection):
    def handle_frame(self, frame):
        if frame.header != b"no reply":
            self.send_frame(bytes(frame.header), [bytes(frame.body)])

    def stop_request(self):
        pass

    def send_error(self, error):
        self.send_frame(error.code.encode())


class Link:
    def __init__(self, create_stream, context, dispatcher, stack):
        self.budget, self.is_closed = MemoryBudget(16 * MIB, 0.0), threading.Event()
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.socket = socket.create_connection(listener.getsockname(), timeout=120)
            accepted = listener.accept()[0]
        accepted.setblocking(False)
        accepted.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2**17)
        for end in self.socket, accepted:
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.stream, reservation = create_stream(accepted), Reservation(self.budget, "s")
        self.connection = EchoConnection(
            self.stream, dispatcher, ScoringWorkers(1), reservation, self.is_closed.set
        )
        self.dispatcher = dispatcher
        stack.callback(dispatcher.call_soon, self.connection.close)
        dispatcher.call_soon(self.connection.start, b"")
        stack.enter_context(self.socket)
        if context is not None:
            self.socket = context.wrap_socket(self.socket, server_hostname="127.0.0.1")
        self.input = stack.enter_context(stack.enter_context(self.socket).makefile("rb"))

    def call_and_wait(self, function):
        is_done = threading.Event()
        self.dispatcher.call_soon(lambda: (function(), is_done.set()))
        is_done.wait()

    def read_frame(self):
        header_size, body_size = struct.unpack("<II", self.input.read(8))
        content = self.input.read(body_size + header_size)
        return content[body_size:], content[:body_size]


def encode_frame(header, body):
    return struct.pack("<II", len(header), len(body)) + body + header


@pytest.fixture(params=["plain", "openssl", "openssl without readers", "ssl"])
def open_link(request, tmp_path, monkeypatch):
    create_stream, context = Stream, None
    if request.param != "plain":
        authority = create_authority()
        node = issue_node_certificate(authority, "node", ["127.0.0.1"])
        paths = tmp_path / "node.crt", tmp_path / "node.key", tmp_path / "ca.crt"
        for path, content in zip(
            paths, [node.certificate, node.private_key, authority.certificate], strict=True
        ):
            path.write_bytes(content)
        if request.param == "ssl":
            monkeypatch.setattr(openssl, "_LIBRARY_NAME", "libmissing.so")
        create_stream = openssl.create_tls_factory(*paths[:2])
        assert (create_stream.func is PythonTlsStream) == (request.param == "ssl")
        context = ssl.create_default_context(cafile=paths[2])
    dispatcher = Dispatcher(0 if "without readers" in request.param else 3)
    dispatcher.start()
    with contextlib.ExitStack() as stack:
        stack.callback(dispatcher.stop)
        yield lambda: Link(create_stream, context, dispatcher, stack)


def test_frames_of_any_size_arrive_in_any_pieces(open_link):
    link, rng = open_link(), np.random.default_rng(0)
    sizes = [0, 1, 4087, 4088, 16_376, 17_001, 65_528, 819_200, 2 * MIB - 8, 2 * MIB, 5 * MIB]
    for size in 3 * sizes:
        header, body = rng.bytes(rng.integers(3)), rng.bytes(size)
        content = CANCELLATION + encode_frame(header, body)
        ends = [*rng.integers(len(content), size=rng.integers(30)), 3, 11, len(content) - 1]
        for piece in np.split(
            np.frombuffer(content, np.uint8), sorted(ends)[:: rng.choice([1, 99])]
        ):
            link.socket.sendall(piece.tobytes())
        assert link.read_frame() == (header, body)


def test_cancellation_in_the_same_write_as_its_request_is_answered(open_link):
    link = open_link()
    for size in 10, 100_000, 3 * MIB:
        link.socket.sendall(encode_frame(b"no reply", bytes(size)) + CANCELLATION)
        assert link.read_frame() == (b"unavailable", b"")


def test_frame_beyond_the_memory_budget_is_skipped_and_refused(open_link):
    link = open_link()
    assert Reservation(link.budget, "exempt").try_reserve_bytes(100 * MIB)
    for size, expected in [(9 * MIB, b"overloaded"), (3 * MIB, b"header")] * 3:
        link.socket.sendall(encode_frame(b"header", bytes(size)))
        assert link.read_frame()[0] == expected


@pytest.mark.parametrize(
    "content",
    [2 * encode_frame(b"no reply", b""), 2 * encode_frame(b"", bytes(4 * MIB)), b"\xfe" * 8],
    ids=["before the reply", "before reading the reply", "oversized"],
)
def test_invalid_request_closes_only_its_connection(open_link, content):
    link, other = open_link(), open_link()
    with contextlib.suppress(OSError):
        link.socket.sendall(content)
    link.is_closed.wait()
    other.socket.sendall(encode_frame(b"header", b"body"))
    assert other.read_frame() == (b"header", b"body")


def test_bytes_that_bypass_tls_close_the_connection(open_link):
    link = open_link()
    link.socket.sendall(encode_frame(b"no reply", b""))
    socket.socket.sendall(link.socket, b"\x17\x03\x03\x00\x20" + 32 * b"\xfe")
    link.is_closed.wait()
    assert link.stream.socket.fileno() == -1


@pytest.mark.parametrize("is_complete", [False, True], ids=["request", "reply"])
def test_stalled_transfer_is_closed(open_link, monkeypatch, is_complete):
    monkeypatch.setattr(pacing, "MAX_LAG_SECONDS", 0.0)
    link, idle = open_link(), open_link()
    link.socket.sendall(encode_frame(b"", bytes(12 * MIB))[: None if is_complete else MIB])
    while not link.is_closed.wait(0.01):
        link.dispatcher.call_soon(link.connection.close_if_stalled)
    idle.call_and_wait(idle.connection.close_if_stalled)
    assert not idle.is_closed.is_set()
    assert link.connection.reservation.counted_bytes == 0


def test_more_simultaneous_requests_than_the_readers_pipe_holds(open_link):
    links, rng = [open_link() for _ in range(80)], np.random.default_rng(0)
    bodies, may_continue = [rng.bytes(40_000) for _ in links], threading.Event()
    links[0].dispatcher.call_soon(may_continue.wait)
    for link, body in zip(links, bodies, strict=True):
        link.socket.sendall(encode_frame(b"header", body))
    may_continue.set()
    assert [link.read_frame()[1] for link in links] == bodies


@pytest.mark.parametrize("open_link", ["openssl"], indirect=True)
def test_session_is_not_freed_while_a_reader_has_it(open_link, monkeypatch):
    link = open_link()
    with monkeypatch.context() as patch:
        patch.setattr(link.dispatcher.readers, "send_requests", lambda: None)
        link.socket.sendall(encode_frame(b"header", bytes(40_000)))
        wait_until(lambda: link.connection._has_reader)
        link.call_and_wait(link.connection.close)
        assert link.stream.socket.fileno() != -1
    link.call_and_wait(lambda: None)
    wait_until(lambda: link.stream.socket.fileno() == -1)


def test_bulk_frame_is_read_only_in_its_turn_on_a_worker(open_link):
    link, body = open_link(), np.random.default_rng(0).bytes(40_000)
    workers, link.connection.max_live_bytes = link.connection.workers, len(body) - 1
    link.socket.sendall(encode_frame(b"live", body[1:]))
    assert link.read_frame() == (b"live", body[1:])
    link.socket.sendall(encode_frame(b"bulk", body))
    wait_until(lambda: workers._queue.waiting)
    workers.start()
    assert link.read_frame() == (b"bulk", body)
    link.socket.sendall(encode_frame(b"bulk", 150 * body))
    assert link.read_frame() == (b"bulk", 150 * body)
    link.socket.sendall(encode_frame(b"bulk", 3 * body)[: len(body)])
    link.socket.shutdown(socket.SHUT_WR)
    link.is_closed.wait()
    workers.stop()


def test_stalled_bulk_frame_is_not_polled_and_is_closed(open_link, monkeypatch):
    monkeypatch.setattr(pacing, "MAX_LAG_SECONDS", 0.0)
    link = open_link()
    workers, link.connection.max_live_bytes = link.connection.workers, 0
    monkeypatch.setattr(workers, "delay_read", delay_read := Mock(wraps=workers.delay_read))
    workers.start()
    link.socket.sendall(encode_frame(b"bulk", bytes(MIB))[:1000])
    while not link.is_closed.wait(0.01) and delay_read.call_count < 100:
        link.dispatcher.call_soon(link.connection.close_if_stalled)
    workers.stop()
    assert delay_read.call_count < 100
