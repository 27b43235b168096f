"""A station works inside other people's programs, and leaves their state alone."""

import os
import signal
import subprocess
import sys
import textwrap
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import threadpoolctl

from refbank.concurrency import create_event_loop
from refbank.system.blas import limit_blas_threads
from refbank.system.files import lock_directory
from refbank.testing import LocalCluster

PRELUDE = """
import os, sys, threading, time
from pathlib import Path

def sample_patches(count, seed):
    import numpy as np
    basis = np.random.default_rng(0).standard_normal((6, 64))
    return (np.random.default_rng(seed).standard_normal((count, 6)) @ basis).astype(np.float32)

def open_station(name, scoring):
    from refbank import Client, Station
    client = Client.from_config(sys.argv[1])
    options = {"station_id": name, "state_directory": Path(name), "thread_count": 2}
    station = Station(client, "door", scoring=scoring, **options)
    station.wait_until_ready(200)
    station.calibrate_threshold([sample_patches(400, 100 + index) for index in range(19)], 0.05)
    return client, station

def check_verdict(station):
    verdict = station.inspect_part(sample_patches(400, 7) + 30)
    assert verdict.outcome == "fail", verdict

def check_update(client, station):
    station.add_approved_patches(sample_patches(20, 8))
    station.sync_contributions()
    receipt = client.submit_contribution(
        "door", sample_patches(20, os.getpid()), station_id=f"other-{os.getpid()}", sequence=1,
        skip_review=True,
    )
    version = client.wait_until_published(receipt, 200)
    while station.inspect_part(sample_patches(400, 7)).version < version:
        time.sleep(0.05)
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with (
        LocalCluster(tmp_path_factory.mktemp("cluster"), 1) as cluster,
        cluster.create_client() as client,
    ):
        functions = {}
        exec(PRELUDE, functions)
        client.create_part_type("door", dimension=64, capacity=6000)
        rows = functions["sample_patches"](6000, 1)
        receipt = client.submit_contribution("door", rows, station_id="seed", sequence=1)
        client.wait_until_published(receipt, 300)
        yield cluster


@pytest.fixture
def run_program(cluster, tmp_path):
    def run_program(source):
        (tmp_path / "program.py").write_text(PRELUDE + textwrap.dedent(source))
        command = [sys.executable, "program.py", cluster.client_config_path]
        result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=300)
        assert (result.returncode, result.stdout) == (0, "done\n"), result.stderr

    return run_program


@pytest.mark.parametrize("scoring", ["local", "cluster"])
@pytest.mark.parametrize("opens_early", [True, False])
def test_station_works_after_the_main_thread_has_returned(run_program, scoring, opens_early):
    run_program(f"""
        name = "late-{scoring}-{opens_early}"
        opened = open_station(name, {scoring!r}) if {opens_early} else None

        def inspect_parts():
            threading.main_thread().join()
            client, station = opened or open_station(name, {scoring!r})
            check_verdict(station)
            check_update(client, station)
            print("done")

        threading.Thread(target=inspect_parts).start()
    """)


def test_stations_work_in_and_beside_a_worker_that_was_forked_while_locks_were_held(run_program):
    run_program("""
        from numba.core.compiler_lock import global_compiler_lock
        from refbank.system import priority

        client, station = open_station("parent", "local")
        check_verdict(station)
        is_held, is_forked = threading.Event(), threading.Event()

        def hold_locks():
            with priority.get_gate()._lock, station._sync_lock:
                with global_compiler_lock:
                    is_held.set()
                    time.sleep(0.3)
                is_forked.wait()

        threading.Thread(target=hold_locks).start()
        is_held.wait()
        if (child_id := os.fork()) == 0:
            with client, station, global_compiler_lock:
                assert "parent process" in station.inspect_part(sample_patches(400, 7)).reason
            check_verdict(open_station("child", "local")[1])
            sys.exit()
        is_forked.set()
        assert os.waitpid(child_id, 0)[1] == 0
        check_update(client, station)
        try:
            open_station("parent", "cluster")
        except Exception as error:
            assert "another Station" in str(error)
            print("done")
    """)


def test_fork_waits_for_the_sqlite_calls_of_a_station(run_program):
    run_program("""
        import sqlite3
        from refbank import forks

        forks._CALL_TIMEOUT_SECONDS = forks._PAUSE_SECONDS = 200  # The machine may be slow.
        connect, running_calls, stopping = sqlite3.connect, [], threading.Event()

        def delay_statement(statement):
            running_calls.append(statement)
            time.sleep(0.002)
            running_calls.pop()

        def connect_with_delay(*arguments, **options):
            connection = connect(*arguments, **options)
            connection.set_trace_callback(delay_statement)
            return connection

        def repeat_call(function):
            while not stopping.wait(0.01):
                function()

        sqlite3.connect = connect_with_delay
        client, station = open_station("busy", "cluster")
        functions = [
            lambda: station.add_approved_patches(sample_patches(20, 8)),
            lambda: check_verdict(station),
            station.list_verdicts,
        ]
        threads = [threading.Thread(target=repeat_call, args=[f], daemon=True) for f in functions]
        for thread in threads:
            thread.start()
        for _ in range(60):
            while not running_calls:
                time.sleep(0.001)
            if (child_id := os.fork()) == 0:
                os._exit(forks.run_sqlite_call(len, running_calls))
            assert os.waitpid(child_id, 0)[1] == 0
        stopping.set()
        for thread in threads:
            thread.join()
        station.close()
        print("done")
    """)


def test_stalled_sqlite_call_blocks_no_fork_verdict_or_signal_handler(run_program):
    run_program("""
        import signal
        from refbank import forks
        from refbank.errors import UnavailableError

        client, station = open_station("stalled", "cluster")
        is_stalled = threading.Event()

        def stall_call():
            is_stalled.set()
            threading.Event().wait()

        def interrupt_fork():
            while not forks._sqlite_calls._is_paused():
                time.sleep(0.001)
            check_verdict(station)
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)

        def close_station(*_):
            station.close()  # It joins the audit thread, whose call the fork has paused.
            forks._CALL_TIMEOUT_SECONDS = 0
            print("done", flush=True)

        forks._CALL_TIMEOUT_SECONDS = 1000
        signal.signal(signal.SIGUSR1, close_station)
        threading.Thread(target=forks.run_sqlite_call, args=[stall_call], daemon=True).start()
        is_stalled.wait()
        threading.Thread(target=interrupt_fork).start()
        if (child_id := os.fork()) == 0:
            try:
                open_station("refused", "cluster")
            except UnavailableError as error:
                os._exit(0 if "forked during an SQLite call" in str(error) else 1)
            os._exit(1)
        assert os.waitpid(child_id, 0)[1] == 0
    """)


@pytest.mark.xfail(strict=True, reason="Python discards the exceptions of at-fork hooks")
def test_ctrl_c_during_the_wait_of_a_fork_reaches_the_program(run_program):
    run_program("""
        import signal
        from refbank import forks

        is_stalled, is_interrupted = threading.Event(), threading.Event()

        def stall_call():
            is_stalled.set()
            is_interrupted.wait()

        def interrupt_fork():
            while not forks._sqlite_calls._is_paused():
                time.sleep(0.001)
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)

        def raise_interrupt(*_):
            is_interrupted.set()
            raise KeyboardInterrupt

        forks._CALL_TIMEOUT_SECONDS = 1000
        signal.signal(signal.SIGINT, raise_interrupt)
        threading.Thread(target=forks.run_sqlite_call, args=[stall_call]).start()
        is_stalled.wait()
        threading.Thread(target=interrupt_fork).start()
        try:
            if (child_id := os.fork()) == 0:
                os._exit(0)
            os.waitpid(child_id, 0)
        except KeyboardInterrupt:
            print("done")
    """)


def test_worker_that_outlives_its_killed_parent_does_not_keep_the_lock(tmp_path):
    source = f"""
        import os, pathlib, sys
        from refbank.system.files import lock_directory
        with lock_directory(pathlib.Path({str(tmp_path)!r}), "Station"):
            if os.fork():
                os.kill(os.getpid(), 9)
            print("forked", flush=True)
            sys.stdin.read()
    """
    command, pipe = [sys.executable, "-c", textwrap.dedent(source)], subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe) as parent:
        assert (parent.stdout.readline(), parent.wait()) == (b"forked\n", -signal.SIGKILL)
        with lock_directory(tmp_path, "Station"):
            pass


def test_event_loop_is_not_created_on_the_main_thread(monkeypatch):
    """There, Windows' loop replaces the program's signal wakeup descriptor."""
    threads = []

    def record_thread():
        threads.append(threading.current_thread())
        return type("Loop", (), {})()

    monkeypatch.setitem(sys.modules, "uvloop", None)
    monkeypatch.setattr("asyncio.new_event_loop", record_thread)
    create_event_loop()
    assert len(threads) == 1
    assert threads[0] is not threading.main_thread()


def get_blas_thread_count():
    np.ones((2, 2)) @ np.ones(2)
    return threadpoolctl.ThreadpoolController().select(user_api="blas").info()[0]["num_threads"]


def set_blas_thread_count(count):
    with ThreadPoolExecutor(1) as executor:
        executor.submit(threadpoolctl.threadpool_limits, count, "blas").result()


@pytest.fixture
def three_blas_threads():
    original_count = get_blas_thread_count()
    set_blas_thread_count(3)
    yield
    set_blas_thread_count(original_count)


@pytest.mark.usefixtures("three_blas_threads")
def test_blas_thread_count_is_restored_by_another_thread_and_in_a_forked_child():
    first, second = limit_blas_threads(), limit_blas_threads()
    with ThreadPoolExecutor(1) as executor:
        executor.submit(first.__enter__).result()
        with second:
            executor.submit(first.__exit__, None, None, None).result()
            assert get_blas_thread_count() == 1
            if (child_id := os.fork()) == 0:
                os._exit(get_blas_thread_count())
        assert get_blas_thread_count() == 3
    assert os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1]) == 3


@pytest.mark.usefixtures("three_blas_threads")
def test_blas_thread_count_that_the_program_sets_meanwhile_stays():
    with limit_blas_threads():
        set_blas_thread_count(2)
    assert get_blas_thread_count() == 2


@pytest.mark.xfail(strict=True, reason="OpenBLAS has one thread count for the whole process")
@pytest.mark.usefixtures("three_blas_threads")
def test_blas_thread_count_that_the_program_saves_meanwhile_is_its_own():
    with limit_blas_threads():
        saved_count = get_blas_thread_count()
    set_blas_thread_count(saved_count)
    assert get_blas_thread_count() == 3


def test_forked_child_that_opens_no_connection_exits_normally(run_program):
    run_program("""
        from refbank import Client

        with Client.from_config(sys.argv[1]) as client:
            client.list_part_types()
            for _ in range(5):
                if (child_id := os.fork()) == 0:
                    sys.exit()
                assert os.waitpid(child_id, 0)[1] == 0
        print("done")
    """)
