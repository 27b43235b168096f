"""A slow, failing or lost node costs a divided merge only time."""

import asyncio
from types import SimpleNamespace

import pytest
from virtual_time import VirtualTimeLoop

from refbank.errors import OverloadedError, UnavailableError
from refbank.protocol.messages import Member
from refbank.server.merging import task_group
from refbank.server.merging.task_group import TaskGroup

HELPERS = [Member(node_id=name, url=f"http://{name}") for name in "abcd"]
TASK_SECONDS = 1.0


@pytest.fixture
def run(monkeypatch):
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        monkeypatch.setattr(task_group, "time", SimpleNamespace(monotonic=runner.get_loop().time))
        yield runner.run


async def run_batch(group, task_count, run_remotely):
    """Return the tasks that the merger ran, the other nodes' results, and the duration."""
    loop = asyncio.get_running_loop()
    batch, own_indices, started_at = group.start_batch(task_count, run_remotely), [], loop.time()
    while (index := await group.take_task()) is not None:
        own_indices.append(index)
        await asyncio.sleep(TASK_SECONDS)
    assert sorted([*own_indices, *batch.results]) == list(range(task_count))
    return own_indices, batch.results, loop.time() - started_at


def create_group(min_divided_seconds=0.0):
    return TaskGroup(lambda: HELPERS, min_divided_seconds, lambda _: None)


async def run_healthy_task(member, _):
    await asyncio.sleep(TASK_SECONDS)
    return member.node_id


def test_five_nodes_take_a_fifth_of_the_time(run):
    own_indices, results, seconds = run(run_batch(create_group(), 20, run_healthy_task))
    assert len(own_indices) == 4 and set(results.values()) == set("abcd")
    assert seconds == pytest.approx(4 * TASK_SECONDS, abs=0.01)


@pytest.mark.parametrize(("task_count", "is_divided"), [(4, False), (20, True)])
def test_other_nodes_join_only_enough_work(run, task_count, is_divided):
    _, results, _ = run(run_batch(create_group(5 * TASK_SECONDS), task_count, run_healthy_task))
    assert bool(results) == is_divided


def test_short_batches_add_up_to_enough_work(run):
    group = create_group(5.5 * TASK_SECONDS)
    results = [run(run_batch(group, 2, run_healthy_task))[1] for _ in range(4)]
    assert list(map(len, results)) == [0, 0, 0, 1]


def test_a_late_task_is_repeated_once_and_its_node_gets_no_other(run):
    calls, cancelled = [], []

    async def run_task(member, index):
        if member.node_id != "a":
            return await run_healthy_task(member, index)
        calls.append(index)
        try:
            await asyncio.Event().wait()
        finally:
            cancelled.append(index)

    group = create_group()
    own_indices, _, seconds = run(run_batch(group, 5, run_task))
    assert own_indices == [0, 1] and seconds == pytest.approx(3 * TASK_SECONDS, abs=0.01)
    assert run(run_batch(group, 8, run_task))[2] == pytest.approx(2 * TASK_SECONDS, abs=0.01)
    assert (calls, cancelled) == ([1], [])
    group.close()
    run(asyncio.sleep(0.1))
    assert cancelled == [1]


def test_a_node_that_was_late_rejoins_and_its_old_result_is_ignored(run):
    async def run_task(batch_name, member, index):
        await asyncio.sleep(4.5 if (batch_name, member.node_id) == ("old", "a") else TASK_SECONDS)
        return batch_name, member.node_id

    group = create_group()
    run(run_batch(group, 5, lambda *arguments: run_task("old", *arguments)))
    _, results, _ = run(run_batch(group, 30, lambda *arguments: run_task("new", *arguments)))
    assert set(results.values()) == {("new", name) for name in "abcd"}


@pytest.mark.parametrize("failure_seconds", [0.0, 0.5, 1.5])
def test_the_merger_finishes_alone_if_every_other_node_fails(run, failure_seconds):
    calls = []

    async def fail_task(member, _):
        calls.append(member.node_id)
        await asyncio.sleep(failure_seconds)
        raise UnavailableError("the node is unreachable")

    _, results, seconds = run(run_batch(create_group(), 30, fail_task))
    assert results == {} and seconds == pytest.approx(30 * TASK_SECONDS, abs=0.01)
    assert 2 <= calls.count("a") <= 3  # It is tried again, with a backoff.


def test_a_node_that_was_busy_takes_a_waiting_task_while_the_merger_runs_its_own(run, monkeypatch):
    monkeypatch.setattr(task_group, "_BUSY_RETRY_SECONDS", 0.1)

    async def run_task(member, index):
        if asyncio.get_running_loop().time() < free_at:
            raise OverloadedError("the node's merge workers are busy")
        return await run_healthy_task(member, index)

    async def get_time():
        return asyncio.get_running_loop().time()

    free_at = run(get_time()) + 0.25
    own_indices, _, seconds = run(run_batch(create_group(), 2, run_task))
    assert own_indices == [0] and seconds == pytest.approx(0.3 + TASK_SECONDS, abs=0.01)
