import asyncio
import socket
import struct

import pytest
import uvloop

from refbank.protocol.frames import FrameStream


async def open_stream(end):
    loop = asyncio.get_running_loop()
    return FrameStream((await loop.create_connection(asyncio.Protocol, sock=end))[0])


@pytest.mark.parametrize("is_discarded", [False, True])
def test_interrupted_frame_is_continued_or_skipped(is_discarded):
    body = bytes(range(256)) * 2**13

    async def exchange_frames():
        sender, receiver = [await open_stream(end) for end in socket.socketpair()]
        reading = receiver.read_frame(lambda _: False)
        sender.write_frame(b"first", [body])
        assert await reading is None and not receiver.transport.is_reading()
        if is_discarded:
            receiver.discard_frame()
        assert await receiver.read_frame() == ((b"", b"") if is_discarded else (b"first", body))
        reading = receiver.read_frame()
        sender.write_frame(b"second", [b"body"])
        assert await reading == (b"second", b"body")
        for stream in (sender, receiver):
            stream.transport.abort()

    uvloop.run(exchange_frames())


def test_large_frame_is_charged_one_huge_page_not_its_declared_size():
    async def receive_prefix():
        sender, receiver = [await open_stream(end) for end in socket.socketpair()]
        byte_counts = []
        reading = receiver.read_frame(byte_counts.append)
        sender.transport.write(struct.pack("<II", 0, 2**28))
        await reading
        for stream in (sender, receiver):
            stream.transport.abort()
        return byte_counts

    assert uvloop.run(receive_prefix()) == [8 + 2**21]
