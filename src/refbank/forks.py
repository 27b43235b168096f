"""Process-wide state that a forked child must not inherit.

A child has only the thread that forked, so the locks and tasks of all others never end there.
"""

from __future__ import annotations

import os
import sys
from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import TYPE_CHECKING, Any

__all__ = ["cached_property", "hold_during_forks", "reset_after_forks"]

if TYPE_CHECKING or sys.version_info >= (3, 12):
    from functools import cached_property
else:

    class cached_property:
        """`functools.cached_property` without Python 3.11's lock, which all instances share."""

        def __init__(self, compute):
            self._compute, self.__doc__ = compute, compute.__doc__

        def __get__(self, instance, owner=None):
            if instance is None:
                return self
            return vars(instance).setdefault(self._compute.__name__, self._compute(instance))


def reset_after_forks(reset: Callable[[], object]) -> None:
    """Call `reset` in each forked child."""
    if hasattr(os, "register_at_fork"):  # Windows does not fork.
        os.register_at_fork(after_in_child=reset)


def hold_during_forks(lock: AbstractContextManager[Any]) -> None:
    """Make each fork wait for `lock`, so that the child inherits consistent state."""

    def release_lock() -> None:
        lock.__exit__(None, None, None)

    if hasattr(os, "register_at_fork"):
        os.register_at_fork(
            before=lock.__enter__, after_in_parent=release_lock, after_in_child=release_lock
        )
