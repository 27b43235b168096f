import asyncio
import os
import subprocess
import sys

import pytest
import uvloop

from refbank.concurrency import cancel_tasks
from refbank.errors import UnavailableError
from refbank.server.workers import priority
from refbank.server.workers.pool import WorkerPool

WRITER = """
import os, pathlib, time
from refbank.system.files import AtomicFile
file = AtomicFile(pathlib.Path(directory))
time.sleep(seconds)
os.kill(os.getpid(), 9)
"""


@pytest.mark.skipif(sys.platform != "linux", reason="needs /proc")
@pytest.mark.timeout(120)
def test_a_cancelled_worker_leaves_no_partial_blob(tmp_path):
    async def cancel_writer():
        call = WorkerPool().run_function(
            "p", "builtins:exec", WRITER, {"directory": tmp_path, "seconds": 3600}
        )
        task = asyncio.create_task(call)
        while not any(tmp_path.iterdir()):
            await asyncio.sleep(0.05)
        task.cancel()
        while any(tmp_path.iterdir()):
            await asyncio.sleep(0.05)
        assert task.cancelled()

    uvloop.run(cancel_writer())


@pytest.mark.skipif(sys.platform != "linux", reason="needs /proc")
@pytest.mark.timeout(120)
def test_a_worker_that_the_system_kills_leaves_no_partial_blob(tmp_path):
    async def run_writer():
        variables = {"directory": tmp_path, "seconds": 3}
        with pytest.raises(UnavailableError, match="memory"):
            await WorkerPool().run_function("p", "builtins:exec", WRITER, variables)
        while any(tmp_path.iterdir()):
            await asyncio.sleep(0.05)

    uvloop.run(run_writer())


@pytest.mark.skipif(sys.platform != "linux", reason="needs /proc")
def test_the_kernel_kills_a_worker_before_its_node():
    async def read_score_adjustment():
        pool, source = WorkerPool(), "open('/proc/self/oom_score_adj').read()"
        assert int(await pool.run_function("p", "builtins:eval", source)) == 1000
        await pool.stop_idle_workers(0.0)

    uvloop.run(read_score_adjustment())


@pytest.mark.parametrize(
    ("source", "expected"),
    [
        ("import os; os.kill(os.getpid(), 9)", ["node-0/p"]),
        ("import numpy; numpy.empty(2**58)", ["node-0/p"]),
        ("import os; os._exit(1)", []),
    ],
)
def test_a_worker_without_memory_is_a_problem_until_the_call_succeeds(source, expected):
    async def fail_and_succeed():
        pool = WorkerPool()
        with pytest.raises(UnavailableError):
            await pool.run_function("p", "builtins:exec", source)
        assert [problem.subject for problem in pool.list_problems("node-0")] == expected
        await pool.run_function("p", "builtins:exec", "pass")
        assert list(pool.list_problems("node-0")) == []
        await pool.stop_idle_workers(0.0)

    uvloop.run(fail_and_succeed())


@pytest.mark.parametrize("is_permitted", [False, True])
def test_worker_has_idle_priority_only_while_it_progresses(monkeypatch, is_permitted):
    if is_permitted and not priority.can_leave_idle_priority():
        pytest.skip("needs root or an RLIMIT_NICE")
    monkeypatch.setattr(priority, "can_leave_idle_priority", lambda: is_permitted)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        state, idle_flags = priority.IdlePriority(process.pid), []
        for core_count in [1, 0.1, 1, 1, 1, 1, 1]:
            state.record_sample(core_count)
            idle_flags.append(os.sched_getscheduler(process.pid) == os.SCHED_IDLE)
    assert idle_flags == [is_permitted, *5 * [False], is_permitted]


async def test_a_part_type_waits_only_once_all_workers_are_busy(monkeypatch):
    pool, calls = WorkerPool(), []
    monkeypatch.setattr(pool, "_take_worker", lambda _: asyncio.Event().wait())

    async def start_call(part_type):
        calls.append(asyncio.create_task(pool.run_function(part_type, "os:getpid")))
        await asyncio.sleep(0)

    while not pool.is_full:
        await start_call(f"p{len(calls)}")
    await start_call("p0")
    assert not pool.has_waiting_part_type
    await start_call("other")
    assert pool.has_waiting_part_type
    await cancel_tasks(calls)
