"""Keeps BLAS single-threaded while an index is trained, and then restores the program's setting.

Training multiplies small matrices on threads of its own. OpenBLAS's threads would serialize those
calls and spin at normal priority, and its thread count can be set only for the whole process.
"""

from __future__ import annotations

import functools
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from threadpoolctl import ThreadpoolController

from refbank.forks import hold_during_forks, reset_after_forks

_lock = threading.Lock()
_user_count = 0
_original_counts: dict[Any, int] = {}  # by library controller


@functools.cache
def _list_libraries() -> list[Any]:
    return list(ThreadpoolController().select(user_api="blas").lib_controllers)


def _set_thread_counts(counts: dict[Any, int]) -> None:
    """threadpoolctl ignores all other threads for as long as the first one to set a count lives."""

    def set_counts() -> None:
        for library, count in counts.items():
            library.set_num_threads(count)

    if counts:
        thread = threading.Thread(target=set_counts, name="refbank-blas")
        thread.start()
        thread.join()


def _restore_thread_counts() -> None:
    """A count that the program has changed meanwhile stays."""
    global _user_count, _original_counts
    counts, _original_counts, _user_count = _original_counts, {}, 0
    _set_thread_counts({key: count for key, count in counts.items() if key.num_threads == 1})


@contextmanager
def limit_blas_threads() -> Iterator[None]:
    """Keep BLAS single-threaded until the last concurrent user leaves."""
    global _user_count, _original_counts
    with _lock:
        if _user_count == 0:
            counts = {library: library.num_threads or 1 for library in _list_libraries()}
            _original_counts = {key: count for key, count in counts.items() if count > 1}
            _set_thread_counts(dict.fromkeys(_original_counts, 1))
        _user_count += 1
    try:
        yield
    finally:
        with _lock:
            _user_count -= 1
            if _user_count == 0:
                _restore_thread_counts()


hold_during_forks(_lock)
reset_after_forks(_restore_thread_counts)
