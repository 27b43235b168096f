"""Distributes the tasks of a search among any number of threads.

A search is a sequence of steps, each of which is a range of independent tasks. The thread that
completes a step's last task publishes the next step. A thread therefore waits only for tasks that
are running: one that starts late joins the current step, and one that never starts is not missed.
A thread keeps no state between tasks, so it may also leave after a time slice.
"""

from __future__ import annotations

from numba import int64

from refbank.search.cpu.query.workspace import SCHEDULE
from refbank.search.cpu.runtime.atomics import (
    compare_and_swap,
    load_atomically,
    store_atomically,
    subtract_atomically,
)
from refbank.search.cpu.runtime.cancellation import (
    poll_cancellation,
    read_clock,
    sleep_microseconds,
)
from refbank.search.cpu.runtime.compiler import compile_inline
from refbank.search.cpu.runtime.structs import Pointer, StructPointer, cast_pointer

FINISHED = -1  # in place of a step's number of tasks
# An idle thread polls for about as long as a sleep and its wake-up cost, and then sleeps. Its
# sleeps lengthen, because a thread that has lost its core can hold a task for a long time.
SPIN_COUNT = 50_000
SLEEP_STEP_MICROSECONDS, MAX_SLEEP_MICROSECONDS = 20, 1000
NEVER = 2**62  # as a time or a number of tasks
_UNCLAIMED, _INCOMPLETE, _ACTIVE = map(
    list(SCHEDULE.fields).index, ("unclaimed", "incomplete", "active_count")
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
def claim_tasks(search: StructPointer, max_size: int, stop_time: int) -> tuple[int, int]:
    """Return the start and end of some tasks; none once the search ends, or at `stop_time`.

    Ranges shrink towards the end of a step (guided self-scheduling), so threads finish together.
    With a time slice they also start small, since the time of the step's tasks is not known yet.
    """
    schedule, poll_count, sleep_time = search.schedule, 0, 0
    unclaimed = _get_counter(schedule, _UNCLAIMED)
    while True:
        count = load_atomically(unclaimed)
        if count == FINISHED:
            return 0, 0
        if count:
            # The other fields may be those of another step, which affects only the balance.
            size, thread_count = count, count_threads(search)
            if thread_count > 1:
                size = min(count // (2 * thread_count), schedule.claim_limit)
            if stop_time != NEVER:
                size = min(size, max_size, 1 + 3 * (schedule.task_count - count))
            size = 1 if schedule.task_count - count < schedule.large_task_count else max(size, 1)
            if compare_and_swap(unclaimed, count, count - size):
                start = schedule.task_count - count
                return start, start + size
        elif poll_count < SPIN_COUNT:
            poll_count += 1
        elif stop_time != NEVER and read_clock() >= stop_time:
            return 0, 0
        else:
            poll_cancellation(search)
            sleep_time = min(sleep_time + SLEEP_STEP_MICROSECONDS, MAX_SLEEP_MICROSECONDS)
            sleep_microseconds(sleep_time)


@compile_inline
def complete_tasks(schedule: StructPointer, count: int) -> bool:
    """Return whether these were the step's last tasks. If so, call `publish_step`."""
    return bool(subtract_atomically(_get_counter(schedule, _INCOMPLETE), count) == 0)


@compile_inline
def publish_step(schedule: StructPointer, task_count: int) -> None:
    """Offer a positive `task_count` to all threads, or end the search with `FINISHED`."""
    schedule.task_count = schedule.incomplete = task_count
    store_atomically(_get_counter(schedule, _UNCLAIMED), task_count)
