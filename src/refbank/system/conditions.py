"""A condition variable for threads on which a signal handler may raise."""

from __future__ import annotations

import threading

from refbank.interrupts import NativeEntryCondition


class InterruptibleCondition(NativeEntryCondition):
    def __init__(self) -> None:
        self.native_lock = threading.RLock()
        super().__init__(self.native_lock)
