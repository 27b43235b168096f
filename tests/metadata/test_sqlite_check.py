import asyncio
from types import SimpleNamespace

from refbank.server.rejoin import sqlite_check


async def test_a_cancellation_at_the_end_of_a_read_is_not_lost(tmp_path, monkeypatch):
    async def read_and_cancel(function, *_):
        if function is sqlite_check.list_data_directories:
            return {"other": tmp_path}
        task.cancel()
        return 0, 0

    monkeypatch.setattr(asyncio, "to_thread", read_and_cancel)
    check = sqlite_check.SqliteCheck(SimpleNamespace(sqlite_file=tmp_path, node_id="own"), None)
    task = asyncio.create_task(check._read_seen_positions())
    await asyncio.wait([task])
    assert task.cancelled()
