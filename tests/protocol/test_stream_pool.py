import asyncio
from unittest.mock import Mock

import pytest

from refbank.protocol.handshakes import Handshakes
from refbank.protocol.stream_pool import PooledStream, StreamPool


class SlowNode:
    def __init__(self):
        self.may_connect, self.may_reply, self.handshake_count = asyncio.Event(), asyncio.Event(), 0

    async def open_stream(self):
        self.handshake_count += 1
        await self.may_connect.wait()
        frames = Mock(read_frame=self.may_reply.wait)
        frames.transport.is_closing = lambda: frames.transport.abort.called
        return PooledStream(frames, Mock(headers={}))


async def run_ready_tasks():
    for _ in range(20):
        await asyncio.sleep(0)


@pytest.mark.parametrize("is_connected", [False, True])
def test_cancelled_request_leaves_its_connection_to_the_next(is_connected):
    async def count_handshakes():
        node = SlowNode()
        pool = StreamPool(node.open_stream, Handshakes())
        if is_connected:
            node.may_connect.set()
        request = asyncio.create_task(pool.exchange_frames(b"", ()))
        await run_ready_tasks()
        request.cancel()
        await run_ready_tasks()
        node.may_connect.set()
        node.may_reply.set()
        await run_ready_tasks()
        await pool.exchange_frames(b"", ())
        return node.handshake_count

    assert asyncio.run(count_handshakes()) == 1


def test_waiting_requests_share_two_handshakes_and_all_finish():
    async def send_requests():
        node = SlowNode()
        pool = StreamPool(node.open_stream, Handshakes())
        requests = asyncio.gather(*(pool.exchange_frames(b"", ()) for _ in range(20)))
        await run_ready_tasks()
        assert node.handshake_count == 2
        node.may_connect.set()
        node.may_reply.set()
        return await requests

    assert asyncio.run(send_requests()) == [True] * 20


async def test_requests_share_one_connection_after_a_slow_handshake():
    node, handshakes = SlowNode(), Handshakes()
    handshakes.record_duration(2.0)
    pool = StreamPool(node.open_stream, handshakes)
    requests = asyncio.gather(*(pool.exchange_frames(b"", ()) for _ in range(5)))
    node.may_connect.set()
    await run_ready_tasks()
    node.may_reply.set()
    assert (await requests, node.handshake_count) == ([True] * 5, 1)


def test_failed_handshake_fails_the_request():
    async def refuse_connection():
        raise ConnectionRefusedError

    with pytest.raises(ConnectionRefusedError):
        asyncio.run(StreamPool(refuse_connection, Handshakes()).exchange_frames(b"", ()))


def test_cancelled_request_is_cancelled_on_the_node():
    frames = Mock(read_frame=asyncio.Event().wait)
    frames.transport.is_closing = lambda: False

    async def open_stream():
        return PooledStream(frames, Mock())

    async def cancel_request():
        request = asyncio.create_task(
            StreamPool(open_stream, Handshakes()).exchange_frames(b"{}\0{}", ())
        )
        await run_ready_tasks()
        request.cancel()
        await run_ready_tasks()

    asyncio.run(cancel_request())
    frames.write_cancellation.assert_called_once()
