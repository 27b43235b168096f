"""A storage node's view of its group's unpublished ledger entries and merge leases."""

from __future__ import annotations

import asyncio
import contextlib
import math
import time
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field

import msgspec

from refbank.errors import UnavailableError
from refbank.server.cluster import keys
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.concurrency import log_failure
from refbank.server.ledger.tail import ENTRY_DECODER, Entry, Tail
from refbank.storage.metadata import RecentKeys, Record
from refbank.timers import scale_timer

POLL_INTERVAL_SECONDS = scale_timer(0.5)
_IDLE_POLLS_PER_SECOND = 20.0  # of all storage nodes without pending work together
_MAX_POLLED_PART_TYPE_COUNT = 8  # with more, reading the two prefixes is cheaper
_TAIL_BATCH_SIZE = 32  # tails in one read
_MAX_REREAD_ENTRY_COUNT = 64  # Of a longer tail, only the new entries are read.
_SCANNED_ENTRIES_PER_SECOND = 1500  # by the store, which must find those
_MIN_LARGE_BYTES, _MIN_LARGE_SHARE = 2**24, 1 / 8  # of a tail's rows; the second of the bank's


@dataclass
class PendingWork:
    """Times are those at which this node observed each state, on its monotonic clock."""

    head_version: int
    revision: int = 0
    first_seen_at: float = field(default_factory=time.monotonic)
    changed_at: float = field(default_factory=time.monotonic)
    waiting_since: float = field(default_factory=time.monotonic)  # of the oldest upload
    tail: Tail = field(default_factory=Tail)
    tail_revision: int = 0
    tail_read_at: float = 0.0
    entries: dict[str, Entry] = field(default_factory=dict)  # of `tail`, by key
    entry_revisions: tuple[int, int] = (0, 0)  # of the head and of the last entry, when read
    retry_seconds: float = 0.0  # the delay after this node's last failed merge
    retry_at: float = 0.0
    failure_count: int = 0  # of this node's merges
    has_interrupted_removals: bool = False  # as in the head
    lease: Record | None = None
    lease_changed_at: float = field(default_factory=time.monotonic)
    predates_node: bool = False  # It was pending at this process's first poll, for an unknown time.
    late_since: float = math.inf  # of the lease's holder, while this node could be faster
    is_large: bool = False  # Its merge costs more than loading the bank on another node.
    is_import: bool = False  # Its uploads at least double the bank, and have not yet filled it.
    import_seconds: float = 0.0  # for which it was an import without a merger
    is_receiving: bool = False  # A node of the group has one of its uploads in transit.

    @property
    def merger_id(self) -> str | None:
        return self.lease.value.decode().partition("/")[0] if self.lease else None

    def list_tail_reads(self, name: str) -> list[str]:
        prefix, is_long = (
            keys.format_entry_prefix(name),
            len(self.entries) > _MAX_REREAD_ENTRY_COUNT,
        )
        reads = RecentKeys.create(prefix, self.entry_revisions[1] + 1) if is_long else prefix
        return [reads, keys.HEADS + name]

    def update_tail(self, name: str, records: Mapping[str, Record]) -> bool:
        """Return False if `records`, from `list_tail_reads`, must be read again after a commit."""
        head, prefix = records.get(keys.HEADS + name), keys.format_entry_prefix(name)
        head_revision, last_revision = head.revision if head else 0, self.entry_revisions[1]
        new = sorted((r.revision, r.value, k) for k, r in records.items() if k.startswith(prefix))
        decoded = {key: ENTRY_DECODER.decode(value) for _, value, key in new}
        if len(self.entries) <= _MAX_REREAD_ENTRY_COUNT:
            self.entries = {}
        elif head_revision != self.entry_revisions[0]:
            self.entries = {}
            return False
        for key, entry in decoded.items():
            self.entries.pop(key, None)
            self.entries[key] = entry
        self.entry_revisions = head_revision, new[-1][0] if new else last_revision
        self.tail = Tail.create(list(self.entries.values()))
        return True


