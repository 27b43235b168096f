"""Thread control for builds and searches."""

from __future__ import annotations

import functools
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from typing import Any, TypeVar

from threadpoolctl import ThreadpoolController

Item = TypeVar("Item")
Result = TypeVar("Result")

_blas_lock = threading.Lock()
_blas_limit = ExitStack()
_blas_user_count = 0


def map_in_threads(
    function: Callable[[Item], Result], items: Sequence[Item], thread_count: int
) -> list[Result]:
    """Apply `function` to `items`. Threads are created here, so they inherit the priority."""
    if min(thread_count, len(items)) <= 1:
        return [function(item) for item in items]
    with ThreadPoolExecutor(thread_count, "refbank-search") as executor:
        return list(executor.map(function, items))


def run_in_ranges(function: Callable[[int, int], None], count: int, thread_count: int) -> None:
    """Call `function(start, end)` on ranges that together cover `range(count)`."""
    size = max(1, count if thread_count == 1 else -(-count // (4 * thread_count)))
    map_in_threads(
        lambda start: function(start, min(start + size, count)), range(0, count, size), thread_count
    )


@functools.cache
def _get_controller() -> Any:
    return ThreadpoolController()


@contextmanager
def limit_blas_threads() -> Iterator[None]:
    """Keep BLAS single-threaded. The limit is process-wide, so the last user restores it."""
    global _blas_user_count
    with _blas_lock:
        if _blas_user_count == 0:
            _blas_limit.enter_context(_get_controller().limit(limits=1, user_api="blas"))
        _blas_user_count += 1
    try:
        yield
    finally:
        with _blas_lock:
            _blas_user_count -= 1
            if _blas_user_count == 0:
                _blas_limit.close()
