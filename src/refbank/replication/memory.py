"""Keeps the loading of shards from exhausting the machine's memory."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from contextlib import contextmanager

from refbank.errors import UnavailableError
from refbank.system.memory import read_available_memory_bytes


class MemoryGuard:
    """The placement budgets one version of each bank, but drafts and old versions add to that."""

    def __init__(self, release_memory: Callable[[], None]) -> None:
        self._release_memory = release_memory
        self._reserved_bytes = 0

    @contextmanager
    def reserve_bytes(self, byte_count: int) -> Iterator[None]:
        """Raise UnavailableError unless the load leaves as much memory free as it takes."""
        needed_bytes = self._reserved_bytes + 2 * byte_count
        if read_available_memory_bytes() < needed_bytes:
            self._release_memory()
            if read_available_memory_bytes() < needed_bytes:
                raise UnavailableError(f"too little free memory for a shard of {byte_count} bytes")
        self._reserved_bytes += byte_count
        try:
            yield
        finally:
            self._reserved_bytes -= byte_count
