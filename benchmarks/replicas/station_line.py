"""The open-loop line of station.py, which records where the time of each part goes. Linux only."""

import contextlib
import os
import signal
import threading
import time
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from refbank.search import CPU_BACKEND

PAUSE_LEAD_SECONDS = 0.02  # Beside another thread, each statistics file waits for the GIL.
# Consecutive intervals from a part's due time to its verdict.
PHASE_NAMES = ("start_delay", "before_search", "search", "after_search")
# Thread time. The search's threads are running, queued for a core, or blocked: on the GIL, on the
# disk, or on each other. `other_cpu` is that of the process's remaining threads.
THREAD_NAMES = ("running", "queued", "other_cpu")
RECORD = np.dtype(
    [
        *((name, float) for name in ("latency", "cpu", *PHASE_NAMES, *THREAD_NAMES)),
        ("busy_share", float),  # of a core, that the process used while it waited for the part
        ("finished_at", float),  # Unix time
        ("version", int),  # 0 without a score
        ("reads_rows", bool),  # from the disk
    ]
)


@contextlib.contextmanager
def trace_searches():
    """Yield a list that gets (start, end, reads_rows) of each search that this thread runs."""
    searches, search_indexes, thread_id = [], CPU_BACKEND.search_indexes, threading.get_ident()

    def run_search(indexes, *arguments, **options):
        started_at = time.monotonic()
        result = search_indexes(indexes, *arguments, **options)
        if threading.get_ident() == thread_id:
            reads_rows = any(index.residency != "rows" for index in indexes)
            searches.append((started_at, time.monotonic(), reads_rows))
        return result

    CPU_BACKEND.search_indexes = run_search
    try:
        yield searches
    finally:
        CPU_BACKEND.search_indexes = search_indexes


def list_search_threads():
    """Return the statistics files of the calling thread, and of the threads that help it."""
    ids = [t.native_id for t in threading.enumerate() if t.name.startswith("refbank-search")]
    paths, priority = [], os.getpriority(os.PRIO_PROCESS, 0)
    for thread_id in filter(None, [threading.get_native_id(), *ids]):
        with contextlib.suppress(ProcessLookupError):
            if os.getpriority(os.PRIO_PROCESS, thread_id) == priority:
                paths.append(Path(f"/proc/self/task/{thread_id}/schedstat"))
    return paths


def read_thread_seconds(paths):
    """Return how long the threads have run, and have waited for a core."""
    seconds = np.zeros(2)
    for path in paths:
        with contextlib.suppress(OSError):  # The thread has ended.
            seconds += np.array(path.read_text().split()[:2], float) / 1e9
    return seconds


@contextlib.contextmanager
def pause_processes(group_id):
    if group_id is not None:
        os.killpg(group_id, signal.SIGSTOP)
    try:
        yield
    finally:
        if group_id is not None:
            os.killpg(group_id, signal.SIGCONT)


def run_line(function, parts, due_times, paused_group_id):
    """Call `function` with each of `parts` at its due time, and return a `RECORD` for each."""
    threadpool_limits(1, "blas")  # The CPU time of the generator's threads would be counted.
    records = []
    with trace_searches() as searches:
        for part, due_at in zip(parts, due_times, strict=False):
            searches.clear()
            idle_at, idle_cpu_at = time.monotonic(), time.process_time()
            time.sleep(max(due_at - PAUSE_LEAD_SECONDS - idle_at, 0.0))
            with pause_processes(paused_group_id):
                thread_seconds = read_thread_seconds(thread_paths := list_search_threads())
                time.sleep(max(due_at - time.monotonic(), 0.0))
                cpu_at, called_at = time.process_time(), time.monotonic()
                verdict = function(part)
                returned_at, cpu_seconds = time.monotonic(), time.process_time() - cpu_at
                running, queued = read_thread_seconds(thread_paths) - thread_seconds
            *search_times, reads_rows = searches[0] if searches else (called_at, returned_at, False)
            records.append(
                (
                    *(returned_at - due_at, cpu_seconds),
                    *np.diff([due_at, called_at, *search_times, returned_at]),
                    *(running, queued, max(cpu_seconds - running, 0.0)),
                    *((cpu_at - idle_cpu_at) / (called_at - idle_at), time.time()),
                    0 if getattr(verdict, "score", None) is None else verdict.version,
                    reads_rows,
                )
            )
    return np.array(records, RECORD)


def compute_mean_milliseconds(records):
    names = "latency", *PHASE_NAMES, *THREAD_NAMES
    return {name: round(1000 * records[name].mean(), 1) for name in names}


def summarize_line(records):
    """The typical parts are the middle fifth by latency."""
    if len(records) == 0:
        return {"part_count": 0}
    ordered, count = np.sort(records, order="latency"), len(records)
    quantiles = np.quantile(1000 * records["latency"], [0.5, 0.9, 0.99, 1])
    return {
        "part_count": count,
        "p50_p90_p99_max_ms": quantiles.round(1).tolist(),
        "cpu_ms_per_part": round(1000 * records["cpu"].mean(), 2),
        "lost_count": int((records["version"] == 0).sum()),
        "disk_part_count": int(records["reads_rows"].sum()),
        "typical_ms": compute_mean_milliseconds(ordered[2 * count // 5 : 3 * count // 5 + 1]),
        "slowest_percent_ms": compute_mean_milliseconds(ordered[-count // 100 :]),
    }
