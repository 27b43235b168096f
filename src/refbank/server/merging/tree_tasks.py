"""Spreads the tasks of a merge tree over the storage group.

A task runs elsewhere if its node stops answering heartbeats, and also on the idle merger once it
is late. Tasks are deterministic and their outputs content-addressed, so a duplicate is harmless.
"""

from __future__ import annotations

import asyncio
import logging
import time
from collections import Counter

import msgspec

from refbank.banks.tasks import MergeTask, TaskTree
from refbank.concurrency import cancel_tasks, gather_or_cancel
from refbank.errors import OverloadedError, RefbankError
from refbank.failpoints import trigger_failpoint
from refbank.lateness import Deadline
from refbank.protocol.messages import Member
from refbank.server.archive.archive import Archive
from refbank.server.cluster.peers import Peers
from refbank.server.merging.progress import MergeTracker
from refbank.server.workers.pool import WorkerPool

# Another node must first load the whole bank, which costs more than a tree that takes this long.
_LOCAL_SECONDS = 15.0
_POLL_SECONDS = 0.5

logger = logging.getLogger(__name__)


class TaskRequest(msgspec.Struct, frozen=True, kw_only=True):
    task: MergeTask
    child_outputs: list[str]
    bank_blobs: list[str]
    source_id: str
    head_version: int


class TreeRunner:
    def __init__(self, peers: Peers, workers: WorkerPool, thread_count: int) -> None:
        self._peers, self._workers, self._thread_count = peers, workers, thread_count

    async def run_task(self, archive: Archive, request: TaskRequest) -> str:
        """Run one task on this node; return the digest of its output."""
        if request.source_id != self._peers.member.node_id and self._workers.is_full:
            raise OverloadedError("every merge worker is busy")
        inputs = [*request.task.list_blobs(), *request.child_outputs, *request.bank_blobs]
        await archive.collector.protect_blobs(inputs, request.head_version)
        await archive.fetcher.fetch_blobs(inputs, request.source_id)
        trigger_failpoint("merge-before-task")
        output: str = await archive.fetcher.run_with_blobs(
            lambda: self._workers.run_function(
                archive.name,
                "refbank.banks.merging:run_merge_task",
                archive.store.directory,
                request.task,
                request.child_outputs,
                self._thread_count,
            ),
            request.source_id,
        )
        await archive.collector.protect_blobs([output], request.head_version)
        trigger_failpoint("merge-after-task")
        return output

    async def _run_remote_task(self, archive: Archive, member: Member, request: TaskRequest) -> str:
        path = f"/internal/part-types/{archive.name}/merge-tasks"
        output = (await self._peers.call_peer(member, "POST", path, message=request)).decode()
        await archive.collector.protect_blobs([output], request.head_version)
        await archive.fetcher.fetch_blobs([output], member.node_id)
        return output

    async def run_tree(
        self,
        archive: Archive,
        tree: TaskTree,
        bank_blobs: list[str],
        head_version: int,
        tracker: MergeTracker,
    ) -> list[str]:
        """Run all tasks; return their outputs in post-order, stored on this node."""
        own = self._peers.member
        executors = [
            own,
            *(m for m in self._peers.list_preferred(archive.list_group()) if m != own),
        ]
        record_task = tracker.start_tree(tree.count_tasks())
        own_seconds = 0.0  # of this node's last task, which shows how long a task takes
        running: Counter[Member] = Counter()
        slots = asyncio.Semaphore(1)
        for _ in executors[1:]:
            asyncio.get_running_loop().call_later(
                _LOCAL_SECONDS if bank_blobs else 0.0, slots.release
            )

        async def wait_for_remote_task(member: Member, request: TaskRequest) -> str:
            attempts = [asyncio.create_task(self._run_remote_task(archive, member, request))]
            deadline = Deadline(started_at := time.monotonic())
            try:
                while not (await asyncio.wait(attempts, timeout=_POLL_SECONDS))[0]:
                    if running[own]:
                        continue
                    deadline.start_step(own_seconds, started_at)
                    if deadline.is_late(time.monotonic()):
                        attempts.append(asyncio.create_task(dispatch_task(request)))
                        break
                    tracker.record_remote_work(_POLL_SECONDS)
                finished, _ = await asyncio.wait(attempts, return_when=asyncio.FIRST_COMPLETED)
                if not attempts[0].done() and member in executors:
                    executors.remove(member)
                return finished.pop().result()
            finally:
                await cancel_tasks(attempts)

        async def dispatch_task(request: TaskRequest) -> str:
            nonlocal own_seconds
            member, started_at = min(executors, key=running.__getitem__), time.monotonic()
            running[member] += 1
            try:
                if member != own:
                    return await wait_for_remote_task(member, request)
                output = await self.run_task(archive, request)
                own_seconds = time.monotonic() - started_at
                return output
            except RefbankError as error:
                if member == own:
                    raise
                logger.info("reassigning a merge task of node %s: %s", member.node_id, error)
                if member in executors:
                    executors.remove(member)
                return await dispatch_task(request)
            finally:
                running[member] -= 1

        async def run_subtree(subtree: TaskTree) -> list[str]:
            children = await gather_or_cancel(map(run_subtree, subtree.children))
            request = TaskRequest(
                task=subtree.task,
                child_outputs=[outputs[-1] for outputs in children],
                bank_blobs=bank_blobs,
                source_id=own.node_id,
                head_version=head_version,
            )
            async with slots:
                output = await dispatch_task(request)
            record_task()
            return [*(digest for outputs in children for digest in outputs), output]

        return await run_subtree(tree)
