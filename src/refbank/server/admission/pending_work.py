"""A storage node's view of its group's unpublished ledger entries and merge leases."""

from __future__ import annotations

import math
import time
from collections import Counter
from dataclasses import dataclass, field

import msgspec

from refbank.errors import UnavailableError
from refbank.server.cluster import keys
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.concurrency import log_failure
from refbank.server.ledger.tail import Tail
from refbank.storage.metadata import Record
from refbank.timers import scale_timer

POLL_INTERVAL_SECONDS = scale_timer(0.5)
_IDLE_POLLS_PER_SECOND = 20.0  # of all storage nodes without pending work together
_MAX_POLLED_PART_TYPE_COUNT = 8  # with more, reading the two prefixes is cheaper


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
    retry_seconds: float = 0.0  # the delay after this node's last failed merge
    retry_at: float = 0.0
    failure_count: int = 0  # of this node's merges
    has_interrupted_removals: bool = False  # as in the head
    lease: Record | None = None
    lease_changed_at: float = field(default_factory=time.monotonic)
    late_since: float = math.inf  # of the lease's holder, while this node could be faster

    @property
    def merger_id(self) -> str | None:
        return self.lease.value.decode().partition("/")[0] if self.lease else None


class PendingPoller:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator, self._catalog = coordinator, coordinator.catalog
        self.pending: dict[str, PendingWork] = {}
        self.waiting_counts: Counter[str] = Counter()  # of the uploads that wait for a sample
        self._idle_poll_due_at = 0.0

    def expect_work(self) -> None:
        """Do not skip the next poll, although no work is pending."""
        self._idle_poll_due_at = 0.0

    async def poll_backlog(self) -> None:
        store, now, own = self._coordinator.store, time.monotonic(), self._coordinator.peers.member
        if not self.pending and now < self._idle_poll_due_at:
            return
        storage_count = sum(member.group is not None for member in self._catalog.list_members())
        self._idle_poll_due_at = now + storage_count / _IDLE_POLLS_PER_SECOND
        names = [name for name, p in self._catalog.part_types.items() if p.group == own.group]
        polled_keys = [keys.PENDING, keys.LEASES]
        if len(names) <= _MAX_POLLED_PART_TYPE_COUNT:
            polled_keys = [prefix + name for prefix in polled_keys for name in names]
        result = await store.read_cached([keys.CATALOG_CHANGED, *polled_keys])
        if own.voting:  # Heartbeats carry the catalog to the other nodes.
            await self._coordinator.poll_catalog(result.get_revision(keys.CATALOG_CHANGED))
        pending = {}
        for name in names:
            if not (revision := result.get_revision(keys.PENDING + name)):
                continue
            head, work = self._catalog.heads.get(name), self.pending.get(name)
            if work is None or work.head_version != (head.version if head else 0):
                work = PendingWork(head.version if head else 0)
            # Uploads that wait for a sample are not a pause, after which a merge would start.
            if work.revision != revision or self.waiting_counts[name]:
                work.revision, work.changed_at = revision, now
            if work.lease != (lease := result.records.get(keys.LEASES + name)):
                work.lease, work.lease_changed_at = lease, now
            # A long tail is reread less often, so that the cost stays linear in its length.
            is_due = now - work.tail_read_at > len(work.tail.contributions) / 300
            if work.tail_revision != revision and is_due:
                try:
                    records = (await store.read_cached([keys.format_entry_prefix(name)])).records
                    work.tail = Tail.decode(records, name)
                    work.tail_revision, work.tail_read_at = revision, now
                except (UnavailableError, msgspec.DecodeError) as error:  # The others still merge.
                    log_failure(f"reading the tail of {name}", error)
            if work.tail_revision == revision and not work.tail.contributions:
                # Removals and resizes yield to an upload, however long they have run.
                work.waiting_since = now
            work.has_interrupted_removals = bool(head and head.has_interrupted_removals)
            pending[name] = work
        self.pending = pending
