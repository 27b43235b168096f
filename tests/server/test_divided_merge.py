"""Which nodes get which work of a merge, and on what terms they accept it."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from refbank.banks.subtasks import NewBase, Subtask, SubtaskResult
from refbank.banks.tasks import Leaf, MergeTask, TaskTree
from refbank.errors import OverloadedError
from refbank.protocol.messages import Member
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6
from refbank.server.merging.divided_merge import DividedMerge
from refbank.server.merging.tree_tasks import SubtaskRequest, TreeRunner
from refbank.server.workers.pool import WorkerPool

OWN, OTHER = (Member(node_id=name, url=f"http://{name}") for name in ("own", "other"))


def create_merge(feature_level, reply):
    """Return a merge whose own tasks last until a sent one has its reply, and the peer's mock."""
    peers = SimpleNamespace(
        member=OWN, list_preferred=list, call_peer=AsyncMock(return_value=reply)
    )
    catalog = SimpleNamespace(feature_level=feature_level)
    archive = AsyncMock(list_group=lambda: [OWN, OTHER])
    archive.coordinator = SimpleNamespace(peers=peers, catalog=catalog)

    async def run_task(*_):
        await asyncio.sleep(0)
        return "own"

    merge = DividedMerge(
        SimpleNamespace(run_task=run_task), archive, None, 0, Mock(is_urgent=False)
    )
    return merge, peers.call_peer


def create_tree(row_count):
    task = MergeTask(
        part_type="door",
        dimension=8,
        capacity=10,
        base_digest=None,
        leaves=(Leaf("0" * 64, 0, row_count, 0),),
        max_reduced_count=100,
    )
    return TaskTree(task, (TaskTree(task), TaskTree(task)))


@pytest.mark.parametrize(
    ("is_upgraded", "row_count", "is_sent"),
    [(True, 101, True), (False, 100, True), (False, 101, False)],
)
async def test_a_mixed_cluster_divides_only_what_the_last_release_computes_alike(
    is_upgraded, row_count, is_sent
):
    merge, _ = create_merge(FEATURE_LEVEL_0_6 - (not is_upgraded), b"other")
    outputs = await merge.run_tree(create_tree(row_count))
    assert outputs == ["own", "other" if is_sent else "own", "own"]
    assert merge.create_worker_group().node_count == (2 if is_upgraded else 1)


@pytest.mark.parametrize(
    ("reply", "is_used"),
    [
        (msgspec.msgpack.encode(SubtaskResult.create(b"second", b"result")), True),
        (msgspec.msgpack.encode(SubtaskResult.create(b"first", b"result")), False),
        (b"truncated", False),
    ],
)
async def test_the_merger_repeats_a_subtask_whose_result_is_damaged(reply, is_used):
    merge, call_peer = create_merge(FEATURE_LEVEL_0_6, reply)
    assert await merge.answer_worker([Subtask([], b"first"), Subtask([], b"second")]) == 0
    await asyncio.sleep(0)
    call_peer.assert_awaited_once()
    assert await merge.answer_worker(None) == ({1: b"result"} if is_used else 1)


async def test_the_other_nodes_fetch_a_new_base_from_its_builder():
    result = SubtaskResult.create(b"second", b"result", ["0" * 64])
    merge, call_peer = create_merge(FEATURE_LEVEL_0_6, msgspec.msgpack.encode(result))
    third = Member(node_id="third", url="http://third")
    merge._archive.list_group = lambda: [OWN, OTHER, third]
    await merge.answer_worker([Subtask([], b"first"), Subtask([], b"second")])
    while call_peer.await_count < 2:
        await asyncio.sleep(0)
    receiver, _, path = call_peer.await_args.args
    request = call_peer.await_args.kwargs["message"]
    assert (receiver, path.rpartition("/")[2]) == (third, "blobs")
    assert (request.digests, request.source_id) == (result.blobs, "other")


async def test_the_group_copies_the_mergers_base_before_the_draft_ends():
    merge, call_peer = create_merge(FEATURE_LEVEL_0_6, b"")
    merge.list_leaves = lambda: [Leaf("1" * 64, 0, 5, 0)]
    await merge.answer_worker(NewBase("0" * 64))
    await asyncio.sleep(0)
    request = call_peer.await_args.kwargs["message"]
    assert (request.segments, request.source_id, request.is_prefetch) == (["0" * 64], "own", True)
    assert request.leaves == merge.list_leaves()


@pytest.mark.parametrize("is_urgent", [False, True])
async def test_work_for_another_node_is_optional_unless_it_is_urgent(is_urgent):
    workers, archive = WorkerPool(), AsyncMock()
    workers.run_function = AsyncMock(return_value=SubtaskResult.create(b"", b""))

    async def run_with_blobs(call, _):
        return await call()

    archive.name, archive.fetcher.run_with_blobs = "door", run_with_blobs
    runner = TreeRunner(SimpleNamespace(member=OWN), workers, 1)
    request = SubtaskRequest(
        subtask=Subtask([], b""), source_id="other", head_version=0, is_urgent=is_urgent
    )
    await runner.run_subtask(archive, request)
    expected = {"is_optional": not is_urgent, "is_urgent": is_urgent}
    assert workers.run_function.await_args.kwargs == expected
    workers.supervisors["door"] = Mock()  # This node now merges the part type too.
    with pytest.raises(OverloadedError):
        await runner.run_subtask(archive, request)


async def test_a_call_asks_its_node_before_it_returns():
    workers, answer_request = WorkerPool(), AsyncMock(return_value="answer")
    function_name = "refbank.server.workers.channel:ask_node"
    result = await workers.run_function(
        "door", function_name, "question", answer_request=answer_request
    )
    await workers.stop_idle_workers(0)
    assert result == "answer"
    answer_request.assert_awaited_once_with("question")
