# Search: stopping and pausing

## Problem

A far part took 15 CPU-seconds, and its search ran on after the caller had left. One kernel call
covers up to 1,024 patches, so Python could not intervene.

## Options

| Option | Result |
| --- | --- |
| Smaller batches, with a test between them | Not built. Patches share leaf reads within a batch, so normal parts would pay. |
| A flag that the kernel polls for each cell and each full queue | A search of 200,000 unprunable rows stopped after 0.3 to 1.5 ms, but once after 12 ms: seeding and projecting 1,000 patches had no poll. |
| Also poll for each leaf, seed, projection tile and batch of hyperplanes (kept) | Within the 2% by which normal parts differ from release 0.2.0; see search-far-data.md. |

The load is atomic, so LLVM cannot move it out of a loop. A cancelled kernel still walks the list of
cells, because the next search on that workspace relies on clear member bits. The Python caller tests
the flag after all its kernels have returned, so no partial result leaves it.

Fair scheduling also needed preemption. A paused kernel calls `usleep` at its poll, and keeps its
thread and workspace. Pausing has its own flag, so that a late `resume` cannot undo a `cancel`.
