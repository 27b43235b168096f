"""Bounds the memory of the request and response bodies that a node holds at one time.

A request pays for the bytes that have arrived, not for those that it declares. A credential may
hold at most as much as remains free, so the first one gets half, and some is always left for the
next. Requests that grow in steps could all wait for each other, so one at a time is exempt from the
limits until it ends. See journal/request-memory.md.
"""

from __future__ import annotations

import asyncio
import threading
from collections import Counter

from refbank.errors import OverloadedError
from refbank.server.concurrency import Signal

UNCOUNTED_BYTES = 2**16  # of each request; its socket's buffers are larger
_PART_TYPE_RATIO = 2  # to the free bytes, so a part type leaves a third to the others
_MAX_WAITER_COUNT = 64  # of one credential; each also has up to 2 MiB in its connection's buffer


class MemoryBudget:
    """Only the event loop may wait for bytes. Any thread may take and release them."""

    def __init__(self, byte_count: int, wait_seconds: float) -> None:
        self._free_bytes, self._wait_seconds = byte_count, wait_seconds
        self._credential_bytes: Counter[str] = Counter()
        self._part_type_bytes: Counter[str] = Counter()
        self._waiter_counts: Counter[str] = Counter()
        self._exempt: Reservation | None = None
        self._released, self._lock = Signal(), threading.Lock()
        self._waiters_loop: asyncio.AbstractEventLoop | None = None

    def _notify_waiters(self) -> None:
        if self._waiter_counts and self._waiters_loop is not None:
            self._waiters_loop.call_soon_threadsafe(self._released.notify)

    def _count_bytes(self, reservation: Reservation, byte_count: int) -> None:
        reservation.counted_bytes += byte_count
        self._free_bytes -= byte_count
        self._credential_bytes[reservation.credential_id] += byte_count
        if (part_type := reservation.part_type) is not None:
            self._part_type_bytes[part_type] += byte_count
            if self._part_type_bytes[part_type] == 0:  # The name is the caller's text.
                del self._part_type_bytes[part_type]
        if byte_count < 0:
            self._notify_waiters()

    def _has_room(self, reservation: Reservation, byte_count: int) -> bool:
        free_bytes, part_type = self._free_bytes - byte_count, reservation.part_type
        return self._credential_bytes[reservation.credential_id] + byte_count <= free_bytes and (
            part_type is None
            or self._part_type_bytes[part_type] + byte_count <= _PART_TYPE_RATIO * free_bytes
        )

    def try_reserve_bytes(self, reservation: Reservation, byte_count: int) -> bool:
        with self._lock:
            if reservation is not self._exempt:
                if self._has_room(reservation, byte_count):
                    self._count_bytes(reservation, byte_count)
                elif self._exempt is None:
                    self._exempt = reservation
                    self._count_bytes(reservation, -reservation.counted_bytes)
                else:
                    return False
        return True

    async def wait_for_bytes(self, reservation: Reservation, byte_count: int) -> None:
        credential_id, self._waiters_loop = reservation.credential_id, asyncio.get_running_loop()
        if self._waiter_counts[credential_id] < _MAX_WAITER_COUNT:
            self._waiter_counts[credential_id] += 1
            try:
                await self._released.wait_until(
                    lambda: self._exempt is None or self._has_room(reservation, byte_count),
                    self._wait_seconds,
                )
            finally:
                self._waiter_counts -= Counter([credential_id])

    def create_refusal(self, credential_id: str) -> OverloadedError:
        return OverloadedError(
            f"this node has no memory for another request of credential_id={credential_id!r}, "
            f"whose open requests hold {self._credential_bytes[credential_id]} bytes"
        )

    def transfer_bytes(self, reservation: Reservation, credential_id: str) -> None:
        with self._lock:
            byte_count = reservation.counted_bytes
            self._count_bytes(reservation, -byte_count)
            reservation.credential_id = credential_id
            self._count_bytes(reservation, byte_count)

    def release_bytes(self, reservation: Reservation) -> None:
        with self._lock:
            if reservation is self._exempt:
                self._exempt = None
                self._notify_waiters()
            elif reservation.counted_bytes:
                self._count_bytes(reservation, -reservation.counted_bytes)


class Reservation:
    """The memory of one request."""

    def __init__(
        self, budget: MemoryBudget, credential_id: str, part_type: str | None = None
    ) -> None:
        self._budget, self.credential_id, self.part_type = budget, credential_id, part_type
        self.counted_bytes, self._uncounted_bytes = 0, 0

    def try_reserve_bytes(self, byte_count: int) -> bool:
        if self._uncounted_bytes + byte_count <= UNCOUNTED_BYTES:
            self._uncounted_bytes += byte_count
            return True
        return self._budget.try_reserve_bytes(self, byte_count)

    async def reserve_bytes(self, byte_count: int) -> None:
        """Wait for room, or raise OverloadedError."""
        if not self.try_reserve_bytes(byte_count):
            await self._budget.wait_for_bytes(self, byte_count)
            self.reserve_bytes_now(byte_count)

    def reserve_bytes_now(self, byte_count: int) -> None:
        if not self.try_reserve_bytes(byte_count):
            raise self._budget.create_refusal(self.credential_id)

    def transfer_bytes(self, credential_id: str) -> None:
        self._budget.transfer_bytes(self, credential_id)

    def release_bytes(self) -> None:
        self._uncounted_bytes = 0
        self._budget.release_bytes(self)
