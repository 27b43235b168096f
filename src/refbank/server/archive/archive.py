"""One node's copy of one part type's data: replication, catch-up, repair and collection."""

from __future__ import annotations

import asyncio
import contextlib
import errno
import functools
import logging
import math
import time
from collections.abc import Callable, Sequence

import msgspec
from blake3 import blake3

from refbank.banks.store import PartTypeStore, list_recent_deltas
from refbank.banks.tasks import Leaf
from refbank.errors import NotFoundError, RefbankError, UnavailableError
from refbank.protocol.channels import ChannelState
from refbank.protocol.ledger import Contribution
from refbank.protocol.limits import PAGE_SIZE
from refbank.protocol.manifests import Manifest
from refbank.protocol.messages import Member, PartType
from refbank.protocol.records import LedgerRecord, list_live_blobs
from refbank.protocol.retention import RETAINED_VERSION_COUNT
from refbank.quorum import compute_majority, is_majority
from refbank.replication.downloads import RemoteBlob, compute_max_blob_bytes
from refbank.server.archive.assembly import SegmentAssembler
from refbank.server.archive.chain_walk import ChainWalk
from refbank.server.archive.collection import MAX_TRACKED_BLOB_COUNT, GarbageCollector
from refbank.server.archive.disk_account import DiskAccount
from refbank.server.archive.disk_writes import DiskWrite
from refbank.server.archive.downloader import Downloader
from refbank.server.archive.entry_copies import (
    MISSING_BLOBS_PATH,
    EntryCopies,
    exclude_pending,
    exclude_published,
)
from refbank.server.archive.prepared_compaction import PreparedCompaction
from refbank.server.archive.store_requests import (
    MAX_SMALL_UPLOAD_BYTES,
    BatchedRequest,
    StoreBatches,
)
from refbank.server.archive.store_requests import StoreRequest as StoreRequest
from refbank.server.archive.transfers import BlobFetcher
from refbank.server.archive.unpacked_blobs import UnpackedBlobs
from refbank.server.cluster import keys
from refbank.server.cluster.broadcast import call_until_enough
from refbank.server.cluster.catalog import Head, decode_channel_state, decode_head
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.part_types import skip_lost_versions
from refbank.server.concurrency import Signal
from refbank.server.ledger.held_uploads import list_held_blobs
from refbank.server.ledger.tail import (
    Entry,
    Tail,
    get_contribution_id,
    get_tail_revision,
    list_tail_revision_keys,
    select_records,
)
from refbank.storage.blobs import MissingBlobError
from refbank.storage.packs import Digests, decode_digests
from refbank.system.files import sync_file

_FULL_REPAIR_INTERVAL_SECONDS = 60.0
_FULL_REPAIRS_PER_SECOND = 1.5  # of all nodes together; each costs the voters two transactions
_MAX_UNPACKED_LAG = 32  # versions; a node that lacks more first looks for packs to copy
_BATCH_VERSION_COUNT = 64
_BATCH_BLOB_COUNT = 4096
_MAX_SENT_BLOB_BYTES = 5 * MAX_SMALL_UPLOAD_BYTES // 4  # with its checksums and origins


logger = logging.getLogger(__name__)


