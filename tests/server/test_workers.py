import asyncio
import functools
import os
import subprocess
import sys
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
import uvloop

from refbank.concurrency import cancel_tasks
from refbank.errors import UnavailableError
from refbank.server.workers import priority
from refbank.server.workers.cpu_usage import CpuSample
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


@pytest.mark.parametrize(
    ("utilization", "is_urgent", "expected"),
    [(0.5, False, True), (0.5, True, False), (0.0, False, False), (0.9, False, False)],
)
async def test_a_call_starts_at_idle_priority_beside_live_parts(
    monkeypatch, utilization, is_urgent, expected
):
    idle_flags, pool = [], WorkerPool()
    monkeypatch.setattr("refbank.server.workers.pool.can_leave_idle_priority", lambda: True)
    monkeypatch.setattr(priority.IdlePriority, "set_idle", lambda _, flag: idle_flags.append(flag))
    pool.get_scoring_utilization = lambda: utilization
    await pool.run_function("p", "os:getpid", is_urgent=is_urgent)
    assert idle_flags[0] == expected
    await pool.stop_idle_workers(0)


async def test_a_part_type_waits_only_once_all_workers_are_busy(monkeypatch):
    pool, calls = WorkerPool(), []
    monkeypatch.setattr(pool, "_take_worker", lambda *_: asyncio.Event().wait())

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


@pytest.mark.parametrize(("own_workers_core_count", "is_starved"), [(0.1, True), (3.0, False)])
def test_a_merge_is_not_starved_by_other_workers_of_its_node(own_workers_core_count, is_starved):
    sample = CpuSample(1.0, 4, 1.0, 3.0).exclude_cores(own_workers_core_count)
    assert sample.is_starved == is_starved


def test_a_worker_that_dies_while_it_asks_its_node_has_exited():
    async def run_call():
        async def stop_worker(_):
            process.terminate()
            while not process.stdin.is_closing():
                await asyncio.sleep(0.01)

        pool = WorkerPool()
        await pool.run_function("p", "os:getpid")
        process, function_name = pool._idle[0].process, "refbank.server.workers.channel:ask_node"
        await pool.run_function("p", function_name, None, answer_request=stop_worker)

    with pytest.raises(UnavailableError, match="exited"):
        uvloop.run(run_call())


@pytest.fixture
def memory(monkeypatch):
    sizes = {"total": 8 * 10**9, "available": 8 * 10**9}
    for kind in sizes:
        name = f"refbank.server.workers.pool.read_{kind}_memory_bytes"
        monkeypatch.setattr(name, functools.partial(sizes.get, kind))
    return sizes


async def test_large_merges_run_together_only_if_they_fit_the_memory(memory):
    sizes = {"first": 4e9, "fitting": 2e9, "large": 3e9, "huge": 9e9, "small": 1e8}
    pool = WorkerPool(sizes.get)

    def list_startable(**options):
        return [name for name in sizes if pool.has_memory(name, **options)]

    assert list_startable() == list(sizes)
    pool.supervisors["first"] = SimpleNamespace(is_urgent=False)
    assert list_startable() == ["first", "fitting", "small"]
    assert not pool.has_spare_worker("large", is_urgent=True)
    assert list_startable(is_reserved=True) == ["first", "small"]
    with pytest.raises(UnavailableError, match="out of memory"):
        await pool.run_function("fitting", "builtins:exec", "raise MemoryError")
    assert list_startable() == ["first", "small"]


def test_the_memory_of_shards_and_other_programs_is_not_given_to_merges(memory):
    pool = WorkerPool({"first": 3e9, "second": 2e9}.get)
    pool.supervisors["first"] = SimpleNamespace(is_urgent=False)
    assert pool.has_memory("second")
    memory["available"] = 4 * 10**9
    assert pool.has_memory("first") and not pool.has_memory("second")