class PendingPoller:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator, self._catalog = coordinator, coordinator.catalog
        self.pending: dict[str, PendingWork] = {}
        self.waiting_counts: Counter[str] = Counter()  # of the uploads that wait for a sample
        self.transit_counts: Counter[str] = Counter()  # of this node's large running uploads
        self.receiving: frozenset[str] = frozenset()  # of all nodes of the group; see NodeState
        self.import_seconds = 0.0  # the largest among `pending`
        self._idle_poll_due_at, self._has_polled = 0.0, False
        self._names: set[str] = set()  # of the group's part types among `_part_types`
        self._part_types: object = None

    def expect_work(self) -> None:
        """Do not skip the next poll, although no work is pending."""
        self._idle_poll_due_at = 0.0

    def list_receiving(self) -> frozenset[str]:
        """Return the part types for this node's state."""
        return frozenset(+self.transit_counts + self.waiting_counts)

    @contextlib.contextmanager
    def track_upload(self, name: str) -> Iterator[None]:
        self.transit_counts[name] += 1
        try:
            yield
        finally:
            self.transit_counts -= Counter([name])

    def update_receiving(self) -> None:
        """Call it before each poll."""
        peers = self._coordinator.peers
        others = (m for m in self._catalog.list_group(peers.member.group) if m != peers.member)
        states = filter(None, map(peers.get_state, others))
        self.receiving = self.list_receiving().union(*(state.receiving for state in states))

    def _classify_work(self, name: str, work: PendingWork, now: float) -> None:
        part_type, head = self._catalog.part_types.get(name), self._catalog.heads.get(name)
        new_count, bank_count = work.tail.row_count, head.row_count if head else 0
        work.is_receiving = name in self.receiving and not work.tail.list_removals()
        work.is_large = work.is_import = False
        if part_type and new_count and 4 * part_type.dimension * new_count >= _MIN_LARGE_BYTES:
            work.is_large = new_count > _MIN_LARGE_SHARE * bank_count
            is_filling = bank_count < new_count < part_type.capacity - bank_count
            work.is_import = is_filling and not work.tail.list_removals()
        if work.is_import and work.lease is None:
            work.import_seconds = now - work.first_seen_at

    def _list_polled_keys(self) -> list[str]:
        if (part_types := self._catalog.part_types) is not self._part_types:
            group, self._part_types = self._coordinator.peers.member.group, part_types
            self._names = {name for name, item in part_types.items() if item.group == group}
        prefixes = [keys.PENDING, keys.LEASES]
        if len(self._names) > _MAX_POLLED_PART_TYPE_COUNT:
            return prefixes
        return [prefix + name for prefix in prefixes for name in self._names]

    async def _read_tails(self, works: Sequence[tuple[str, PendingWork]]) -> None:
        try:
            reads = [key for name, work in works for key in work.list_tail_reads(name)]
            records = (await self._coordinator.store.read_cached(reads)).records
            for name, work in works:
                if work.tail_revision != work.revision and work.update_tail(name, records):
                    work.tail_revision, work.tail_read_at = work.revision, time.monotonic()
        except (UnavailableError, msgspec.DecodeError) as error:  # The others still merge.
            if len(works) == 1:
                log_failure(f"reading the tail of {works[0][0]}", error)
            else:
                await asyncio.gather(*(self._read_tails([item]) for item in works))

    async def poll_backlog(self, *, expects_entry: bool = False) -> None:
        """With `expects_entry`, one has just been committed, which a cached read may still lack."""
        store, now, own = self._coordinator.store, time.monotonic(), self._coordinator.peers.member
        if not (self.pending or expects_entry) and now < self._idle_poll_due_at:
            return
        storage_count = sum(member.group is not None for member in self._catalog.list_members())
        self._idle_poll_due_at = now + storage_count / _IDLE_POLLS_PER_SECOND
        reads = [keys.CATALOG_CHANGED, *self._list_polled_keys()]
        is_first = expects_entry and not self.pending
        result = await (store.transact(reads=reads) if is_first else store.read_cached(reads))
        if own.voting:  # Heartbeats carry the catalog to the other nodes.
            await self._coordinator.poll_catalog(result.get_revision(keys.CATALOG_CHANGED))
        pending, outdated = {}, []
        names = (key.removeprefix(keys.PENDING) for key in result.records)
        for name in self._names.intersection(names):
            if not (revision := result.get_revision(keys.PENDING + name)):
                continue
            head, work = self._catalog.heads.get(name), self.pending.get(name)
            if work is None or work.head_version != (head.version if head else 0):
                work = PendingWork(head.version if head else 0, predates_node=not self._has_polled)
            if work.revision != revision:
                work.revision, work.changed_at = revision, now
            if work.lease != (lease := result.records.get(keys.LEASES + name)):
                work.lease, work.lease_changed_at = lease, now
            is_due = now - work.tail_read_at > len(work.entries) / _SCANNED_ENTRIES_PER_SECOND
            if work.tail_revision != revision and is_due:
                outdated.append((name, work))
            work.has_interrupted_removals = bool(head and head.has_interrupted_removals)
            pending[name] = work
        for start in range(0, len(outdated), _TAIL_BATCH_SIZE):
            await self._read_tails(outdated[start : start + _TAIL_BATCH_SIZE])
        for name, work in pending.items():
            self._classify_work(name, work, now)
            if work.tail_revision == work.revision and not work.tail.contributions:
                # Removals and resizes yield to an upload, however long they have run.
                work.waiting_since = now
        self.pending, self._has_polled = pending, True
        self.import_seconds = max((work.import_seconds for work in pending.values()), default=0.0)
