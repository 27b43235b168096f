"""What differs on free-threaded CPython, which has no global interpreter lock (GIL)."""

from __future__ import annotations

import contextlib
import queue
import sys
import sysconfig
import threading
import time
from contextlib import AbstractContextManager
from typing import TypeVar

T = TypeVar("T")

IS_FREE_THREADED = bool(sysconfig.get_config_var("Py_GIL_DISABLED"))
# Such an interpreter frees an object only on the thread that created it, once that thread runs. An
# idle thread would keep the gigabytes of an unloaded index.
_IDLE_TIMEOUT_SECONDS = 0.25 if IS_FREE_THREADED else None
# The first polls take about 40 microseconds. The sleeps lengthen, since the holder may lack a core.
_SPIN_COUNT, _BACKOFF_STEP_SECONDS, _MAX_BACKOFF_SECONDS = 300, 50e-6, 0.002


def is_gil_enabled() -> bool:
    """A free-threaded interpreter enables it too, if an extension module requires that."""
    return bool(getattr(sys, "_is_gil_enabled", lambda: True)())


def wait_for_item(items: queue.SimpleQueue[T]) -> T:
    """Like `items.get()`, but the waiting thread still frees the objects that it has created."""
    while True:
        with contextlib.suppress(queue.Empty):
            return items.get(timeout=_IDLE_TIMEOUT_SECONDS)


class PollingLock:
    """A lock without a queue, for short sections that are entered thousands of times a second.

    Once a thread has waited 1 ms for a `threading.Lock`, each release passes that lock to a
    sleeping waiter. It then stays held during each wake-up, and the queue may never empty again.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()

    def __enter__(self) -> None:
        poll_count = 0
        while not self._lock.acquire(blocking=False):
            if (poll_count := poll_count + 1) > _SPIN_COUNT:
                seconds = (poll_count - _SPIN_COUNT) * _BACKOFF_STEP_SECONDS
                time.sleep(min(seconds, _MAX_BACKOFF_SECONDS))

    def __exit__(self, *_: object) -> None:
        self._lock.release()


def create_contended_lock() -> AbstractContextManager[object]:
    """With a GIL, a lock is rarely contended, and polling would only delay its holder."""
    return threading.Lock() if is_gil_enabled() else PollingLock()
