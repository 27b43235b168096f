"""Makes blobs and entry copies durable. Small requests share calls to a peer, and syncs.

See journal/group-commit.md.
"""

from __future__ import annotations

import asyncio
import functools
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from refbank.batching import Batcher, Call
from refbank.errors import RefbankError, UnavailableError
from refbank.protocol.ledger import Contribution
from refbank.protocol.messages import Member
from refbank.server.archive.entry_copies import EntryCopies
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.ledger.tail import Entry
from refbank.storage.blobs import BlobStore, MissingBlobError
from refbank.storage.disk_reserve import check_upload_space
from refbank.system.files import sync_directory

STORE_BATCHES_PATH = "/internal/store-batches"
MAX_SMALL_UPLOAD_BYTES = 2**18  # A node fetches a larger one, which it can hedge and pace.
_MAX_UNANSWERED_BYTES = 2**24  # of the contents that are sent to one peer


class StoreRequest(msgspec.Struct, frozen=True, kw_only=True):
    digests: list[str]
    source_id: str
    head_version: int  # the head that the writer's transaction is conditional on; 0 for none
    entries: list[Entry] = []  # committed to the tail; see entry_copies.py
    part_type_id: str | None = None
    is_upload: bool = False  # not yet acknowledged, so a node keeps its disk reserve from it


class BatchedRequest(msgspec.Struct, frozen=True):
    """The answer to a list of these has an error message or null for each."""

    part_type: str
    request: StoreRequest
    content: bytes | None = None  # of the request's only blob, which then needs no fetch


@dataclass(frozen=True)
class DiskWrite:
    blobs: BlobStore
    copies: EntryCopies
    request: StoreRequest
    content: bytes | None
    needs_upload_space: bool

    def write_blobs(self) -> Path:
        if self.needs_upload_space:
            check_upload_space(self.blobs.directory)
        if self.content is not None:
            self.blobs.write([self.content], syncs_directory=False)
        if missing := self.blobs.find_missing(self.request.digests):
            raise MissingBlobError(missing[0])
        for entry in self.request.entries:  # The acknowledgement follows, and counts this copy.
            if isinstance(entry, Contribution):
                self.blobs.check_blob(entry.blob)
        # A blob that was already present may come from a writer that has not yet synced.
        return self.blobs.directory

    def write_copies(self) -> Path | None:
        self.copies.write_entries(self.request.entries, syncs_directory=False)
        return self.copies.directory if self.request.entries else None


def _run_writes(writes: Sequence[DiskWrite]) -> list[Exception | None]:
    """Return the error of each write. A blob is durable before a copy that names it."""
    errors: list[Exception | None] = [None] * len(writes)
    for run_step in (DiskWrite.write_blobs, DiskWrite.write_copies):
        indices_by_directory: dict[Path, list[int]] = {}
        for index, write in enumerate(writes):
            try:
                if errors[index] is None and (directory := run_step(write)):
                    indices_by_directory.setdefault(directory, []).append(index)
            except (RefbankError, OSError) as error:
                errors[index] = error
        for directory, indices in indices_by_directory.items():
            try:
                sync_directory(directory)
            except OSError as error:
                for index in indices:
                    errors[index] = error
    return errors


class StoreBatches:
    """One for a node, so that a batch spans its part types."""

    def __init__(self, coordinator: Coordinator) -> None:
        self._catalog, self._peers = coordinator.catalog, coordinator.peers
        self._writes = Batcher(self._write_batch)
        self._senders: dict[Member, Batcher[BatchedRequest, None]] = {}
        self._unanswered_bytes: Counter[Member] = Counter()

    async def _write_batch(self, calls: list[Call[DiskWrite, None]]) -> None:
        errors = await asyncio.to_thread(_run_writes, [call.argument for call in calls])
        for call, error in zip(calls, errors, strict=True):
            call.finish(error)

    async def write_to_disk(self, write: DiskWrite, *, is_small: bool) -> None:
        """Raises MissingBlobError unless this node has the request's blobs, intact."""
        if is_small:
            await self._writes.submit(write)
        elif error := (await asyncio.to_thread(_run_writes, [write]))[0]:
            raise error

    async def _send_batch(self, member: Member, calls: list[Call[BatchedRequest, None]]) -> None:
        body = msgspec.msgpack.encode([call.argument for call in calls])
        answer = await self._peers.call_peer(member, "POST", STORE_BATCHES_PATH, chunks=[body])
        messages = msgspec.json.decode(answer, type=list[str | None])
        for call, message in zip(calls, messages, strict=True):
            call.finish(None if message is None else UnavailableError(message))

    def _accepts_content(self, member: Member) -> bool:
        """A slow node fetches blobs itself, at a rate that leaves room for its heartbeats."""
        peers = self._peers
        return (
            self._unanswered_bytes[member] < _MAX_UNANSWERED_BYTES
            and peers.get_state(member) is not None
            and not (peers.is_slow(member) or peers.is_congested())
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
