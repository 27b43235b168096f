# A station inside other people's programs

## Problem

Trials in ordinary programs stopped the line in five ways: after the main thread had returned, in a
forked worker, in a PyInstaller bundle, on conda-forge's Python, and, for 38 s at each start, with a
read-only kernel cache. A sixth left the program's BLAS at one thread for good.

## Decisions

| Cause | Options | Choice |
| --- | --- | --- |
| `ThreadPoolExecutor` refuses tasks once the main thread has returned, and cannot even be imported then | Catch the error and run inline; clear its private flag; a pool of daemon threads | A pool (`thread_pool.py`), also behind `asyncio.to_thread`. Inline calls would block the event loop. It joins its threads at `atexit`, which runs after the last non-daemon thread, so that no kernel outlives LLVM |
| A forked child inherits pools without threads, and held locks | Compare the process ID at each use; reset at the fork | Reset at the fork: pools, the priority gate, the BLAS limit and the directory locks. A fork waits for Numba's compiler lock, because LLVM's state cannot be reset. Python 3.11's `cached_property` has one lock for all instances, so it is replaced there |
| Numba uses only writable cache directories, and needs source files | Its locator classes; our own cache object | Our own, which already had its own files. Without sources, the key is the package's bytecode. A read-only cache starts in 0.5 s instead of 37.6 s |
| threadpoolctl 3.8 obeys only the first thread that set a limit, while it lives | Never limit; set and restore from a short-lived thread | The second, and only around index training |

## Why BLAS is still limited while an index is trained

OpenBLAS with pthreads has no limit for one thread; `openblas_set_num_threads_local` sets the
process's. Without a limit, training would run on the program's BLAS threads, at normal priority and
beside live parts. That alternative was reasoned about, not measured. What remains: a program that
saves and restores the count itself during those moments saves 1.

Those moments were timed at a station whose versions each replace 1.5% of 1M rows: 0.15 s a version on
`overlapping`, at most 96 ms at once, nearly all for the separators' supports; and 8 ms on `clustered`. That
did not justify a kernel of our own for the supports.

## One garbage collection before the first verdict

Single verdicts took 70 to 120 ms. `gc.callbacks` showed one full collection in each process, at some moment
of its first minutes: loading the kernels adds 53,000 objects to 84,000, which makes one due. The replica now
runs it after that load. `gc.freeze()` would also cover later ones, but would leak the program's own cycles.

Wrong guess: that a denied `sched_getaffinity` could be tolerated. Numba calls it on import.
