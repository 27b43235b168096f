# Search: one search on several threads

## Problem

Each thread searched a share of the patches. Four threads took 1.15 to 1.7 times the CPU of one, and
the slowest share set the latency. The counters showed why: every thread read the same leaves.

## Roofline

One core does about 390 G multiply-adds and reads at most 29 GB a second. The multiplications divide
among threads in any design; the reads do so only if each leaf belongs to one thread. Two shards of 1M
rows (tile: 0.33M), a part:

| | G multiply-adds | MB, one thread | MB, four shares of patches | Limit on four cores, ms: before, after |
| --- | --- | --- | --- | --- |
| `clustered` | 0.04 | 19 | 20 | 0.2, 0.2; dependent reads make it 1.1 |
| `overlapping` | 1.3 | 105 | 266 | 2.3, 0.9 |
| `isotropic` | 9.9 | 508 | 545 | 6.3, 6.3 |
| `diffuse` | 40 | 551 | 2,161 | 26, 26; the reads fall from 19 to 5 |
| tile | 12 | 83 | 322 | 7.8, 7.8 |

A quarter of the patches also makes each leaf's list of visitors a quarter as long, and short lists
are the scan's main overhead (search-scan-loop.md).

## Options

| Option | Result |
| --- | --- |
| One thread for each shard | Not built: two shards use two threads, and the second shard loses the first one's bounds. |
| Fixed shares of the rows, each thread projecting all patches | Not built: projections, anchors and seeds are 10% of a tile part, and would be paid by each thread. |
| Barriers between the rounds | Not built: a node's pool starts a slice only when a core is free, so a barrier could wait for a thread that never comes. |
| **One schedule in the kernel, from which any thread claims tasks** | Kept. |

Each round selects cells (tasks of 64 patches), then searches them (tasks of cells). A cell that costs
over an eighth of one thread's share is split: its members are projected into shared slots, and its
groups are then the tasks. Whoever completes a step plans the next, so no thread is special, and one
thread runs the same code. A patch's record has a lock for improvements; readers take none, because
every earlier bound is valid. The calling thread works too, instead of waiting for a pool.

## What each change gains

| Change | Result |
| --- | --- |
| Tasks of cells and groups | The bytes and scans of four threads equal those of one, to 0.3%. |
| Shared bounds | They cannot be removed alone. Their staleness adds 9% to the verifications on `clustered`, and at most 2% elsewhere. |
| The schedule, on one thread | 0.99 to 1.04 times the old kernel. |
| Sleeps that lengthen from 20 µs to 1 ms | Not measurable on free cores; it bounds the polling while a task's thread is preempted. |

## Result

`benchmarks/search_threads.py --seed 7411 --part-count 8 --run-count 1`, alternating three times with
3609854 on an idle virtual machine. One thread there was 3.4 times slower on `diffuse` than on Zen 5,
as the AVX2 path is. Medians of the runs, before → after:

| | One thread, ms | CPU on 4 (range after) | CPU on 8 | Median ms on 4 | Median ms on 8 |
| --- | --- | --- | --- | --- | --- |
| `clustered` | 6.1 → 6.6 | 2.32 → 1.64x (1.51-1.77) | 2.45 → 2.07x | 7.4 → 3.3 | 9.7 → 3.1 |
| `overlapping` | 47 → 45 | 1.59 → 1.32x (1.28-1.34) | 2.32 → 1.76x | 25 → 14 | 20 → 11 |
| `isotropic` | 122 → 119 | 1.27 → 1.17x (1.16-1.29) | 1.36 → 1.55x | 56 → 41 | 37 → 27 |
| `diffuse` | 664 → 654 | 1.29 → 1.06x (1.06-1.38) | 1.63 → 1.22x | 246 → 192 | 172 → 111 |

The target of 1.1x holds only for `diffuse` on four threads. The excess on eight was not profiled, and
the runs at a station's pace ran out of time on that machine. On the loaded Zen 5 machine, with seed
90210, four threads took 1.28x, 1.07x, 1.17x and 0.98x, and 1.11x on tile (before: 1.53x, 1.31x, 1.08x,
1.10x and 1.18x). There, one thread is slowed by its neighbors too, which flatters the ratios.

## Limits

- **A thread costs about 0.5 ms**, which is a tenth of a `clustered` part. Four threads there add 0.8 ms
  of polling during the serial planning, 0.6 ms in the operating system and 0.25 ms of Python.
  Starting threads only for a search that proves long would meet the CPU target by not using them,
  and would delay the long ones; it was not built.
- **Virtual cores share physical ones.** Four separate one-thread searches, without any coordination,
  took 1.04 to 1.18 times the CPU of one while the other cores were busy.

Wrong guess: that waking threads lands them on the caller's core. Four threads once gave no speedup
at a station's pace, but other processes held the cores. On idle ones, the last thread starts after 0.8 ms.
