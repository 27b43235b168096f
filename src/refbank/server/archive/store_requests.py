"""Makes blobs and entry copies durable. Small requests share calls to a peer, and syncs.

See journal/group-commit.md.
"""

from __future__ import annotations

import asyncio
import contextlib
import functools
from collections import Counter

import msgspec

from refbank.banks.tasks import Leaf
from refbank.batching import Batcher, Call, ThreadBatcher
from refbank.errors import RefbankError, UnavailableError
from refbank.protocol.messages import Member
from refbank.server.archive.disk_writes import DiskWrite, run_writes
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.ledger.tail import Entry
from refbank.server.workers.cpu_usage import CpuSample
from refbank.server.workers.pool import WorkerPool
from refbank.storage.blobs import BlobStore

STORE_BATCHES_PATH = "/internal/store-batches"
MAX_SMALL_UPLOAD_BYTES = 2**18  # A node fetches a larger one, which it can hedge and pace.
_MAX_UNANSWERED_BYTES = 2**24  # of the contents that are sent to one peer
# A thread exchanges the GIL at each system call, so a worker process runs the batches of this size.
_MIN_WORKER_WRITE_COUNT = 4
_WORKER_NAMES = ("writes 1", "writes 2")

_Write = tuple[BlobStore, DiskWrite]


class StoreRequest(msgspec.Struct, frozen=True, kw_only=True):
    digests: list[str]
    source_id: str
    head_version: int  # the head that the writer's transaction is conditional on; 0 for none
    entries: list[Entry] = []  # committed to the tail; see entry_copies.py
    part_type_id: str | None = None
    # A client's new blob, which a node stores only if its `DiskAccount` has room for it, and for
    # merging its rows. Release 0.6.0 sends no counts.
    is_upload: bool = False
    byte_count: int = 0
    row_count: int = 0
    # A draft's large new segments among `digests`, and the unpublished contributions from which a
    # node can assemble them. Release 0.6.0 ignores both, and downloads the segments.
    segments: list[str] = []
    leaves: list[Leaf] = []
    is_prefetch: bool = False  # No majority counts this copy.
    tail_revision: int | None = None  # for a draft, which cannot commit once that has risen


class BatchedRequest(msgspec.Struct, frozen=True):
    """The answer to a list of these has an error message or null for each."""

    part_type: str
    request: StoreRequest
    content: bytes | None = None  # of the request's only blob, which then needs no fetch


class _UrgentCalls:
    """A `CallSupervisor` for calls that acknowledgements wait for."""

    is_urgent = True

    def record_sample(self, sample: CpuSample) -> None:
        pass


class StoreBatches:
    """One for a node, so that a batch spans its part types."""

    def __init__(self, coordinator: Coordinator) -> None:
        self._catalog, self._peers = coordinator.catalog, coordinator.peers
        self._writes = Batcher(self._write_batch)
        self._senders: dict[Member, Batcher[BatchedRequest, None]] = {}
        self._unanswered_bytes: Counter[Member] = Counter()
        self.lookups, self.workers = ThreadBatcher(), WorkerPool()
        self.workers.supervisors |= dict.fromkeys(_WORKER_NAMES, _UrgentCalls())
        self._free_worker_names = list(_WORKER_NAMES)

    async def _write_in_worker(self, writes: list[_Write]) -> list[Exception | None]:
        name = self._free_worker_names.pop()
        try:
            errors: list[Exception | None] = await self.workers.run_function(
                name,
                "refbank.server.archive.disk_writes:run_writes_in_worker",
                [(str(blobs.directory), write) for blobs, write in writes],
            )
            return errors
        finally:
            self._free_worker_names.append(name)

    async def _write_batch(self, calls: list[Call[_Write, None]]) -> None:
        writes, errors = [call.argument for call in calls], None
        if len(writes) >= _MIN_WORKER_WRITE_COUNT and self._free_worker_names:
            with contextlib.suppress(RefbankError, OSError):  # The worker itself has failed.
                errors = await self._write_in_worker(writes)
        errors = errors or await asyncio.to_thread(run_writes, writes)
        for call, error in zip(calls, errors, strict=True):
            call.finish(error)

    async def write_to_disk(self, blobs: BlobStore, write: DiskWrite, *, is_small: bool) -> None:
        if is_small:
            await self._writes.submit((blobs, write))
        elif error := (await asyncio.to_thread(run_writes, [(blobs, write)]))[0]:
            raise error

    async def _send_batch(self, member: Member, calls: list[Call[BatchedRequest, None]]) -> None:
        body = msgspec.msgpack.encode([call.argument for call in calls])
        answer = await self._peers.call_peer(
            member, "POST", STORE_BATCHES_PATH, chunks=[body], is_paced=True
        )
        messages = msgspec.json.decode(answer, type=list[str | None])
        for call, message in zip(calls, messages, strict=True):
            call.finish(None if message is None else UnavailableError(message))

    def _accepts_content(self, member: Member) -> bool:
        """A slow node fetches blobs itself, at a rate that leaves room for its heartbeats."""
        peers = self._peers
        return (
            self._unanswered_bytes[member] < _MAX_UNANSWERED_BYTES
            and peers.get_state(member) is not None
            and not peers.is_slow(member)
        )

    async def send_request(self, member: Member, item: BatchedRequest, *, is_small: bool) -> None:
        if not is_small or self._catalog.feature_level < FEATURE_LEVEL_0_6:
            path = f"/internal/part-types/{item.part_type}/blobs"
            await self._peers.call_peer(member, "POST", path, message=item.request)
            return
        if item.content is not None and not self._accepts_content(member):
            item = BatchedRequest(item.part_type, item.request)
        if member not in self._senders:
            self._senders[member] = Batcher(functools.partial(self._send_batch, member))
        self._unanswered_bytes[member] += (byte_count := len(item.content or b""))
        try:
            await self._senders[member].submit(item)
        finally:
            self._unanswered_bytes[member] -= byte_count
