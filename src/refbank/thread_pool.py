"""The thread pool of all code that runs inside a user's program.

`ThreadPoolExecutor` refuses tasks once the main thread has returned, although other threads keep
the program alive, and in a forked child it waits forever for the parent's threads.
"""

from __future__ import annotations

import atexit
import contextlib
import functools
import queue
import threading
import weakref
from collections.abc import Callable
from concurrent.futures import Executor, Future
from typing import Any, ParamSpec, TypeVar

from refbank.forks import reset_after_forks
from refbank.interpreter import wait_for_item
from refbank.interrupts import make_interruptible

P = ParamSpec("P")
T = TypeVar("T")


class _Workers:
    """The part of a pool that its threads refer to, so that they do not keep the pool alive."""

    def __init__(self) -> None:
        self.is_closed = False
        self.reset()

    def reset(self) -> None:
        self.lock = threading.Lock()
        self.threads: list[threading.Thread] = []
        self.tasks: queue.SimpleQueue[tuple[Future[Any], Callable[[], Any]] | None]
        self.tasks = queue.SimpleQueue()
        self.unfinished_count = 0

    def run_tasks(self, initializer: Callable[[], object] | None) -> None:
        if initializer is not None:
            initializer()
        while self._run_next_task():
            pass
        self.tasks.put(None)  # for the next thread

    def _run_next_task(self) -> bool:
        if (task := wait_for_item(self.tasks)) is None:
            return False
        future, call = task
        finish: Callable[[], None] | None = None
        if future.set_running_or_notify_cancel():
            try:
                finish = functools.partial(future.set_result, call())
            except BaseException as error:
                finish = functools.partial(future.set_exception, error)
        with self.lock:  # First, so that the caller's next task finds this thread idle.
            self.unfinished_count -= 1
        if finish is not None:
            finish()
        del task, future, call, finish  # An error's traceback refers to this frame.
        return True

    def request_stop(self) -> None:
        """Takes no lock, because the garbage collector may call it on any thread."""
        self.is_closed = True
        self.tasks.put(None)

    def close(self, *, wait: bool, cancel_futures: bool) -> None:
        cancelled = []
        with self.lock:
            with contextlib.suppress(queue.Empty):
                while cancel_futures:
                    cancelled.append(self.tasks.get_nowait())
            self.request_stop()
        for future, _ in filter(None, cancelled):
            future.cancel()
        for thread in self.threads if wait else ():
            thread.join()


_all_workers: weakref.WeakSet[_Workers] = weakref.WeakSet()


class ThreadPool(Executor):
    """Starts up to `thread_count` threads on demand. They end when the pool is closed or freed."""

    def __init__(
        self, thread_count: int, name: str, initializer: Callable[[], object] | None = None
    ) -> None:
        self._thread_count, self._name, self._initializer = thread_count, name, initializer
        self._workers = _Workers()
        _all_workers.add(self._workers)
        weakref.finalize(self, self._workers.request_stop).atexit = False

    def submit(self, function: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        future: Future[T] = make_interruptible(Future())
        workers = self._workers
        with workers.lock:
            if workers.is_closed:
                raise RuntimeError(f"the thread pool {self._name!r} is closed")
            if len(workers.threads) < min(workers.unfinished_count + 1, self._thread_count):
                thread = threading.Thread(
                    target=workers.run_tasks,
                    args=[self._initializer],
                    name=f"{self._name}_{len(workers.threads)}",
                    daemon=True,
                )
                thread.start()
                workers.threads.append(thread)
            workers.unfinished_count += 1
            workers.tasks.put((future, functools.partial(function, *args, **kwargs)))
        return future

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        self._workers.close(wait=wait, cancel_futures=cancel_futures)


@atexit.register
def _close_all_pools() -> None:
    """Runs after the last non-daemon thread. Native code must not outlive its libraries."""
    for wait in False, True:
        for workers in list(_all_workers):
            workers.close(wait=wait, cancel_futures=False)


def _reset_all_pools() -> None:
    for workers in _all_workers:
        workers.reset()


reset_after_forks(_reset_all_pools)
