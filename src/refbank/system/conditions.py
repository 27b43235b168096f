"""A condition variable for threads on which a signal handler may raise."""

from __future__ import annotations

import operator
import threading
from typing import TYPE_CHECKING


class InterruptibleCondition(threading.Condition):
    """The base class enters and exits in Python, where a KeyboardInterrupt leaves the lock held."""

    def __init__(self) -> None:
        self.native_lock = threading.RLock()
        super().__init__(self.native_lock)

    if not TYPE_CHECKING:
        __enter__ = property(operator.attrgetter("native_lock.__enter__"))
        __exit__ = property(operator.attrgetter("native_lock.__exit__"))