class Archive:
    def __init__(
        self,
        name: str,
        store: PartTypeStore,
        coordinator: Coordinator,
        downloader: Downloader,
        part_type_id: str | None = None,
        batches: StoreBatches | None = None,
        space: DiskAccount | None = None,
    ) -> None:
        """Every transaction on this part type's keys must go through `coordinator`."""
        self.name, self.store, self.coordinator = name, store, coordinator
        self.part_type_id = part_type_id or name
        self._catalog, self._peers = coordinator.catalog, coordinator.peers
        self.fetcher = BlobFetcher(name, store.blobs, coordinator, downloader)
        self.assembler, self._downloader = SegmentAssembler(store), downloader
        self.batches = batches or StoreBatches(coordinator)
        self.space = space or DiskAccount(store.directory.parent, coordinator)
        self.copies = EntryCopies(store.directory)
        self.orphans: list[Entry] = []  # as of the last `reconcile_copies`
        self.lost_records: list[LedgerRecord] = []  # likewise; they return without an operator
        self.unrepaired_digest: str | None = None  # a blob that the last repair could not fetch
        self.unpacked = UnpackedBlobs(store)
        self.collector = GarbageCollector(store.blobs)
        self.compaction = PreparedCompaction(self.fetcher)
        self.is_layout_being_written = False  # Collection then waits; see server/channels.
        self.version = (store.history.get_head() or (0, ""))[0]  # the newest in the history index
        self.version_changed = Signal()
        self.notify_append: Callable[[], object] = lambda: None  # of an entry to the tail
        self.notify_orphans: Callable[[], object] = lambda: None  # or of lost records
        self._catch_up_lock = asyncio.Lock()
        self._catch_up_failure: tuple[Head | None, str] = None, ""  # the last one, with its message
        self._deletion_lock = asyncio.Lock()
        self._discard_count = 0
        self._has_fenced_drafts = False  # No draft that an earlier process has stored can commit.
        self._repaired_version = 0
        self._repaired_record_blobs: set[str] = set()
        self._full_repair_due_at = 0.0
        self._repaired_loss_count = 0

    @property
    def part_type(self) -> PartType:
        part_type = self._catalog.part_types.get(self.name)
        if part_type is None or part_type.part_type_id != self.part_type_id:
            raise NotFoundError(f"part_type_id={self.part_type_id!r} no longer exists")
        return part_type

    def list_group(self) -> list[Member]:
        return self._catalog.list_group(self.part_type.group)

    @property
    def is_in_group(self) -> bool:
        return self._peers.member.group == self.part_type.group

    def list_holders(self) -> list[Member]:
        """Return the group, and during a move the other group too."""
        return self._catalog.list_holders(self.part_type.name)

    async def delete_unless_kept(self, delete_files: Callable[[], None]) -> None:
        """Call `delete_files` in a thread, unless this node's group must keep the part type."""

        async def delete_with_lock() -> None:
            async with self._deletion_lock:
                if self._peers.member.group not in self._catalog.list_holding_groups(self.name):
                    try:
                        await asyncio.to_thread(delete_files)
                    finally:  # The part type may return to this group.
                        self._full_repair_due_at, self.unrepaired_digest = 0.0, None

        await asyncio.shield(delete_with_lock())  # The lock must outlast the thread.

    async def wait_for_deletion(self) -> None:
        """A deletion that started before the part type returned would undo a write."""
        async with self._deletion_lock:
            pass

    async def read_manifest(self, digest: str) -> Manifest:
        return await self.fetcher.read_locally(self.store.read_manifest, digest)

    # Replication

    async def _claim_space(
        self, request: StoreRequest, content: bytes | None
    ) -> contextlib.AbstractContextManager[None]:
        if not request.is_upload:
            return contextlib.nullcontext()
        byte_count = 0 if content is None else len(content)
        if content is None and request.source_id != self._peers.member.node_id:
            is_missing = await self.fetcher.find_missing_blobs(request.digests)
            byte_count = request.byte_count if is_missing else 0
        is_counted = self.space.has_upload(self.name, request.digests[0])
        return self.space.claim_space(
            self.part_type, byte_count, 0 if is_counted else request.row_count
        )

    async def assemble_segments(
        self, digests: Sequence[str], leaves: Sequence[Leaf], source_id: str
    ) -> None:
        """Try to make a draft's `digests` from local rows, and from ranges of the source's copy."""
        source = self._catalog.members.get(source_id)
        if not (source and leaves and (missing := await self.fetcher.find_missing_blobs(digests))):
            return
        excluded = source, self._peers.member
        other_urls = [m.url for m in self.list_group() if m not in excluded]

        def open_remote(digest: str) -> RemoteBlob:
            return RemoteBlob(
                self._downloader.transport,
                source.url,
                f"/internal/part-types/{self.name}/blobs/{digest}",
                compute_max_blob_bytes(self.part_type, self.store.blobs, ""),
                other_urls=other_urls,
                rates=self._downloader.rates,
            )

        with contextlib.suppress(MissingBlobError):
            await self.fetcher.fetch_blobs([leaf.blob for leaf in leaves], source_id)
            await self.assembler.assemble_segments(self.part_type, missing, leaves, open_remote)

    async def store_blobs(
        self, request: StoreRequest, content: bytes | None = None, *, is_small: bool = False
    ) -> None:
        """Return once the blobs are durable here and this node's copy counts toward a majority.

        `content` is that of the only blob. With `is_small`, the write shares its syncs with others.
        """
        if (request.part_type_id or self.name) != self.part_type_id:
            raise UnavailableError(f"this node stores part_type_id={self.part_type_id!r}")
        if not self.is_in_group:
            raise UnavailableError(f"this node is not in group={self.part_type.group!r}")
        await self.wait_for_deletion()
        if request.entries:
            self.notify_append()
        await self.collector.protect_blobs(request.digests, request.head_version)
        if not request.is_prefetch:
            is_own = request.source_id == self._peers.member.node_id
            await self.collector.record_confirmation(
                request.digests, request.tail_revision, is_own=is_own
            )
        try:
            await self._write_request(request, content, is_small)
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
            if request.is_prefetch:  # A failed write would keep this node from merging.
                raise UnavailableError(f"no space for a prefetched base: {error}") from error
            if request.tail_revision is None:
                raise
            await self.collect_garbage(deletes_drafts=True)
            await self._write_request(request, content, is_small)
        if not self.is_in_group or not self._peers.list_admitted([self._peers.member]):
            raise UnavailableError("the node is still catching up")

    async def _write_request(
        self, request: StoreRequest, content: bytes | None, is_small: bool
    ) -> None:
        await self.assemble_segments(request.segments, request.leaves, request.source_id)
        write = DiskWrite(request.digests, request.entries, content)
        write_to_disk = functools.partial(self.batches.write_to_disk, self.store.blobs, write)
        with await self._claim_space(request, content):
            if request.row_count:
                self.space.record_upload(
                    self.part_type, request.digests[0], request.row_count, request.head_version
                )
            try:
                await write_to_disk(is_small=is_small)
            except MissingBlobError:
                await self.fetcher.fetch_blobs(request.digests, request.source_id)
                await self.fetcher.run_with_blobs(
                    lambda: write_to_disk(is_small=False), request.source_id
                )
        if request.segments:
            sizes = map(self.store.blobs.measure_loose_blob, request.segments)
            byte_count = await asyncio.to_thread(sum, filter(None, sizes))
            self.space.record_draft(self.name, request.head_version, byte_count)

    async def write_new_blob(
        self, chunks: Sequence[bytes | memoryview], row_count: int = 0, *, is_repeated: bool = False
    ) -> tuple[str, bytes | None]:
        """Store a client's blob here, if it fits, and if the merge of its `row_count` rows does.

        Return its digest, and its content if it is small enough to share requests and syncs.
        With `is_repeated`, the ledger already names the blob, so it takes no further space.
        """
        blobs, byte_count = self.store.blobs, sum(memoryview(chunk).nbytes for chunk in chunks)
        claim = self.space.claim_space(self.part_type, byte_count, row_count)
        with contextlib.nullcontext() if is_repeated else claim:
            if byte_count > _MAX_SENT_BLOB_BYTES:
                return await asyncio.to_thread(blobs.write, chunks), None
            write = DiskWrite([], content=(content := b"".join(chunks)))
            await self.batches.write_to_disk(blobs, write, is_small=True)
            return blake3(content).hexdigest(), content

    async def replicate_new_blob(
        self,
        digest: str,
        head_version: int,
        content: bytes | None = None,
        row_count: int = 0,
        *,
        is_repeated: bool = False,
    ) -> list[str]:
        """Like `replicate_blobs`, for the result of `write_new_blob`. A node counts only if it has
        the space."""
        measure_blob = self.store.blobs.measure_blob
        request = StoreRequest(
            digests=[digest],
            source_id=self._peers.member.node_id,
            head_version=head_version,
            is_upload=not is_repeated,
            byte_count=len(content or b"") or await self.fetcher.read_locally(measure_blob, digest),
            row_count=row_count,
        )
        return await self._store_on_majority(
            request, content, wait_for_all=False, is_small=content is not None
        )

    async def replicate_blobs(
        self,
        digests: Sequence[str],
        head_version: int,
        *,
        wait_for_all: bool,
        segments: Sequence[str] = (),
        leaves: Sequence[Leaf] = (),
        tail_revision: int | None = None,
    ) -> list[str]:
        """Send local blobs to the whole storage group; return once a majority has them.

        The last three arguments are as in StoreRequest.

        Return that majority's DISK_RESETS keys. An acknowledgement or a commit must require the
        revisions that these keys had before this call, because a node that loses its disk
        meanwhile refetches only what is already in the ledger.
        """
        request = StoreRequest(
            digests=list(digests),
            source_id=self._peers.member.node_id,
            head_version=head_version,
            segments=list(segments),
            leaves=list(leaves),
            tail_revision=tail_revision,
        )
        return await self._store_on_majority(
            request, None, wait_for_all=wait_for_all, is_small=False
        )

    async def replicate_entries(self, entries: Sequence[Entry]) -> None:
        """Return once a majority has copies of `entries`, which must be committed to the tail."""
        digests = [entry.blob for entry in entries if isinstance(entry, Contribution)]
        if blobs := [record.blob for record in select_records(entries) if record.blob]:
            # A replaced record's blob may have been deleted.
            digests += set(blobs) - set(await self.fetcher.find_missing_blobs(blobs))
        request = StoreRequest(
            digests=digests,
            source_id=self._peers.member.node_id,
            head_version=self.version,
            entries=list(entries),
        )
        row_count = sum(e.receipt.row_count for e in entries if isinstance(e, Contribution))
        is_small = 0 < 4 * self.part_type.dimension * row_count <= MAX_SMALL_UPLOAD_BYTES
        await self._store_on_majority(request, None, wait_for_all=False, is_small=is_small)

    async def _store_on_majority(
        self, request: StoreRequest, content: bytes | None, *, wait_for_all: bool, is_small: bool
    ) -> list[str]:
        own_id, group = self._peers.member.node_id, self.list_group()
        majority_count, reset_keys = compute_majority(len(group)), []
        request = msgspec.structs.replace(request, part_type_id=self.part_type_id)

        async def store_on_member(member: Member) -> None:
            if member.node_id == own_id:
                await self.store_blobs(request, is_small=is_small)
            else:
                item = BatchedRequest(self.name, request, content)
                await self.batches.send_request(member, item, is_small=is_small)
            reset_keys.append(keys.DISK_RESETS + member.node_id)

        await call_until_enough(
            self._peers,
            "replication",
            group,
            store_on_member,
            lambda succeeded: len(succeeded) >= majority_count,
            group if wait_for_all else (),
        )
        return reset_keys[:majority_count]

    # The chain of committed versions

    async def _discard_versions(self, kept_version: int) -> None:
        """Empty the history index, whose versions above `kept_version` the cluster has lost.

        Their entries stay as copies. The caller holds `_catch_up_lock`.
        """
        logger.warning("version=%d of part_type=%s was lost", self.version, self.name)
        if self._peers.member.group is not None:
            await asyncio.to_thread(self.copies.write_versions, self.store, kept_version)
        self.store.history.discard_versions()
        self.version = self._repaired_version = 0
        self._discard_count += 1
        self._full_repair_due_at = 0.0

    async def _extend_history(self, head_digest: str) -> None:
        """Make the history index the chain that ends at `head_digest`."""
        walk, fetcher = ChainWalk(self.store, head_digest, self.version), self.fetcher
        await fetcher.read_locally(walk.read_manifests, _MAX_UNPACKED_LAG)
        if walk.next_digest is not None:
            await fetcher.copy_packs()
            await fetcher.read_locally(walk.read_manifests, math.inf)
        await fetcher.fetch_blobs(walk.ledger_digests)
        if walk.shared_version < self.version:
            await self._discard_versions(walk.shared_version)
        while walk.manifest_digests:
            self.version = await fetcher.read_locally(walk.append_versions, _BATCH_VERSION_COUNT)
            self.version_changed.notify()

    def _ends_in_gap(self, head: Head | None) -> bool:
        """Return whether the index ends at a number that a disaster recovery has skipped."""
        if head is not None:
            return head.version < self.version < head.next_version
        return self.name not in self._catalog.heads and 0 < self.version < self._catalog.position[0]

    async def catch_up(self, head: Head | None) -> None:
        """Extend the history index to `head`, or beyond."""

        def is_due() -> bool:
            return self._ends_in_gap(head) or (head is not None and head.version > self.version)

        if not is_due():
            return
        earlier_failure = self._catch_up_failure
        async with self._catch_up_lock:
            if not is_due():
                return
            # Each waiting caller would otherwise repeat an attempt that takes seconds to fail.
            if (failure := self._catch_up_failure) is not earlier_failure and failure[0] == head:
                raise UnavailableError(failure[1])
            try:
                await (self._extend_history(head.digest) if head else self._discard_versions(0))
            except UnavailableError as error:
                self._catch_up_failure = head, str(error)
                raise

    async def reset_history(self, head: Head | None) -> None:
        """Make the history index end at exactly `head`, which a recovery has chosen."""
        async with self._catch_up_lock:
            if head is not None:
                await self._extend_history(head.digest)
            elif self.version:
                await self._discard_versions(0)

    async def _read_tail(self) -> Tail:
        """Return the tail from the store, once the history index has the head of that instant."""
        indexed_version = self.version
        reads = [keys.HEADS + self.name, keys.format_entry_prefix(self.name)]
        reads.append(keys.format_record_prefix(self.name))
        result = await self.coordinator.store.transact(reads=reads)
        head = decode_head(result.records, self.name)
        await self.catch_up(head)
        # A majority of old disks can reuse version numbers while this node is unreachable.
        if head == self._catalog.heads.get(self.name):
            async with self._catch_up_lock:
                is_ahead = (head.version if head else 0) < indexed_version == self.version
                if is_ahead:
                    await skip_lost_versions(self.coordinator, self.name, indexed_version)
                if head is None:
                    if is_ahead:
                        await self._discard_versions(0)
                elif (
                    is_ahead or self.store.history.get_manifest_digest(head.version) != head.digest
                ):
                    await self._extend_history(head.digest)
        return Tail.decode(result.records, self.name)

    async def read_head(self) -> Head | None:
        """Return the head from a quorum, and catch up to it."""
        result = await self.coordinator.transact(reads=[keys.HEADS + self.name])
        head = decode_head(result.records, self.name)
        await self.catch_up(head)
        return head

    async def find_manifest(self, version: int | None) -> Manifest:
        """Return a committed manifest. Only the head, or an absent version, needs a quorum."""
        if version is not None and version > self.version:
            await self.catch_up(self._catalog.heads.get(self.name))
        if version is None or version > self.version:
            head = await self.read_head()
            if head is None:
                raise NotFoundError(f"part_type={self.name!r} has an empty bank: no version yet")
            version = version or head.version
        digest = await asyncio.to_thread(self.store.history.get_manifest_digest, version)
        if digest is None:
            raise NotFoundError(f"part_type={self.name!r} has no version={version}")
        return await self.read_manifest(digest)

    # Repair and collection

    async def _list_channel_blobs(self, state: ChannelState) -> set[str]:
        """Return those of `stable`, and of the version that is about to become it."""
        digests = {pointer.blob_digest for pointer in state.list_pointers()}
        for digest in list(digests):
            with contextlib.suppress(MissingBlobError):  # The promoter rebuilds a lost layout.
                digests.update((await self.read_manifest(digest)).list_recomputable_blobs())
        return digests

    async def _list_retained_blobs(self) -> set[str]:
        history, pinned = self.store.history, self.part_type.settings.pinned_versions

        def read_manifests() -> list[Manifest]:
            digests = [
                *history.list_manifest_digests(RETAINED_VERSION_COUNT),
                *map(history.get_manifest_digest, pinned),
            ]
            return [self.store.read_manifest(digest) for digest in digests if digest]

        manifests = await self.fetcher.read_locally(read_manifests)
        return {digest for manifest in manifests for digest in manifest.list_recomputable_blobs()}

    async def _list_held_blobs(self) -> list[str]:
        result = await self.coordinator.store.transact(reads=[keys.format_held_prefix(self.name)])
        return list_held_blobs(result.records, self.name)

    async def list_temporary_blobs(self) -> set[str]:
        """Return those of the live records and of the held uploads."""
        records = (await self._read_tail()).records
        digests = set(list_live_blobs(self.store.history.records.compute_latest(records)))
        return digests.union(await self._list_held_blobs())

    async def list_served_blobs(self) -> set[str]:
        """Return the recomputable blobs of the retained versions and of the channels."""
        state = self._catalog.channels.get(self.name, ChannelState())
        return await self._list_retained_blobs() | await self._list_channel_blobs(state)

    async def reconcile_copies(self) -> Tail:
        """Update `orphans`, delete published copies, and copy and return the tail."""
        while True:
            # Each copy that exists before the tail is read had been committed by then.
            discard_count, epoch = self._discard_count, self._catalog.position[0]
            entries = await asyncio.to_thread(self.copies.list_entries)
            tail = await self._read_tail()
            async with self._catch_up_lock:
                if discard_count == self._discard_count:
                    await self._update_orphans(entries, tail, epoch)
                    await self._delete_published_copies(entries)
                    break

        def copy_tail() -> None:
            self.copies.write_entries(tail.list_entries())
            self.copies.mark_initialized(epoch)

        await asyncio.to_thread(copy_tail)
        return tail

    async def _update_orphans(self, entries: Sequence[Entry], tail: Tail, epoch: int) -> None:
        orphans = exclude_pending(entries, tail)
        if orphans:
            history, version = self.store.history, self.version
            orphans = await asyncio.to_thread(exclude_published, orphans, history, version)
        self.lost_records = select_records(orphans)
        orphans = [entry for entry in orphans if not isinstance(entry, LedgerRecord)]
        if orphans and orphans != self.orphans:
            logger.warning(
                "this node keeps %d acknowledged entries of part_type=%s that the cluster lacks",
                *(len(orphans), self.name),
                extra={"fields": {"contribution_ids": list(map(get_contribution_id, orphans))}},
            )
        self.orphans = orphans
        if orphans or self.lost_records:
            self.notify_orphans()

        def record_orphans() -> None:
            self.copies.write_orphan_ids(orphans, self.store.history, tail)
            self.copies.update_undecided(orphans, epoch)

        await asyncio.to_thread(record_orphans)

    async def _delete_published_copies(self, entries: Sequence[Entry]) -> None:
        """A recovery finds published entries through the catalog, and a returning node through its
        history index, so both are made durable first."""
        if not entries:
            return
        history, head = self.store.history, self._catalog.heads.get(self.name)
        unpublished = await asyncio.to_thread(
            exclude_published, entries, history, head.version if head else 0
        )
        if published := list(set(entries).difference(unpublished)):
            await self._catalog.save_catalog()

            def delete_copies() -> None:
                sync_file(history.path)
                self.copies.delete_entries(published)

            with contextlib.suppress(OSError):  # A full disk has no log; the copies then stay.
                await asyncio.to_thread(delete_copies)

    async def fetch_permanent_blobs(self, after_version: int = 0) -> None:
        """Fetch those of the later versions that this node lacks. Raises MissingBlobError."""

        def list_digests() -> list[Digests]:
            if after_version == 0:
                return [self.unpacked.list_digests()]
            return [batch for _, batch in self.store.history.iterate_permanent_blobs(after_version)]

        errors = []
        for digests in await asyncio.to_thread(list_digests):
            for start in range(0, len(digests), _BATCH_BLOB_COUNT):
                try:
                    await self.fetcher.fetch_blobs(
                        decode_digests(digests[start : start + _BATCH_BLOB_COUNT])
                    )
                except MissingBlobError as error:
                    errors.append(error)
        if errors:
            raise errors[0]

    async def fetch_record_blobs(self, digests: Sequence[str]) -> list[str]:
        """Return those that no admitted node has, since a later record may have replaced theirs.

        Raises MissingBlobError if a transfer fails.
        """
        try:
            await self.fetcher.fetch_blobs(digests)
        except MissingBlobError:
            missing = await self.fetcher.find_missing_blobs(digests)
            admitted = self._peers.list_admitted(self.list_holders())
            if await self.confirm_missing_blobs(admitted, missing) != missing:
                raise
            return missing
        return []

    async def _repair_record_blobs(self, tail: Tail, *, is_complete: bool) -> None:
        digests = set(list_live_blobs(self.store.history.records.compute_latest(tail.records)))
        unchecked = digests if is_complete else digests - self._repaired_record_blobs
        missing = await self.fetch_record_blobs(list(unchecked)) if unchecked else []
        # A complete repair admits this node, or lets another leave. One that is down may have them.
        if is_complete and missing != await self.confirm_missing_blobs(
            self.list_holders() if missing else [], missing
        ):
            raise MissingBlobError(missing[0])
        self._repaired_record_blobs = digests

    @property
    def has_lost_blobs(self) -> bool:
        """Whether a blob or a pack has been lost since the start of the last complete repair."""
        return self.store.blobs.loss_count > self._repaired_loss_count

    async def repair_blobs(self, *, is_complete: bool) -> None:
        """Fetch what this node lacks: of all versions, or only of those since the last repair."""
        await self.wait_for_deletion()
        started_at, loss_count = time.monotonic(), self.store.blobs.loss_count
        tail = await self.reconcile_copies()
        version, after_version = self.version, 0 if is_complete else self._repaired_version
        try:
            await self.fetcher.fetch_blobs(tail.list_blobs())
        finally:
            await self.fetch_permanent_blobs(after_version)
        await self._repair_record_blobs(tail, is_complete=is_complete)
        # A held upload is deleted when it is reviewed, and its station can send it again.
        with contextlib.suppress(MissingBlobError):
            await self.fetcher.fetch_blobs(await self._list_held_blobs())
        # Recomputable blobs may have left retention on the other nodes; nothing waits for them.
        with contextlib.suppress(MissingBlobError):
            await self.fetcher.fetch_blobs(await self.list_served_blobs())
        self._repaired_version = version
        if is_complete:
            delay_seconds = min(100 * (time.monotonic() - started_at), 3600.0)
            self._repaired_loss_count = loss_count
            copy_count = len(self._catalog.part_types) * len(self.list_group())
            self._full_repair_due_at = started_at + max(
                _FULL_REPAIR_INTERVAL_SECONDS, delay_seconds, copy_count / _FULL_REPAIRS_PER_SECOND
            )

    async def collect_garbage(self, *, deletes_drafts: bool = False) -> None:
        """With `deletes_drafts`, also delete the next version's drafts that no commit can count."""
        digests = await self.collector.list_loose_blobs()
        if self.compaction.is_being_written or self.is_layout_being_written:
            return
        indexed_version = self.version
        head = await self.read_head()
        async with self._catch_up_lock:
            # After a rollback, the index may hold a chain that the store lacks. That chain does not
            # show which blobs the store's versions need.
            if min(indexed_version, self.version) > (head.version if head else 0) or (
                head and self.store.history.get_manifest_digest(head.version) != head.digest
            ):
                return
            version = self.version
            duplicates, candidates = await asyncio.to_thread(
                self.unpacked.classify_loose_blobs, digests
            )
            referenced = await self._list_retained_blobs()
            referenced.update(list_live_blobs(self.store.history.records.compute_latest()))
            entries = await asyncio.to_thread(self.copies.list_entries)
        referenced.update(record.blob for record in select_records(entries) if record.blob)
        referenced.update(entry.blob for entry in entries if isinstance(entry, Contribution))
        # Read after `version`, so it has each hold and promotion that required an earlier head.
        reads = [keys.format_held_prefix(self.name), keys.CHANNELS + self.name]
        records = (await self.coordinator.store.transact(reads=reads)).records
        referenced.update(list_held_blobs(records, self.name))
        referenced |= await self._list_channel_blobs(decode_channel_state(records, self.name))
        if head is not None:
            manifest = await self.read_manifest(head.digest)
            referenced.update(self.compaction.list_reserved_blobs(manifest))
            referenced |= await asyncio.to_thread(list_recent_deltas, self.store.blobs, manifest)
        await asyncio.to_thread(self.store.blobs.delete_duplicates, decode_digests(duplicates))
        # During a restore, no version references the whole history. The rest has the next turn.
        unreferenced = set(decode_digests(candidates[:MAX_TRACKED_BLOB_COUNT])) - referenced
        await self.collector.delete_unreferenced(unreferenced, head.version if head else 0, version)
        if deletes_drafts:
            await self._delete_drafts(unreferenced, head)

    async def _delete_drafts(self, unreferenced: set[str], head: Head | None) -> None:
        """No version up to `head` needs any of `unreferenced`."""
        pending_key = keys.PENDING + self.name
        reads = [keys.HEADS + self.name, *list_tail_revision_keys(self.name)]
        is_fenced = self._has_fenced_drafts  # The read must follow the fence.
        result = await self.coordinator.transact(reads=reads)
        # A restart loses the confirmations. A change of this key fails those drafts' commits.
        if not is_fenced:
            if revision := result.get_revision(pending_key):
                result = await self.coordinator.transact(
                    conditions={pending_key: revision}, puts={pending_key: b"1"}, reads=reads
                )
            self._has_fenced_drafts = True
        if decode_head(result.records, self.name) == head:  # Otherwise a draft has committed.
            revision = get_tail_revision(result, self.name)
            await self.collector.delete_draft_blobs(
                unreferenced, head.version if head else 0, revision
            )

    async def confirm_missing_blobs(
        self, members: list[Member], digests: list[str], *, include_unreadable: bool = True
    ) -> list[str]:
        """Return the `digests` that all `members` report absent. A failed transfer is no proof.

        With `include_unreadable`, a loose file whose reads fail with EIO counts as absent too.
        """
        path = MISSING_BLOBS_PATH.format(part_type=self.name)
        path += f"?include_unreadable={int(include_unreadable)}"
        for member in members:
            missing: list[str] = []
            for start in range(0, len(digests), PAGE_SIZE):
                page = digests[start : start + PAGE_SIZE]
                try:
                    body = await self._peers.call_peer(member, "POST", path, message=page)
                except RefbankError:
                    return []
                missing += msgspec.json.decode(body, type=list[str])
            digests = missing
        return digests

    async def _republish_lost_bank(self, head: Head) -> None:
        """Start a merge, which recomputes the bank, if no live node has a blob of `head`."""

        def find_missing() -> list[str]:
            digests = self.store.read_manifest(head.digest).list_recomputable_blobs()
            return self.store.blobs.find_missing(digests)

        if not (missing := await self.fetcher.read_locally(find_missing)):
            return
        group = self.list_group()
        admitted = self._peers.list_admitted(self.list_holders())
        missing = await self.confirm_missing_blobs(admitted, missing)
        if missing and is_majority(sum(member in group for member in admitted), len(group)):
            head_key, pending_key = keys.HEADS + self.name, keys.PENDING + self.name
            snapshot = await self.coordinator.transact(reads=[head_key])
            if decode_head(snapshot.records, self.name) == head:
                conditions = {head_key: snapshot.get_revision(head_key), pending_key: 0}
                await self.coordinator.transact(conditions=conditions, puts={pending_key: b"1"})

    @property
    def is_full_repair_due(self) -> bool:
        return self.has_lost_blobs or time.monotonic() >= self._full_repair_due_at

    @property
    def needs_maintenance(self) -> bool:
        """A change of the head needs it too."""
        return self.is_full_repair_due or self._repaired_version < self.version

    async def maintain_archive(self, may_collect: Callable[[], bool] = lambda: True) -> None:
        """If `may_collect` refuses, the next version or the next full repair collects garbage."""
        head = self._catalog.heads.get(self.name)
        await self.catch_up(head)
        is_due = self.is_full_repair_due
        if self.needs_maintenance:
            # Collection comes first: it may free the space that the repair needs.
            if (is_due or self.collector.is_due) and may_collect():
                await self.collect_garbage()
            try:
                await self.repair_blobs(is_complete=is_due)
            except MissingBlobError as error:
                self.unrepaired_digest = error.digest
                raise
            if head is not None:
                await self._republish_lost_bank(head)
        self.unrepaired_digest = None
