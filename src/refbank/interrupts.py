"""Locks that stay usable after a signal handler has raised on a thread that holds them."""

from __future__ import annotations

import operator
import threading
from concurrent.futures import Future
from typing import TYPE_CHECKING, TypeVar

T = TypeVar("T")


class NativeEntryCondition(threading.Condition):
    """The base class enters and exits in Python, where a KeyboardInterrupt leaves the lock held."""

    if not TYPE_CHECKING:
        __enter__ = property(operator.attrgetter("_lock.__enter__"))
        __exit__ = property(operator.attrgetter("_lock.__exit__"))


def make_interruptible(future: Future[T]) -> Future[T]:
    """Keep an interrupted wait for `future` from blocking the thread that finishes it for good.

    That thread may already use the future, so its condition keeps the same lock.
    """
    future._condition.__class__ = NativeEntryCondition
    return future
