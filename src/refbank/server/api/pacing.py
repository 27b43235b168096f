"""The minimum transfer rate, below which a request or response body is abandoned."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable

from refbank.errors import UnavailableError

MIN_BYTES_PER_SECOND = 20_000
MAX_LAG_SECONDS = 15.0
_CHUNK_BYTES = 2**16


class SlowTransferError(UnavailableError):
    """The peer sends or reads below the minimum rate."""


def extend_deadline(deadline: float | None, byte_count: int, now: float) -> float:
    """Return when the next bytes are due. A fast start earns no time for a later stall."""
    limit = now + MAX_LAG_SECONDS
    return limit if deadline is None else min(deadline + byte_count / MIN_BYTES_PER_SECOND, limit)


class Pace:
    """Runs from the first `record_bytes` until `suspend`."""

    def __init__(self, timeout: asyncio.Timeout) -> None:
        self._timeout = timeout

    def record_bytes(self, byte_count: int) -> None:
        if not self._timeout.expired():
            now = asyncio.get_running_loop().time()
            self._timeout.reschedule(extend_deadline(self._timeout.when(), byte_count, now))

    def suspend(self) -> None:
        """Call it while the node, not its peer, delays the transfer."""
        self._timeout.reschedule(None)


@contextlib.asynccontextmanager
async def enforce_pace() -> AsyncIterator[Pace]:
    try:
        async with asyncio.timeout(None) as timeout:
            yield Pace(timeout)
    except TimeoutError:
        raise SlowTransferError(
            f"the body fell {MAX_LAG_SECONDS:g} s behind the minimum rate of "
            f"{MIN_BYTES_PER_SECOND} bytes/s"
        ) from None


async def write_paced(
    write_chunk: Callable[[memoryview], Awaitable[None]], buffers: Iterable[bytes | memoryview]
) -> None:
    """`write_chunk` must wait while the connection's buffer is full."""
    async with enforce_pace() as pace:
        for buffer in buffers:
            for start in range(0, len(buffer), _CHUNK_BYTES):
                pace.record_bytes(_CHUNK_BYTES)
                await write_chunk(memoryview(buffer)[start : start + _CHUNK_BYTES])
