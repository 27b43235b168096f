"""What bounds the work of a node that a whole fleet calls at once."""

import asyncio
import contextlib
import socket
import threading
import time

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from refbank.errors import OverloadedError
from refbank.protocol.handshakes import NODE_PROTOCOL
from refbank.protocol.transport import Transport
from refbank.server.api import upload_queue
from refbank.server.api.error_responses import create_error_response
from refbank.server.api.request_turns import RequestTurns
from refbank.server.api.upload_queue import UploadQueue
from refbank.server.network import handshakes
from refbank.server.network.handshakes import HandshakeQueue
from refbank.server.network.streams import Stream
from refbank.testing import LocalCluster


async def run_iterations(count=10):
    for _ in range(count):
        await asyncio.sleep(0)


class Uploads:
    def __init__(self):
        self.queue, self.started_ids, self.tasks = UploadQueue(), [], []

    async def add_uploads(self, credential_ids):
        async def hold_slot(credential_id):
            async with self.queue.hold_slot(credential_id):
                self.started_ids.append(credential_id)
                await asyncio.Event().wait()

        self.tasks += [asyncio.create_task(hold_slot(name)) for name in credential_ids]
        await run_iterations()

    def get_retry_seconds(self, credential_id):
        with pytest.raises(OverloadedError) as refusal:
            self.queue.check_room(credential_id)
        return refusal.value.retry_seconds


@pytest.fixture
def uploads(monkeypatch):
    monkeypatch.setattr(upload_queue, "_SLOT_SECONDS", 3600.0)
    monkeypatch.setattr(upload_queue, "_SLOT_COUNT", 16)
    return Uploads()


async def test_a_full_queue_names_a_retry_time_that_grows_with_the_refusals(uploads):
    await uploads.add_uploads(range(48))
    assert uploads.started_ids == list(range(16))
    seconds = [uploads.get_retry_seconds("other") for _ in range(2000)]
    assert (seconds[0], max(seconds)) == (1.0, 15.0)
    uploads.tasks[0].cancel()
    await run_iterations()
    assert uploads.started_ids == list(range(17))
    uploads.queue.check_room("other")


async def test_a_flooding_credential_neither_refuses_nor_precedes_another(uploads):
    await uploads.add_uploads(["flood"] * 300)
    uploads.get_retry_seconds("flood")
    uploads.queue.check_room("other")
    await uploads.add_uploads(["other"])
    uploads.tasks[0].cancel()
    await run_iterations()
    assert uploads.started_ids[16:] == ["other"]


async def test_abandoned_uploads_lose_no_slot(uploads):
    await uploads.add_uploads(range(48))
    uploads.tasks[0].cancel()
    await asyncio.sleep(0)  # Its slot has passed to a waiter, which has not run yet.
    for task in uploads.tasks:
        task.cancel()
    await run_iterations()
    uploads.started_ids.clear()
    await uploads.add_uploads(range(20))
    assert uploads.started_ids == list(range(16))


async def test_uploads_that_wait_for_long_stop_blocking_the_others(uploads, monkeypatch):
    monkeypatch.setattr(upload_queue, "_SLOT_SECONDS", 0.001)
    await uploads.add_uploads(range(40))
    while len(uploads.started_ids) < 40:
        await asyncio.sleep(0.001)
    assert uploads.started_ids == list(range(40))


async def test_other_work_runs_between_every_few_requests():
    async def start_request(index):
        await turns.wait_for_turn()
        started_indices.append(index)

    turns, started_indices = RequestTurns(), []
    tasks = [asyncio.create_task(start_request(index)) for index in range(100)]
    await run_iterations(2)
    tasks[50].cancel()
    while (count := len(started_indices)) < 99:
        await asyncio.sleep(0)
        assert len(started_indices) - count <= 32
    assert started_indices == [index for index in range(100) if index != 50]


async def test_a_node_passes_the_queued_handshakes_and_abandoned_ones_cost_nothing(monkeypatch):
    class BlockedStream(Stream):
        def __init__(self, connection):
            super().__init__(connection)
            hellos.append(connection.recv(100))

        def continue_handshake(self):
            assert threading.current_thread() is not threading.main_thread()
            return released.wait()

    async def connect(hello):
        client, server = map(stack.enter_context, socket.socketpair())
        client.send(hello)
        opening = asyncio.create_task(queue.open_stream(server, time.monotonic()))
        await run_iterations()
        return client, opening

    monkeypatch.setattr(handshakes, "_MAX_STARTED_COUNT", 1)
    monkeypatch.setattr(handshakes, "_MAX_QUEUE_SECONDS", 3600.0)
    monkeypatch.setattr(handshakes, "AUTHENTICATION_SECONDS", 3600.0)
    hellos, released, queue = [], threading.Event(), HandshakeQueue(BlockedStream)
    sent_hellos = [b"first", b"abandoned", b"last", NODE_PROTOCOL.encode()]
    with contextlib.ExitStack() as stack:
        stack.callback(queue.close)
        stack.callback(released.set)
        clients, openings = zip(*[await connect(hello) for hello in sent_hellos], strict=True)
        clients[1].close()
        released.set()
        outcomes = await asyncio.gather(*openings, return_exceptions=True)
    assert hellos == [b"first", NODE_PROTOCOL.encode(), b"last"]
    assert [isinstance(outcome, Stream) for outcome in outcomes] == [True, False, True, True]


@pytest.mark.parametrize("is_node", [False, True])
async def test_only_a_node_marks_its_handshakes(tmp_path, is_node):
    async def read_hello(reader, writer):
        hellos.append(await reader.read(4096))
        writer.close()

    (cluster := LocalCluster(tmp_path, 1, tls=True)).close()
    hellos, transport = [], Transport("token", cluster.ca_certificate, is_node=is_node)
    async with await asyncio.start_server(read_hello, "127.0.0.1", 0) as server:
        url = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        request = transport.request_bytes(url, "GET", "/health", timeout_seconds=60)
        await asyncio.gather(request, return_exceptions=True)
    await transport.close()
    assert (NODE_PROTOCOL.encode() in hellos[0]) == is_node


async def test_each_upload_of_a_storm_is_acknowledged(tmp_path, create_rows):
    async def upload_rows(index):
        async with cluster.create_async_client() as client:
            options = {"station_id": f"s{index}", "sequence": 1, "timeout_seconds": 240}
            rows = create_rows(4, index)
            return await client.submit_contribution("door", rows, skip_review=True, **options)

    with LocalCluster(tmp_path, 1, tls=True) as cluster:
        cluster.create_client().create_part_type("door", 16, 10_000)
        receipts = await asyncio.gather(*map(upload_rows, range(400)))
    assert [receipt.station_id for receipt in receipts] == [f"s{i}" for i in range(400)]


async def test_the_retry_time_reaches_the_client():
    async def refuse_request(_):
        return create_error_response(OverloadedError("full", retry_seconds=2.5))

    application, transport = web.Application(), Transport("token")
    application.router.add_get("/", refuse_request)
    async with TestServer(application) as server:
        with pytest.raises(OverloadedError) as refusal:
            await transport.request_bytes(str(server.make_url("")), "GET", "/", timeout_seconds=60)
    await transport.close()
    assert refusal.value.retry_seconds == 2.5
