"""Uploads over a simulated link, in virtual time."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from refbank.errors import InvalidInputError, OverloadedError, UnavailableError
from refbank.protocol.connection import Connection
from refbank.protocol.resumable_uploads import slice_chunks
from refbank.protocol.transport import EndpointError, NodeUnreachableError
from refbank.protocol.uploads import IncompleteUploadError, UploadState, compute_upload_id

MEGABYTE = 10**6


class SimulatedLink:
    """A node behind a proxy that passes on only complete requests."""

    def __init__(self, run, size_bytes, bytes_per_second, round_trip_seconds=0.05):
        self.run, self.body = run, (bytes(range(251)) * (size_bytes // 251 + 1))[:size_bytes]
        self.bytes_per_second, self.round_trip_seconds = bytes_per_second, round_trip_seconds
        self.staged, self.carried_bytes, self.request_count = bytearray(), 0, 0
        self.inject_fault = lambda method, query, body: None
        self.connection = Connection(["http://127.0.0.1:1"], "token", None)
        self.connection.request_once = self.request_once

    async def request_once(self, method, path, *, query, chunks, **_):
        body, self.request_count = b"".join(chunks), self.request_count + 1
        self.inject_fault(method, query, body)
        for start in range(0, len(body), 4096):
            await asyncio.sleep((size := min(4096, len(body) - start)) / self.bytes_per_second)
            self.carried_bytes += size
        await asyncio.sleep(self.round_trip_seconds)
        if method == "PUT":
            if query["offset"] <= len(self.staged):
                self.staged[query["offset"] : query["offset"] + len(body)] = body
            state = UploadState(holder_url="node", received_bytes=len(self.staged))
            return {}, msgspec.json.encode(state)
        if "upload_id" in query and query["upload_id"] != compute_upload_id([self.staged]):
            raise IncompleteUploadError
        return {}, body or bytes(self.staged)

    def measure_upload(self):
        """Return its duration in seconds."""

        async def send_upload():
            started_at = (loop := asyncio.get_running_loop()).time()
            options = {"query": {}, "chunks": [self.body[:128], self.body[128:]]}
            received = await self.connection.request_bytes(
                "POST", "/", 30, restart_timeout_on_progress=True, pieces_path="/p", **options
            )
            assert received == self.body
            return loop.time() - started_at

        return self.run(send_upload())


@pytest.fixture
def create_link(run_in_virtual_time, monkeypatch):
    async def call_inline(function, *arguments):
        return function(*arguments)

    clock = SimpleNamespace(monotonic=lambda: asyncio.get_running_loop().time())
    monkeypatch.setattr("refbank.protocol.resumable_uploads.time", clock)
    monkeypatch.setattr(asyncio, "to_thread", call_inline)
    return lambda *arguments: SimulatedLink(run_in_virtual_time, *arguments)


@pytest.mark.parametrize("round_trip_seconds", [0.001, 0.6])
@pytest.mark.parametrize(
    ("size_bytes", "bytes_per_second"),
    [(100_000, 500), (MEGABYTE, 2_000), (17 * MEGABYTE, 14_000), (17 * MEGABYTE, 250_000)],
)
def test_an_upload_takes_about_the_ideal_time_of_its_link(
    create_link, size_bytes, bytes_per_second, round_trip_seconds
):
    link = create_link(size_bytes, bytes_per_second, round_trip_seconds)
    assert link.measure_upload() < 1.3 * size_bytes / bytes_per_second + 15


@pytest.mark.parametrize(("size_bytes", "request_count"), [(100_000, 1), (17 * MEGABYTE, 6)])
def test_a_fast_link_needs_few_requests(create_link, size_bytes, request_count):
    link = create_link(size_bytes, 100 * MEGABYTE, 0.001)
    link.measure_upload()
    assert (link.request_count, link.carried_bytes) == (request_count, size_bytes)


def test_an_upload_outlasts_a_sudden_drop_of_the_rate(create_link):
    def slow_down(*_):
        link.bytes_per_second = 250_000 if len(link.staged) < MEGABYTE else 14_000

    link = create_link(4 * MEGABYTE, 250_000)
    link.inject_fault = slow_down
    link.measure_upload()
    assert link.carried_bytes < 1.1 * len(link.body)


def test_the_next_call_resumes_an_upload_that_has_timed_out(create_link):
    def cut_link(*_):
        if len(link.staged) > MEGABYTE:
            raise NodeUnreachableError("the link is down")

    link = create_link(2 * MEGABYTE, 25_000)
    link.inject_fault = cut_link
    with pytest.raises(UnavailableError, match="the link is down"):
        link.measure_upload()
    link.inject_fault = lambda *_: None
    link.measure_upload()
    assert link.carried_bytes == len(link.body)


@pytest.mark.parametrize("lost_at_bytes", [MEGABYTE, 2 * MEGABYTE])
def test_an_upload_starts_again_if_its_holder_is_lost(create_link, lost_at_bytes):
    def lose_bytes(*_):
        if len(link.staged) >= lost_at_bytes:
            link.staged, link.inject_fault = bytearray(), lambda *_: None

    link = create_link(2 * MEGABYTE, 25_000)
    link.inject_fault = lose_bytes
    link.measure_upload()
    assert link.carried_bytes >= len(link.body) + lost_at_bytes


def test_an_upload_that_is_always_lost_times_out(create_link):
    link = create_link(MEGABYTE, 25_000)
    link.inject_fault = lambda method, *_: method == "POST" and link.staged.clear()
    with pytest.raises(UnavailableError):
        link.measure_upload()


def test_a_refused_upload_is_not_sent_again(create_link):
    def refuse_completion(method, *_):
        if method == "POST" and link.staged and refusals:
            raise refusals.pop()

    link, refusals = create_link(MEGABYTE, 25_000), [OverloadedError(), UnavailableError()]
    link.inject_fault = refuse_completion
    link.measure_upload()
    assert (link.carried_bytes, refusals) == (len(link.body), [])


def test_pieces_shrink_to_the_body_limit_of_a_proxy(create_link):
    def limit_body(method, query, body):
        if len(body) > 2**20:
            raise EndpointError("too large", 413)

    link = create_link(17 * MEGABYTE, 100 * MEGABYTE)
    link.inject_fault = limit_body
    link.measure_upload()
    assert link.request_count < 50


def test_a_node_of_release_0_5_gets_the_whole_body(create_link):
    def refuse_pieces(method, query, body):
        if "upload_id" in query:
            raise InvalidInputError("invalid parameter: Object contains unknown field `upload_id`")

    link = create_link(MEGABYTE, MEGABYTE)
    link.inject_fault = refuse_pieces
    link.measure_upload()
    assert link.request_count == 2


def test_slices_cross_the_boundaries_of_chunks():
    for offset in range(8):
        for size in range(8):
            views = slice_chunks([b"ab", b"", b"cde", b"f"], offset, size)
            assert b"".join(views) == b"abcdef"[offset : offset + size]
