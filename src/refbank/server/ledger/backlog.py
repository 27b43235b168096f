"""A storage node's polled view of pending work and leases, and admission control on it."""

from __future__ import annotations

import time
from dataclasses import dataclass, field

from refbank.errors import OverloadedError
from refbank.protocol.messages import PartType
from refbank.server.cluster import keys
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.ledger.tail import Tail
from refbank.storage.metadata import Record

POLL_INTERVAL_SECONDS = 0.5
_IDLE_POLLS_PER_SECOND = 20.0  # of all storage nodes without pending work together
_MAX_POLLED_PART_TYPE_COUNT = 8  # with more, reading the two prefixes is cheaper
# An acknowledgement starts a 15-minute clock. These limits leave room for one failed merge.
_MAX_MERGE_SECONDS = 300.0
_MAX_PENDING_SECONDS = 400.0
_UNMEASURED_MAX_BYTES = 3 * 2**30
_MAX_PENDING_COUNT = 5000


@dataclass
class PendingWork:
    """Times are those at which this node observed each state, on its monotonic clock."""

    head_version: int
    revision: int = 0
    first_seen_at: float = field(default_factory=time.monotonic)
    changed_at: float = field(default_factory=time.monotonic)
    tail: Tail = field(default_factory=Tail)
    tail_revision: int = 0
    tail_read_at: float = 0.0
    admitted_row_count: int = 0  # by this node since `tail` was read
    retry_seconds: float = 0.0  # the delay after this node's last failed merge
    retry_at: float = 0.0
    lease: Record | None = None
    lease_changed_at: float = field(default_factory=time.monotonic)


class Backlog:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator, self._catalog = coordinator, coordinator.catalog
        self.pending: dict[str, PendingWork] = {}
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
            if work.revision != revision:
                work.revision, work.changed_at = revision, now
            if work.lease != (lease := result.records.get(keys.LEASES + name)):
                work.lease, work.lease_changed_at = lease, now
            # A long tail is reread less often, so that the cost stays linear in its length.
            is_due = now - work.tail_read_at > len(work.tail.contributions) / 300
            if work.tail_revision != revision and is_due:
                records = (await store.read_cached([keys.format_entry_prefix(name)])).records
                work.tail, work.admitted_row_count = Tail.decode(records, name), 0
                work.tail_revision, work.tail_read_at = revision, now
            pending[name] = work
        self.pending = pending

    def admit_rows(self, part_type: PartType, row_count: int) -> None:
        self.check_admission(part_type, row_count)
        if work := self.pending.get(part_type.name):
            work.admitted_row_count += row_count

    def check_admission(self, part_type: PartType, row_count: int) -> None:
        """Raise OverloadedError if more input could make a publication miss its deadline."""
        if (work := self.pending.get(part_type.name)) is None:
            self._idle_poll_due_at = 0.0
            return
        head = self._catalog.heads.get(part_type.name)
        if head is not None and head.merge_rows_per_second is not None:
            max_row_count = int(head.merge_rows_per_second * _MAX_MERGE_SECONDS)
        else:
            max_row_count = _UNMEASURED_MAX_BYTES // (4 * part_type.dimension)
        pending_row_count = work.tail.row_count + work.admitted_row_count
        pending_seconds = time.monotonic() - work.first_seen_at
        if (
            pending_row_count + row_count > max_row_count
            or len(work.tail.contributions) >= _MAX_PENDING_COUNT
            or pending_seconds > _MAX_PENDING_SECONDS
        ):
            raise OverloadedError(
                f"part_type={part_type.name!r} has a merge backlog of {pending_row_count} rows "
                f"(limit {max_row_count}), pending for {pending_seconds:.0f} s; retry later"
            )
