"""Thread control for builds and searches."""

from __future__ import annotations

import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, Protocol, TypeVar

from refbank.system.cores import claim_core
from refbank.thread_pool import ThreadPool

# About a millisecond of work on rows, which amortizes handing it to a thread.
MIN_THREAD_ROWS = 2048

Item = TypeVar("Item")
Result = TypeVar("Result")


class Slice(Protocol):
    """Works on a job. Any number of threads may call it, also after the job has finished."""

    thread_count: int  # that the job plans for; any number may call it

    @property
    def cpu_seconds(self) -> float:
        """Of all threads, including those that are still in a call."""

    def __call__(self, seconds: float, other_jobs: Sequence[Any] = ()) -> bool:
        """Work for about `seconds`, and return whether the job is finished.

        The thread works on the slices `other_jobs` while this job has no task for it. Only the
        thread that has started this job then returns as soon as it is finished.
        """

    def prepare_call(self, seconds: float, other_jobs: Sequence[Any]) -> Callable[[], bool]:
        """Return one such call for a joining thread, which then needs almost no Python to start."""


JobRunner = Callable[[Slice], None]  # returns once one of the calls has returned True

_pools = threading.local()


def _get_executor(thread_count: int) -> ThreadPool:
    """Return the calling thread's own pool, whose threads inherit its priority and end with it."""
    if getattr(_pools, "thread_count", None) != thread_count:
        _pools.thread_count = thread_count
        _pools.executor = ThreadPool(thread_count, "refbank-search")
    executor: ThreadPool = _pools.executor
    return executor


def map_in_threads(
    function: Callable[[Item], Result], items: Sequence[Item], thread_count: int
) -> list[Result]:
    """Apply `function` to `items` on at most `thread_count` threads."""
    if min(thread_count, len(items)) <= 1:
        return [function(item) for item in items]
    map_items = getattr(_pools, "map_items", None) or _get_executor(thread_count).map
    return list(map_items(function, items))


def run_on_threads(function: Callable[[int], object], call_count: int, thread_count: int) -> None:
    """Call `function(number)` concurrently for each number below `call_count` <= `thread_count`.

    The calls share one job, which any of them can complete. Those that have not started by then
    may be skipped.
    """
    if call_count <= 1 or getattr(_pools, "map_items", None):
        map_in_threads(function, range(call_count), thread_count)
        return
    executor, used_cores = _get_executor(thread_count), set[int]()

    def run_on_own_core(number: int) -> None:
        claim_core(used_cores)
        function(number)

    claim_core(used_cores)
    futures = [executor.submit(run_on_own_core, number) for number in range(1, call_count)]
    try:
        function(0)
    finally:
        for future in [future for future in futures if not future.cancel()]:
            future.result()


@contextmanager
def redirect_threads(
    map_items: Callable[..., Iterable[Any]],
    run_job: JobRunner | None = None,
    end_slice: Callable[[], None] | None = None,
) -> Iterator[None]:
    """Run the calling thread's parallel work through `map_items` instead of its own pool.

    With `run_job`, its searches run in time slices, on whichever threads that function chooses.
    `yield_thread` calls `end_slice`.
    """
    previous = getattr(_pools, "map_items", None), get_job_runner()
    previous_end_slice = getattr(_pools, "end_slice", None)
    _pools.map_items, _pools.run_job, _pools.end_slice = map_items, run_job, end_slice
    try:
        yield
    finally:
        _pools.map_items, _pools.run_job = previous
        _pools.end_slice = previous_end_slice


def yield_thread() -> None:
    """Let a scheduler run more urgent searches on the calling thread, which must hold no lock."""
    if (end_slice := getattr(_pools, "end_slice", None)) is not None:
        end_slice()


def get_job_runner() -> JobRunner | None:
    return getattr(_pools, "run_job", None)


def run_in_ranges(
    function: Callable[[int, int], None], count: int, min_size: int, thread_count: int
) -> None:
    """Call `function(start, end)` on ranges of at least `min_size` that cover `range(count)`."""
    size = max(min_size, count if thread_count == 1 else -(-count // (2 * thread_count)))
    map_in_threads(
        lambda start: function(start, min(start + size, count)), range(0, count, size), thread_count
    )
