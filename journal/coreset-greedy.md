# Exact farthest-first selection through the search index

## Problem

The plain loop reads all rows once per selection. At 6.5 ms per step for 200,000 rows, 2M of 6M rows
would take over 100 hours. The merge tree and the reference radius both need that size, and an
approximate order would make neither reproducible.

## Design

Distances only fall, so the highest-priority quarter of the rows can be solved alone, recursively,
until its best row drops below the best row outside. One search against an index of those selections
then updates the other rows. Subsets of up to 512 rows run the plain loop. Nearly all the work is
therefore in the int8 search, and the output equals the plain loop's, ties included.

We considered a sparse graph of all pairs within the current radius, followed by a heap. It needs a
range search, and its edge count has no bound where distances concentrate, so we did not build it.

## What each change gained

The machine was shared and loaded; repeated runs differed by up to 30%.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Index at the time of an early search prototype, against the one that landed | 20k of 200k clustered, 1 thread | 25.7 s | 7.8 s |
| Later search changes, with an eighth as the subset | same | 7.8 s | 3.1 s |
| `expected_query_count`, so that short-lived indexes skip training | 500k of 720k clustered, 8 threads | 32.4 s | 23.2 s |
| Subset of 1/8 instead of 1/4 (1/2: 29.8 s) | 140k of 200k clustered, 1 thread | 30.1 s | 25.8 s |
| Plain loop up to 512 rows instead of 1,024 (256: 29.9 s) | same | 30.1 s | 27.7 s |

## Isolated rows

Late in a long selection, a subset spans a narrow band of distances and few of its rows are near each
other. One self-search with the subset's largest distance as the bound finds the rows that affect no
other. They are merged into the order by sorting, and only the rest recurses. With the deep levels
gone, a larger subset pays again. CPU seconds, with identical output:

| Case | Before | Self-search | Self-search and 1/4 instead of 1/8 |
| --- | --- | --- | --- |
| 350k of 500k clustered, 2 threads (main thread) | 48.5 (11.2) | 42.8 (7.1) | 39.5 (7.0) |
| 140k of 200k diffuse | 20.7 | 17.6 | 14.5 |
| 20k of 200k clustered, three alternating runs | 5.3 to 5.4 | 5.2 to 5.3 | 4.8 to 5.1 |

I had expected a factor of 2. Most of the time is in the updates at the top levels, which remain.

## What failed

- **Lazy updates for a short selection,** and half as the top-level subset: for 20k of 200k on three
  workloads, both stayed within the noise of 4 to 6 s.
- **A thread pool per index build.** The selection builds about 5,000 indexes for 2M rows. While each
  build started its own threads, 24 threads were 10 times slower per row than one. The search package
  now keeps its pool and runs small work on the calling thread.
- **Lazy updates** (commit 04b8530): update a row only when it could enter the next subset. We
  expected a factor of 2. Queries fell from 22.4 to 12.4 per row for 140k of 200k, but the compared
  pairs only from 0.65 to 0.58 of rows x selections, and the time stayed at 9.0 s.
- **A direct kernel for updates with up to 32 centers:** 0 to 8% faster, which did not pay for a
  second code path.

## What limits it now

For 2M of 2.88M clustered rows on 8 threads, 82 s of wall time used about 230 CPU-seconds. The small
index builds (26 s) and the plain loop (11 s) are mostly serial, so more cores help only on data
where the search itself is expensive.
