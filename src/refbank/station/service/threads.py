"""The threads of the service's blocking calls. Its event loop never touches a disk."""

from __future__ import annotations

import asyncio
from collections.abc import Callable
from typing import ParamSpec, TypeVar

from refbank.thread_pool import ThreadPool

P = ParamSpec("P")
T = TypeVar("T")

_THREAD_COUNT = 32  # for each function


class CallThreads:
    """Each function has its own pool, so that its waiting calls block no other function."""

    def __init__(self) -> None:
        self._pools: dict[str, ThreadPool] = {}

    def close(self) -> None:
        """Wait for the running calls, and drop the queued ones."""
        for wait in False, True:
            for pool in self._pools.values():
                pool.shutdown(wait, cancel_futures=True)

    async def run_call(self, function: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> T:
        if (name := function.__name__) not in self._pools:
            self._pools[name] = ThreadPool(_THREAD_COUNT, name)
        return await asyncio.wrap_future(self._pools[name].submit(function, *args, **kwargs))
