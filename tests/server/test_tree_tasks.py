"""A node that answers heartbeats, but never finishes its task, does not block a merge tree."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from refbank import lateness
from refbank.banks.tasks import TaskTree
from refbank.protocol.messages import Member
from refbank.server.merging import tree_tasks


@pytest.mark.timeout(120)
async def test_an_idle_merger_repeats_the_task_of_a_slow_node(monkeypatch):
    monkeypatch.setattr(lateness, "GRACE_SECONDS", 0.01)
    members = [Member(node_id=name, url=f"http://{name}") for name in ("own", "slow")]
    has_started, was_cancelled = asyncio.Event(), asyncio.Event()

    async def call_slow_peer(*_, **__):
        has_started.set()
        try:
            await asyncio.Event().wait()
        finally:
            was_cancelled.set()

    async def run_local_task(_, request):
        await has_started.wait()
        return request.task

    peers = SimpleNamespace(member=members[0], list_preferred=list, call_peer=call_slow_peer)
    runner = tree_tasks.TreeRunner(peers, None, 1)
    runner.run_task = run_local_task
    tree = TaskTree("root", tuple(map(TaskTree, "abc")))
    outputs = await runner.run_tree(Mock(list_group=lambda: members), tree, [], 0, Mock())
    assert outputs == ["a", "b", "c", "root"]
    await was_cancelled.wait()
