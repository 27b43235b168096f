import threading
import weakref

import pytest

from refbank.thread_pool import ThreadPool


def test_sequential_tasks_share_one_thread_and_concurrent_ones_get_their_own():
    with ThreadPool(3, "test") as pool:
        assert len({pool.submit(threading.get_ident).result() for _ in range(50)}) == 1
        barrier = threading.Barrier(3, timeout=60)
        assert sorted(pool.map(lambda _: barrier.wait(), range(6))) == [0, 0, 1, 1, 2, 2]
        with pytest.raises(ZeroDivisionError):
            pool.submit(divmod, 1, 0).result()
    with pytest.raises(RuntimeError, match="closed"):
        pool.submit(print)


def test_shutdown_cancels_waiting_tasks_on_request():
    pool, started, released = ThreadPool(1, "test"), threading.Event(), threading.Event()
    running = pool.submit(lambda: started.set() or released.wait())
    waiting = pool.submit(print)
    started.wait()
    pool.shutdown(wait=False, cancel_futures=True)
    released.set()
    assert (running.result(), waiting.cancelled()) == (True, True)


def test_idle_thread_keeps_neither_its_last_result_nor_its_pool():
    pool = ThreadPool(1, "test")
    result = weakref.ref(pool.submit(threading.Event).result())
    thread = pool.submit(threading.current_thread).result()
    assert result() is None
    del pool
    thread.join(60)
    assert not thread.is_alive()
