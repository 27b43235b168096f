"""Whole bodies, which nodes of release 0.5.0 need."""

import asyncio
from types import SimpleNamespace

import pytest

from refbank import errors
from refbank.protocol.connection import Connection
from refbank.protocol.transport import _ChunkPayload


@pytest.mark.parametrize(
    ("restarts_timeout", "max_sent_bytes", "expected_seconds"),
    [(True, 2**22, 64), (False, 2**22, 30), (True, 2**20, 16 + 30)],
)
def test_an_upload_times_out_only_once_it_stops_advancing(
    run_in_virtual_time, restarts_timeout, max_sent_bytes, expected_seconds
):
    async def send_slowly(*_, chunks, on_progress=None):
        received = bytearray()

        async def write_piece(piece):
            await asyncio.sleep(len(piece) / 2**16)
            received.extend(piece)
            if len(received) > max_sent_bytes:
                raise errors.UnavailableError("the connection is reset")

        writer = SimpleNamespace(transport=None, write=write_piece)
        await _ChunkPayload(chunks, None, on_progress).write(writer)
        return {}, bytes(received)

    async def measure_upload():
        connection, loop = Connection(["http://127.0.0.1:1"], "t", None), asyncio.get_running_loop()
        connection.request_once, started_at = send_slowly, loop.time()
        upload = connection.request_bytes(
            "POST", "/", 30, restart_timeout_on_progress=restarts_timeout, chunks=[bytes(2**22)]
        )
        (result,) = await asyncio.gather(upload, return_exceptions=True)
        return result, loop.time() - started_at

    result, seconds = run_in_virtual_time(measure_upload())
    assert round(seconds) == expected_seconds
    assert isinstance(result, bytes if expected_seconds == 64 else errors.UnavailableError)
