"""A signal handler's exception in the wait for a future leaves the thread behind it usable."""

import asyncio
import contextlib
import itertools
import sys
import threading
import time

import pytest

from refbank import Client, forks
from refbank.thread_pool import ThreadPool


@contextlib.contextmanager
def open_pool():
    pool = ThreadPool(1, "test")
    yield lambda: pool.submit(time.sleep, 0.01)


@contextlib.contextmanager
def open_client():
    """Its calls send no request. A blocked event loop could not close it."""
    client = Client(["http://127.0.0.1:1"], "token")
    yield lambda: client.submit_call(lambda _: asyncio.sleep(0.01))
    client.close()


@pytest.mark.parametrize("open_executor", [open_pool, open_client])
def test_an_interrupt_at_any_step_of_a_wait_blocks_no_later_call(open_executor):
    def raise_interrupt(_, event, __):
        if event in ("call", "c_return") and next(event_indices) == signal_index:
            raise KeyboardInterrupt

    with open_executor() as submit_call:
        for signal_index in itertools.count():  # noqa: B007
            future, event_indices = submit_call(), itertools.count()
            # An interrupt within Condition.wait can skip the lock's reacquisition.
            with contextlib.suppress(KeyboardInterrupt, RuntimeError):
                sys.setprofile(raise_interrupt)
                future.result()
                sys.setprofile(None)
                break
            submit_call().result(timeout=30)
    assert signal_index > 2


def test_a_fork_waits_without_the_gil_for_a_call_that_would_block_it(monkeypatch):
    def stall_call():
        is_stalled.set()
        is_thawed.wait()

    def check_page_fault(thread_id):
        assert not is_in_page_fault(thread_id)  # It waits in a system call.
        checked_ids.append(thread_id)
        return len(checked_ids) < 5

    calls, is_stalled, is_thawed = forks._SqliteCalls(), threading.Event(), threading.Event()
    is_in_page_fault, checked_ids = forks._is_in_page_fault, []
    monkeypatch.setattr(forks, "_CALL_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(forks, "_is_in_page_fault", check_page_fault)
    (thread := threading.Thread(target=calls.run_call, args=[stall_call], daemon=True)).start()
    is_stalled.wait()
    calls.pause_calls()
    is_thawed.set()
    assert checked_ids == [thread.ident] * 5
