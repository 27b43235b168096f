# A sync whose cost does not grow with its backlog

## Problem

Each sync scored, read and summarized every waiting patch again, and every covered one whose first or second row
had been evicted. On real features a young bank leaves most patches waiting, so hour 6 cost 6 to 8 times hour 1. With
parts of 3,136 x 1,536, the fixed budget also sent only 7% of the approvals, and 16 GiB lasted 11 hours.

Targets: hour 6 at most 1.5 times hour 1, hour 1 no slower, and no approval dropped.

All figures are CPU seconds of `benchmarks/uploads/hourly_sync.py`, single runs on four shared Xeon cores with a load
average of 5 to 200 on 32. The load alone changed a figure by up to 40%. Rows of 1,536 dimensions are six neighboring real
patches. *Small* is 72 parts of 784 x 256 an hour and a bank of 200,000. *Wide* is 72 parts of 3,136 x 1,536 and a bank
of 100,000. *Quarter* is a quarter of its parts, bank and budget, because six wide hours need 10 GB of disk.

## Options

| Option | Result |
| --- | --- |
| Keep only a coreset of the backlog | Not built: it drops approved patches, which a later removal may need |
| Score only against the rows that a version adds | Not built: a young bank replaces 8 to 60% of its rows in an hour, and the cost still grows |
| Lazy greedy by patch, from stored upper bounds | Not built: a checksum covers a 4 MiB segment, so any sparse set of patches reads the whole store |
| **A working set of whole segments** | Built. It needs no new format: each segment already has its residual radius and its waiting count |

A sync takes all new segments, and earlier ones up to 30% of the new patches. Waiting segments come first, by radius,
and the others by age. The limit is at least 1/24 of what is due, so a station with weeks of patches still returns to each.

**Why a deferred radius stays right.** It bounds the distance to an acknowledged vector, not to a bank row, so evictions
do not change it, and the manifest adds the gap of a removal. It is wrong only if it rests on a point that was never
acknowledged, or on a row that a restore has lost. The station records the unacknowledged entries of its last summary,
and defers nothing until all have receipts, or after a restore.

## What each change gained

| Change | Workload | Hour 1 | Hour 6 | Ratio |
| --- | --- | --- | --- | --- |
| Release 0.5.0 | Small | 6.7 | 40.9 | 6.1 |
| A working set, with 50% | Small | 5.7, 5.9 | 12.0, 12.4 | 2.1 |
| 30%, and no second and third rows while waiting patches fill the budget | Small | 6.8 | 9.1; hour 5 took 11.6 | 1.34 |
| Release 0.5.0, which sends 16,384 rows | Wide | 82 | | |
| A budget of 64,225 rows, in passes that go on while they are exact | Wide | 125 | | |
| The same in four groups of whole parts | Wide | 80 | | |
| All of them | Quarter | 19.8 | 16.1; no hour took longer than the first | 0.81 |

Hour 6 of the first working set spent 3.1 s on second and third rows, which only select redundant patches, while the
budget left room for none. Such a patch now has no fallback distance, and is due once the backlog has ended. Those
searches also stop at any row within at most 1.15 thresholds. With 1.1, they took 38 µs on the quarter, and a first row 52.
Release 0.5.0 was run neither for six wide hours nor on the quarter.

**Six wide hours,** later, in one run on four Zen 5 cores with the faster search: 44.8, 42.3, 43.6, 31.8, 30.4 and 53.8 CPU
seconds, a ratio of 1.20. The backlog ended in hour 6, which was the slowest; no later hour was run. The station stored 10 GB.

**Groups.** A selection costs its candidates times its size: 89 s for the wide hour, and 9 s for the quarter. Yet their
radii were 5.33 and 5.38, since a real patch is redundant mostly with its neighbors in the same image. Four independent
groups gave 5.42; release 0.5.0 reached 8.05. Data with few clusters would lose more. So a selection is divided only if it has
over 131,072 candidates, and once a group is covered within its share of the budget, its points cover the later groups.

## What it costs

Deferred patches are uncovered for longer. On the small workload, the distances from a sample of all approved patches to
the bank, as p99 and maximum:

| | Hour 6 | Settled | Syncs without approvals until none waits |
| --- | --- | --- | --- |
| Release 0.5.0 | 2.07, 2.33 | 1.87, 1.89 | 3 |
| Now | 2.13, 2.60 | 1.86, 1.88 | 4 |

Below 16,384 due patches nothing is deferred. `benchmarks.uploads.coverage clustered` tests the other changes: its worst
round went from 1.25 to 1.18, its median from 1.10 to 1.09, and its uploads from 8.5 to 7.9%. I had feared that upper
bounds for second rows would hurt; one seed does not show that they help.

## What failed

**Leaving the nearer candidates out of the selection** until its radius falls to their distance. I assumed that 1.6
candidates for each selected row would suffice. On the quarter they did not, and the later rounds read the rows and
built the indexes again: the summary took 18.9 s instead of 8.9, on a machine that was 1.4 times slower at the time.

## Budgets

The defaults follow the median patch count of the last 15 approvals. The calibration would be a better source, but a young
bank has none, and that is when the budget binds. The disk budget grows in proportion to a part's bytes, within half of
the free space. A waiting patch is never evicted, so a full budget refuses approvals.