async def test_merges_that_have_grown_since_their_start_take_turns(memory):
    sizes = {"first": 1e6, "second": 1e6, "small": 1e6}
    pool, started, may_end = WorkerPool(sizes.get), asyncio.Queue(), asyncio.Event()
    for name in "first", "second":
        assert pool.has_memory(name)
        pool.supervisors[name] = Mock(is_urgent=False)
    sizes.update(first=5e9, second=5e9)

    async def block_worker(name):
        started.put_nowait(name)
        await may_end.wait()

    def start_call(name):
        function_name = "refbank.server.workers.channel:ask_node"
        call = pool.run_function(name, function_name, name, answer_request=block_worker)
        return asyncio.create_task(call)

    calls = [start_call("first"), start_call("second")]
    assert await started.get() == "first"
    await pool.run_function("small", "os:getpid")  # The waiting call holds no slot.
    assert pool._running_names == {"first"} and pool.has_waiting_part_type
    may_end.set()
    await asyncio.gather(*calls)
    assert [worker.part_type for worker in pool._idle if worker.estimated_bytes > 1e6] == ["second"]
    await pool.stop_idle_workers(0)


async def test_an_idle_worker_gives_up_its_bank_for_a_large_merge(memory):
    pool = WorkerPool({"first": 3e9, "second": 2e9, "large": 5e9}.get)
    await asyncio.gather(*(pool.run_function(name, "os:getpid") for name in ("first", "second")))
    await pool.run_function("second", "os:getpid")
    assert len(pool._idle) == 2
    await pool.run_function("large", "os:getpid")
    assert [worker.part_type for worker in pool._idle] == ["large"]
    await pool.stop_idle_workers(0)


@pytest.mark.skipif(sys.platform != "linux", reason="needs /proc")
@pytest.mark.timeout(120)
@pytest.mark.parametrize("is_privileged", [False, True])
def test_an_urgent_call_gets_the_niceness_of_its_node(monkeypatch, is_privileged):
    """It starts again only without the privilege to lower the niceness of the running worker."""
    own_niceness = os.nice(0)
    source = f"import os, time; time.sleep(3600 * (os.nice(0) > {own_niceness}))"
    if not is_privileged:
        monkeypatch.setattr("refbank.server.workers.pool.restore_priority", lambda _: False)
    elif not priority.can_leave_idle_priority() or os.geteuid():
        pytest.skip("needs the privilege to lower a niceness")
    else:
        source = f"import os, time\nassert os.nice(0) > {own_niceness}\n"
        source += f"while os.nice(0) > {own_niceness}: time.sleep(0.01)"

    async def run_calls():
        pool, supervisor = WorkerPool(), SimpleNamespace(is_urgent=False)
        supervisor.record_sample = lambda _: setattr(supervisor, "is_urgent", True)
        pool.supervisors["p"] = supervisor
        await pool.run_function("p", "builtins:exec", source)
        del pool.supervisors["p"]
        niceness = await pool.run_function("p", "os:nice", 0)
        await pool.stop_idle_workers(0.0)
        return niceness

    assert uvloop.run(run_calls()) == min(own_niceness + priority.NICENESS, 19)


@pytest.mark.parametrize(
    ("cpu_seconds", "queued_seconds", "expected_speed", "is_starved"),
    [
        pytest.param(1.0, 0.0, 1.0, False, id="a serial phase"),
        pytest.param(8.0, 8.0, 1.0, False, id="more threads than cores"),
        pytest.param(0.5, 7.5, 1 / 16, True, id="saturated cores"),
        pytest.param(0.1, 0.0, 0.1, False, id="a slow disk"),
    ],
)
def test_a_sample_tells_a_busy_processor_from_a_slow_disk(
    cpu_seconds, queued_seconds, expected_speed, is_starved
):
    sample = CpuSample(1.0, 8, cpu_seconds, queued_seconds)
    assert (sample.speed, sample.is_starved) == (expected_speed, is_starved)
