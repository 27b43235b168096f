"""A flood of uploads to one part type takes neither all workers nor, once refused, the network."""

import asyncio
import os
import socket
from unittest.mock import AsyncMock

import pytest
import uvloop

from refbank import AsyncClient
from refbank.errors import ConflictError, OverloadedError
from refbank.protocol.connection import Connection
from refbank.server.workers.pool import WorkerPool

STATION_COUNT = 720


def test_a_part_type_is_merged_while_all_tasks_of_another_are_blocked(tmp_path):
    fifo_path = tmp_path / "fifo"
    os.mkfifo(fifo_path)

    async def run_tasks():
        pool = WorkerPool()
        flood = [
            asyncio.create_task(pool.run_function("flood", "os:open", fifo_path, os.O_RDONLY))
            for _ in range(STATION_COUNT)
        ]
        await asyncio.sleep(0)
        try:
            assert not pool.is_full
            assert await pool.run_function("other", "operator:add", 1, 2) == 3
            assert not any(task.done() for task in flood)
        finally:
            for task in flood:
                task.cancel()
            await asyncio.gather(*flood, return_exceptions=True)
            await pool.stop_idle_workers(0)

    uvloop.run(run_tasks())


def test_a_refused_upload_is_resent_only_when_the_backlog_has_room(monkeypatch):
    full = OverloadedError("backlog")
    request_once = AsyncMock(side_effect=[full, full, ({}, b""), ConflictError("last request")])
    monkeypatch.setattr(Connection, "request_once", request_once)
    monkeypatch.setattr(Connection, "find_group_urls", AsyncMock(return_value=[]))

    async def submit_rows():
        async with AsyncClient([url], "token") as client:
            await client.submit_contribution("door", [[1.0], [2.0]], station_id="s1", sequence=1)

    with socket.create_server(("127.0.0.1", 0)) as listener, pytest.raises(ConflictError):
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        uvloop.run(submit_rows())
    calls = request_once.call_args_list
    assert [call.args[0] for call in calls] == ["POST", "GET", "GET", "POST"]
    assert calls[1].args[1].endswith("/door/admission")
    assert calls[1].kwargs["query"] == {"row_count": 2}
