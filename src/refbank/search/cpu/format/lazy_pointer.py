"""A pointer to arrays that are derived at load time, and without which a search is only slower."""

from __future__ import annotations

import threading
from collections.abc import Callable
from typing import Any

from refbank.compute.structs import Struct, StructType


class LazyPointer:
    """`record` holds null, and then for good the address of one struct. It is never stored."""

    def __init__(self, pointer_type: StructType) -> None:
        self.record, self._type = pointer_type.allocate(1), pointer_type
        self._target: Struct | None = None
        self._lock = threading.Lock()

    def __reduce__(self) -> tuple[Any, ...]:
        return LazyPointer, (self._type,)

    @property
    def is_set(self) -> bool:
        return self._target is not None

    def derive_target(self, derive: Callable[[], Struct]) -> None:
        """Point to the result of `derive`, unless the pointer is set or another thread sets it."""
        if not self.is_set and self._lock.acquire(blocking=False):
            try:
                if not self.is_set:
                    self._target = derive()
                    self.record["target"] = self._target.address
            finally:
                self._lock.release()
