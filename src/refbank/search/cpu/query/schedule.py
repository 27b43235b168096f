"""Distributes the tasks of a search among any number of threads.

A search is a sequence of steps, each of which is a range of independent tasks. The thread that
completes a step's last task publishes the next step. A thread therefore waits only for tasks that
are running: one that starts late joins the current step, and one that never starts is not missed.
A thread keeps no state between tasks, so it may also leave after a time slice, and take the tasks
of another search while it would wait.
"""

from __future__ import annotations

from numba import int64

from refbank.compute.atomics import (
    compare_and_swap,
    load_atomically,
    relax_core,
    store_atomically,
    subtract_atomically,
)
from refbank.compute.compiler import compile_inline
from refbank.compute.structs import Pointer, StructPointer, cast_pointer
from refbank.search.cpu.query.workspace import SCHEDULE
from refbank.search.cpu.runtime.cancellation import poll_cancellation, sleep_microseconds

FINISHED = -1  # in place of a step's number of tasks
# An idle thread polls for about as long as a sleep and its wake-up cost, and then sleeps. Its
# sleeps lengthen, because a thread that has lost its core can hold a task for a long time.
SPIN_COUNT = 8000
SLEEP_STEP_MICROSECONDS, MAX_SLEEP_MICROSECONDS = 20, 1000
NEVER = 2**62  # as a time or a number of tasks
_UNCLAIMED, _INCOMPLETE, _ACTIVE, _CPU = map(
    list(SCHEDULE.fields).index, ("unclaimed", "incomplete", "active_count", "cpu_nanoseconds")
)


@compile_inline
def _get_counter(schedule: StructPointer, index: int) -> Pointer:
    return cast_pointer(schedule, int64) + index


@compile_inline
def add_active_threads(schedule: StructPointer, count: int) -> None:
    subtract_atomically(_get_counter(schedule, _ACTIVE), -count)


@compile_inline
def count_threads(search: StructPointer) -> int:
    return int(max(search.thread_count, load_atomically(_get_counter(search.schedule, _ACTIVE))))


@compile_inline
def add_cpu_time(schedule: StructPointer, nanoseconds: int) -> None:
    subtract_atomically(_get_counter(schedule, _CPU), -nanoseconds)


@compile_inline
def count_unclaimed_tasks(schedule: StructPointer) -> int:
    """Return `FINISHED` after the last step."""
    return int(load_atomically(_get_counter(schedule, _UNCLAIMED)))


@compile_inline
def select_search(searches: StructPointer, count: int) -> int:
    """Return the index of the first search with unclaimed tasks, `count` if none, or `FINISHED`."""
    selected = FINISHED
    for index in range(count):
        task_count = count_unclaimed_tasks(searches[index].schedule)
        if task_count > 0:
            return index
        if task_count == 0:
            selected = count
        elif searches[index].is_awaited:
            return FINISHED
    return selected


@compile_inline
def wait_for_tasks(search: StructPointer, poll_count: int) -> None:
    if poll_count < SPIN_COUNT:
        relax_core()
    else:
        poll_cancellation(search)
        sleep_time = (poll_count + 1 - SPIN_COUNT) * SLEEP_STEP_MICROSECONDS
        sleep_microseconds(min(sleep_time, MAX_SLEEP_MICROSECONDS))


@compile_inline
def claim_tasks(search: StructPointer, max_size: int) -> tuple[int, int]:
    """Return the start and end of some unclaimed tasks, if there are any.

    Ranges shrink towards the end of a step (guided self-scheduling), so threads finish together.
    With a time slice they also start small, since the time of the step's tasks is not known yet.
    """
    schedule = search.schedule
    while True:
        count = count_unclaimed_tasks(schedule)
        if count <= 0:
            return 0, 0
        # The other fields may be those of another step, which affects only the balance.
        size, thread_count, start = count, count_threads(search), schedule.task_count - count
        if thread_count > 1:
            limit = schedule.claim_limit
            size = min(count // (2 * thread_count), limit - start % limit)
        if search.slice_nanoseconds:
            size = min(size, max_size, 1 + 3 * start)
        size = 1 if start < schedule.large_task_count else max(size, 1)
        if compare_and_swap(_get_counter(schedule, _UNCLAIMED), count, count - size):
            start = schedule.task_count - count
            return start, start + size


@compile_inline
def complete_tasks(schedule: StructPointer, count: int) -> bool:
    """Return whether these were the step's last tasks. If so, call `publish_step`."""
    return bool(subtract_atomically(_get_counter(schedule, _INCOMPLETE), count) == 0)


@compile_inline
def publish_step(schedule: StructPointer, task_count: int) -> None:
    """Offer a positive `task_count` to all threads, or end the search with `FINISHED`."""
    schedule.task_count = schedule.incomplete = task_count
    store_atomically(_get_counter(schedule, _UNCLAIMED), task_count)
