"""720 full-budget uploads to one part type take neither all workers nor another's admission."""

import asyncio
import os
from types import SimpleNamespace

import pytest
import uvloop

from refbank.errors import OverloadedError
from refbank.server.ledger.backlog import Backlog, PendingWork
from refbank.server.merging.workers import WorkerPool

STATION_COUNT, ROW_COUNT = 720, 16_384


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


def count_admitted_uploads(backlog, name):
    for count in range(STATION_COUNT):
        try:
            backlog.admit_rows(SimpleNamespace(name=name, dimension=256), ROW_COUNT)
        except OverloadedError:
            return count
    return STATION_COUNT


@pytest.mark.parametrize(
    ("rows_per_second", "expected_count"), [(None, 192), (ROW_COUNT / 10, 30), (10**6, 720)]
)
def test_each_part_type_admits_five_minutes_of_its_own_merge_rate(rows_per_second, expected_count):
    head = SimpleNamespace(merge_rows_per_second=rows_per_second)
    names = ["flood", "other", "stalled"]
    backlog = Backlog(SimpleNamespace(catalog=SimpleNamespace(heads=dict.fromkeys(names, head))))
    backlog.pending = {name: PendingWork(1) for name in names}
    backlog.pending["stalled"].first_seen_at -= 600
    counts = [count_admitted_uploads(backlog, name) for name in names]
    assert counts == [expected_count, expected_count, 0]
