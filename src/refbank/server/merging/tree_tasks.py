"""Runs a merge's tree tasks and subtasks on this node, for itself or for another merger.

Both are deterministic, and their blobs are content-addressed, so a duplicate is harmless.
"""

from __future__ import annotations

import functools
from typing import Any

import msgspec

from refbank.banks.subtasks import Subtask, SubtaskResult
from refbank.banks.tasks import MergeTask
from refbank.errors import OverloadedError
from refbank.failpoints import trigger_failpoint
from refbank.server.archive.archive import Archive
from refbank.server.cluster.peers import Peers
from refbank.server.workers.pool import WorkerPool


class TaskRequest(msgspec.Struct, frozen=True, kw_only=True):
    task: MergeTask
    child_outputs: list[str]
    bank_blobs: list[str]
    source_id: str
    head_version: int
    is_urgent: bool = False  # see `MergeTracker`


class SubtaskRequest(msgspec.Struct, frozen=True, kw_only=True):
    subtask: Subtask
    source_id: str
    head_version: int
    is_urgent: bool = False  # see `MergeTracker`


class TreeRunner:
    def __init__(self, peers: Peers, workers: WorkerPool, thread_count: int) -> None:
        self._peers, self._workers, self._thread_count = peers, workers, thread_count

    async def _run_function(
        self,
        archive: Archive,
        request: TaskRequest | SubtaskRequest,
        inputs: list[str],
        function_name: str,
        *arguments: Any,
    ) -> Any:
        is_own, is_urgent = request.source_id == self._peers.member.node_id, request.is_urgent
        if not (is_own or self._workers.has_spare_worker(archive.name, is_urgent)):
            raise OverloadedError("the node's merge workers are busy")
        await archive.collector.protect_blobs(inputs, request.head_version)
        await archive.assembler.wait_for_segments(inputs)
        await archive.fetcher.fetch_blobs(inputs, request.source_id)
        call = functools.partial(
            self._workers.run_function,
            archive.name,
            function_name,
            archive.store.directory,
            *arguments,
            self._thread_count,
            is_optional=not (is_own or is_urgent),
            is_urgent=is_urgent,
        )
        trigger_failpoint("merge-before-task")
        return await archive.fetcher.run_with_blobs(call, request.source_id)

    async def run_task(self, archive: Archive, request: TaskRequest) -> str:
        """Run one task on this node; return the digest of its output."""
        task, child_outputs = request.task, request.child_outputs
        inputs = [*task.list_blobs(), *child_outputs, *request.bank_blobs]
        output: str = await self._run_function(
            archive, request, inputs, "refbank.banks.merging:run_merge_task", task, child_outputs
        )
        await archive.collector.protect_blobs([output], request.head_version)
        trigger_failpoint("merge-after-task")
        return output

    async def run_subtask(self, archive: Archive, request: SubtaskRequest) -> SubtaskResult:
        inputs, body = request.subtask.blobs, request.subtask.body
        trigger_failpoint("subtask-before-start")
        result: SubtaskResult = await self._run_function(
            archive, request, inputs, "refbank.banks.subtask_worker:run_subtask", body
        )
        await archive.collector.protect_blobs(result.blobs, request.head_version)
        return result
