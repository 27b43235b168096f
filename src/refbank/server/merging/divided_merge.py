"""Gives the tree tasks and the subtasks of one draft to the nodes of the storage group."""

from __future__ import annotations

import contextlib
import functools
import logging
from collections.abc import Callable
from typing import Any

import msgspec

from refbank.banks.disk_space import estimate_base_bytes
from refbank.banks.subtasks import DraftProgress, NewBase, Subtask, SubtaskResult
from refbank.banks.tasks import Leaf, TaskTree
from refbank.errors import RefbankError, UnavailableError
from refbank.formats import DECODE_ERRORS
from refbank.protocol.manifests import Manifest
from refbank.protocol.messages import Member
from refbank.server.archive.archive import Archive, StoreRequest
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6
from refbank.server.concurrency import start_background_task
from refbank.server.merging.progress import MergeTracker
from refbank.server.merging.task_group import Batch, TaskGroup
from refbank.server.merging.tree_tasks import SubtaskRequest, TaskRequest, TreeRunner
from refbank.server.workers.group import GroupAnswer, GroupRequest, WorkerGroup

# Another node must first start a worker and load the whole bank. That pays only for this many
# times as much work.
_WORKER_START_SECONDS, _LOADED_BYTES_PER_SECOND, _MIN_WORK_PER_START = 1.0, 1e9, 3

logger = logging.getLogger(__name__)


