"""One node's right to merge one version of a part type. No clock is compared between nodes.

The *lease* names the merger that the other nodes wait for, and its holder rewrites it to renew it.
Another node replaces it by compare-and-swap once it sees no new revision for LEASE_SECONDS, or the
holder is late. The former holder merges on, and the first commit wins.

Taking the lease also writes the node's *merger key*, which a commit deletes for all nodes. Every
write of a merger is conditional on one of these keys having its token.

The *tail lock* stops acknowledgements. It belongs to the lease's holder, and ends with its lease.
"""

from __future__ import annotations

import asyncio
import contextlib
import secrets
import time

from refbank.errors import NotFoundError, UnavailableError
from refbank.failpoints import wait_at_failpoint
from refbank.server.cluster import keys
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.merging.decisions import LEASE_SECONDS
from refbank.storage.metadata import Record, TransactionResult

_RENEWAL_INTERVAL_SECONDS = 1.5


class MergeOutdatedError(UnavailableError):
    """Another node has committed the version, or its number is no longer the next one."""


class Lease:
    def __init__(self, coordinator: Coordinator, part_type: str) -> None:
        self._coordinator, node_id = coordinator, coordinator.peers.member.node_id
        self._key, self._lock_key = keys.LEASES + part_type, keys.HOLDS + part_type
        self._head_key = keys.HEADS + part_type
        self.merger_key = keys.format_merger_key(part_type, node_id)
        self.token = f"{node_id}/{secrets.token_hex(8)}".encode()
        self.is_held = self.is_tail_locked = False  # as of the last transaction
        self._head_revision = 0

    @property
    def _merger_conditions(self) -> dict[str, int | bytes]:
        return {self.merger_key: self.token, self._head_key: self._head_revision}

    async def acquire(self, replaced: Record | None, is_late: bool = False) -> bool:
        """Take the lease if it is still `replaced`, and unlock the tail.

        With `is_late`, its holder may have renewed it since.
        """
        await wait_at_failpoint("merge-lease")
        expected = (replaced.value if is_late else replaced.revision) if replaced else 0
        result = await self._coordinator.transact(
            conditions={self._key: expected},
            puts={self._key: self.token, self.merger_key: self.token},
            deletes=[self._lock_key],
            reads=[self._head_key],
        )
        self.is_held, self._head_revision = result.succeeded, result.get_revision(self._head_key)
        return result.succeeded

    async def lock_tail(self, reads: list[str], *, may_take_lease: bool) -> TransactionResult:
        """Try to lock the tail, and read `reads`. After the commit, nothing would end a lock."""
        result = await self._coordinator.transact(
            conditions=self._merger_conditions
            | ({} if may_take_lease else {self._key: self.token}),
            puts={self._key: self.token, self._lock_key: b"1"},
            reads=reads,
        )
        self.is_held = self.is_tail_locked = result.succeeded
        return result

    async def unlock_tail(self) -> None:
        with contextlib.suppress(UnavailableError):  # The next poll repeats it.
            await self._coordinator.transact(
                conditions={self._key: self.token}, deletes=[self._lock_key]
            )
            self.is_tail_locked = False

    def is_merger(self, result: TransactionResult) -> bool:
        """Return whether the merge may commit. `result` has read `merger_key` and the head."""
        record = result.records.get(self.merger_key)
        is_same_head = result.get_revision(self._head_key) == self._head_revision
        return is_same_head and record is not None and record.value == self.token

    async def renew_until_outdated(self) -> None:
        """Renew the lease while this node holds it. Return once a commit has ended the merge.

        If all live nodes merge already, none would start a merge and so replace a failed holder.
        This therefore takes a lease that is free or has expired.
        """
        seen: Record | None = None
        seen_at, reads = time.monotonic(), [self._key, self.merger_key, self._head_key]
        with contextlib.suppress(NotFoundError):  # The part type's deletion ends the merge too.
            while True:
                await asyncio.sleep(_RENEWAL_INTERVAL_SECONDS)
                expected: int | bytes = self.token
                if not self.is_held and (not seen or time.monotonic() - seen_at > LEASE_SECONDS):
                    expected = seen.revision if seen else 0
                with contextlib.suppress(UnavailableError):
                    result = await self._coordinator.transact(
                        conditions={self._key: expected, **self._merger_conditions},
                        puts={self._key: self.token},
                        deletes=[] if expected == self.token else [self._lock_key],
                        reads=reads,
                    )
                    if not self.is_merger(result):
                        return
                    self.is_held = result.succeeded
                    self.is_tail_locked &= result.succeeded
                    if seen != (record := result.records.get(self._key)):
                        seen, seen_at = record, time.monotonic()

    async def release(self) -> None:
        with contextlib.suppress(UnavailableError, NotFoundError):
            await self._coordinator.transact(
                conditions={self._key: self.token},
                deletes=[self._key, self._lock_key, self.merger_key],
            )
