"""Runs a summary's parallel work on threads that pause while a live part is searched."""

from __future__ import annotations

import functools
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from typing import Any

from refbank.compute.threads import Slice, redirect_threads
from refbank.system.priority import lower_thread_priority, yield_to_live_parts
from refbank.thread_pool import ThreadPool

# A low priority alone leaves these threads a quarter of each core that a live part needs.
_SLICE_SECONDS = 0.002


def _run_slices(run_slice: Slice) -> None:
    yield_to_live_parts()
    while not run_slice(_SLICE_SECONDS):
        yield_to_live_parts()


def _run_item(function: Callable[[Any], Any], item: object) -> Any:
    yield_to_live_parts()
    with redirect_threads(map, _run_slices):
        return function(item)


@contextmanager
def use_background_threads(thread_count: int) -> Iterator[None]:
    """Applies to the searches, index builds and selections that the calling thread starts."""
    with ThreadPool(thread_count, "refbank-summary", lower_thread_priority) as executor:

        def map_items(function: Callable[[Any], Any], items: Iterable[Any]) -> Iterable[Any]:
            return executor.map(functools.partial(_run_item, function), items)

        def run_job(run_slice: Slice) -> None:
            list(executor.map(_run_slices, [run_slice] * thread_count))

        with redirect_threads(map_items, run_job):
            yield