class DividedMerge:
    """The tasks of one draft on `base`. Call `close` at its end."""

    def __init__(
        self,
        runner: TreeRunner,
        archive: Archive,
        base: Manifest | None,
        head_version: int,
        tracker: MergeTracker,
    ) -> None:
        self._runner, self._archive, self._tracker = runner, archive, tracker
        self._peers, self._head_version = archive.coordinator.peers, head_version
        self._bank_blobs, min_divided_seconds = list[str](), 0.0
        if base is not None:
            self._bank_blobs = [base.digest, *(d for s in base.shards for d in s.list_blobs())]
            load_seconds = (
                estimate_base_bytes(base.row_count, base.dimension) / _LOADED_BYTES_PER_SECOND
            )
            min_divided_seconds = _MIN_WORK_PER_START * (_WORKER_START_SECONDS + load_seconds)
        self._group = TaskGroup(self._list_helpers, min_divided_seconds, tracker.record_remote_work)
        self._subtasks: Batch[bytes] = self._group.start_batch(0, None)
        self.list_leaves: Callable[[], list[Leaf]] = list  # the draft's unpublished contributions

    def close(self) -> None:
        self._group.close()
        if counts := self._group.task_counts:
            fields = {"part_type": self._archive.name, "task_counts": dict(counts)}
            logger.info("used the results of other nodes", extra={"fields": fields})

    def _list_helpers(self) -> list[Member]:
        members = self._peers.list_preferred(self._archive.list_group())
        return [member for member in members if member != self._peers.member]

    @property
    def _is_upgraded(self) -> bool:
        return self._archive.coordinator.catalog.feature_level >= FEATURE_LEVEL_0_6

    async def _call_helper(self, member: Member, resource: str, **options: Any) -> bytes:
        path = f"/internal/part-types/{self._archive.name}/{resource}"
        return await self._peers.call_peer(member, "POST", path, **options)

    async def _fetch_outputs(self, member: Member, digests: list[str]) -> None:
        if digests:
            await self._archive.collector.protect_blobs(digests, self._head_version)
            await self._archive.fetcher.fetch_blobs(digests, member.node_id)

    # The tree

    def _may_send_task(self, tree: TaskTree) -> bool:
        if not self._is_upgraded:  # Release 0.5.0 reduces merges of any size.
            return tree.task.count_rows() <= tree.task.max_reduced_count
        return not tree.children or tree.task.may_reduce  # A union costs less than its messages.

    async def run_tree(self, tree: TaskTree) -> list[str]:
        """Run all tasks; return their outputs in post-order, stored on this node."""
        subtrees, outputs = tree.list_subtrees(), dict[TaskTree, str]()
        for height in range(tree.height + 1):
            level = [subtree for subtree in subtrees if subtree.height == height]
            await self._run_level(level, outputs, len(subtrees))
        return [outputs[subtree] for subtree in subtrees]

    async def _run_level(
        self, level: list[TaskTree], outputs: dict[TaskTree, str], task_count: int
    ) -> None:
        def create_request(index: int) -> TaskRequest:
            return TaskRequest(
                task=level[index].task,
                child_outputs=[outputs[child] for child in level[index].children],
                bank_blobs=self._bank_blobs,
                source_id=self._peers.member.node_id,
                head_version=self._head_version,
                is_urgent=self._tracker.is_urgent,
            )

        async def run_remotely(member: Member, index: int) -> str:
            body = await self._call_helper(member, "merge-tasks", message=create_request(index))
            await self._fetch_outputs(member, [body.decode()])
            return body.decode()

        may_send = all(map(self._may_send_task, level))
        batch = self._group.start_batch(len(level), run_remotely if may_send else None)
        while (index := await self._group.take_task()) is not None:
            self._tracker.record_tree(len(outputs) + len(batch.results), task_count)
            outputs[level[index]] = await self._runner.run_task(
                self._archive, create_request(index)
            )
        outputs.update((level[index], output) for index, output in batch.results.items())

    # The draft

    def create_worker_group(self) -> WorkerGroup:
        return WorkerGroup(1 + len(self._list_helpers()) if self._is_upgraded else 1)

    async def _run_subtask(self, subtasks: list[Subtask], member: Member, index: int) -> bytes:
        blobs = [*subtasks[index].blobs, *self._bank_blobs]
        request = SubtaskRequest(
            subtask=Subtask(blobs, subtasks[index].body),
            source_id=self._peers.member.node_id,
            head_version=self._head_version,
            is_urgent=self._tracker.is_urgent,
        )
        chunks = [msgspec.msgpack.encode(request)]
        body = await self._call_helper(member, "merge-subtasks", chunks=chunks, is_paced=True)
        try:
            result = msgspec.msgpack.decode(body, type=SubtaskResult)
        except DECODE_ERRORS as error:
            raise UnavailableError(f"the subtask's result is malformed: {error}") from error
        if not result.answers(request.subtask):
            raise UnavailableError("the subtask's result does not match its checksum")
        if result.blobs:
            self._start_copies(result.blobs, member)
            await self._archive.collector.protect_blobs(result.blobs, self._head_version)
            await self._archive.assemble_segments(result.blobs, self.list_leaves(), member.node_id)
            await self._fetch_outputs(member, result.blobs)
        return result.body

    def _start_copies(self, digests: list[str], source: Member) -> None:
        """Have the group copy new bases from their builder, while the draft's other steps run."""
        request = StoreRequest(
            digests=digests,
            source_id=source.node_id,
            head_version=self._head_version,
            part_type_id=self._archive.part_type_id,
            segments=digests,
            leaves=self.list_leaves(),
            is_prefetch=True,
        )

        async def copy_bases(receiver: Member) -> None:
            with contextlib.suppress(RefbankError):  # The draft's replication repeats it.
                await self._call_helper(receiver, "blobs", message=request)

        for receiver in self._list_helpers():
            if receiver != source:
                start_background_task(copy_bases(receiver), "copying new bases")

    async def answer_worker(self, request: GroupRequest) -> GroupAnswer:
        """Serve the `WorkerGroup` of the worker that builds the draft."""
        if isinstance(request, NewBase):
            self._start_copies([request.digest], self._peers.member)
            return None
        if isinstance(request, DraftProgress):
            self._tracker.record_draft(request, self._archive.part_type.capacity)
            return None
        if request is not None:
            run_remotely = functools.partial(self._run_subtask, request)
            self._subtasks = self._group.start_batch(len(request), run_remotely)
        index = await self._group.take_task()
        return self._subtasks.results if index is None else index
