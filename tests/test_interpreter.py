"""What free-threaded CPython needs. `make test-free-threaded` runs these tests on it."""

import subprocess
import sys
import weakref
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from refbank.interpreter import IS_FREE_THREADED, PollingLock
from refbank.testing.waiting import wait_until
from refbank.thread_pool import ThreadPool


def test_no_module_of_a_node_enables_the_gil():
    code = (
        "import refbank.cli.main, refbank.server.main, refbank.interpreter as interpreter;"
        "print(interpreter.is_gil_enabled())"
    )
    output = subprocess.check_output([sys.executable, "-c", code], text=True)
    assert output.strip() == str(not IS_FREE_THREADED)


@pytest.mark.parametrize("module", ["server.main", "banks.subtask_worker", "station"])
def test_no_thread_is_the_first_to_use_a_lazy_module_of_numpy(module):
    code = f"import refbank.{module}, numpy; assert {{'ma', 'random'}} <= vars(numpy).keys()"
    subprocess.run([sys.executable, "-c", code], check=True)


def test_array_that_an_idle_thread_created_is_freed():
    arrays = []
    with ThreadPool(1, "test") as pool:
        pool.submit(lambda: arrays.append(np.zeros(10))).result()
        reference = weakref.ref(arrays.pop())
        wait_until(lambda: reference() is None)


def test_polling_lock_excludes_other_threads():
    lock, counts = PollingLock(), [0]

    def increment_count(_):
        for _ in range(200):
            with lock:
                count = counts[0]
                np.zeros(2**14).sum()  # It releases the GIL.
                counts[0] = count + 1

    with ThreadPoolExecutor(8) as threads:
        list(threads.map(increment_count, range(8)))
    assert counts == [1600]
