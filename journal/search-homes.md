# Search: home cells, shards and threads

Each ratio compares two versions in one process, alternating on the same parts, with equal answers
asserted. The machine was busy, so only ratios carry over; they repeat within about 3% on
`clustered` and 10% on the dense scans. "Merged" is a certified bank of 2/3 of its input.

## Problem

A merged `clustered` bank in two shards had a flat profile, but a third of it only proved that the
nearest cell was the right one: 22% for scanning 1,071 centers, and 1,600 of 2,400 cell visits went
to the two remainder cells, whose balls contain every patch.

## Options

| Option | Result |
| --- | --- |
| Scan the centers on 64 principal axes | Not built. The estimate was 7%, less the extra cell visits of a weaker bound. |
| A table of center distances | Not built. It cannot exclude a remainder cell. |
| Each cell's exact clearance, and a guess from a 32-element sketch (4f8b29b) | 0.73x the time. Cell visits fell from 2,400 to 880, the center scans from 22% to 8%. |

That commit also stopped verifying the seed row twice (2,420 to 1,690 verifications), prefetches
the next cell, and builds the structs of a set of indexes once. These were not timed separately.

A clearance must hold for all shards and deltas, so it cannot be stored with a shard. The search
measures it, with each center as a patch that ignores its own cell.

| Clearance measured up to, in typical radii | Cost, once | Cell visits |
| --- | --- | --- |
| 2.5 | 90 ms | 879 |
| 2.0 (kept) | 30 ms | 894 |
| 1.75 | 34 ms | 931 |

Wrong guess: 5-10 ms. Balls are wide enough that the measurement needs 220,000 projections. A set of
indexes is therefore measured only after 16 patches per cell, when the saving would have equaled the
cost; the short-lived indexes of a merge rarely get there.

At first a patch beyond its clearance counted as a wrong guess. Defective patches then read their
cell a second time: 287 MB instead of 255 MB on `isotropic`. They now stay up to 1.5 clearances.

## No gain on `clustered`

| Change | Time |
| --- | --- |
| Non-temporal prefetches; prefetches to L2 | 0.99x; 0.99x |
| Twice the prefetch distance | 1.01x |
| 2 seed leaves instead of 3 | 0.98x |
| A kernel unrolled for rank 16 | 0.98x |
| A tile for 2 visitors | 0.97x |

What remains waits for memory: 17 MB in pieces of 1.5 KB, and per cell a chain of dependent reads
(boxes, seed leaves, seed row, leaves, residual codes, rows) that about 2 patches share. Leaf scans
take 32%, seeds 13%, verification 11%, projections 7%, boxes 7% and center scans 9%. Interleaving the
chains of several cells was not tried.

## Two shards of one dense cloud (3f4c9fe)

Each shard was read twice: for the patches nearest to it, and then for the others. The first round
now only seeds. Merged tile read 72 MB instead of 128 MB and took 0.86x and 0.94x the time in two
runs; `overlapping` (1M rows) read 126 MB instead of 234 MB, at 0.91x. The verdict mode was 1.1x
slower this way, since a patch is usually dropped by its own shard, so it keeps both rounds.

## Threads (3f4c9fe)

Defective patches are adjacent and cost the most, so contiguous ranges left one thread with half of
the work. Wall time / CPU time, relative to one thread:

| | 2 threads | 4 threads |
| --- | --- | --- |
| `overlapping`, contiguous | 0.65 / 1.06 | 0.52 / 1.28 |
| `overlapping`, interleaved | 0.59 / 1.05 | 0.39 / 1.25 |
| tile, contiguous | 0.62 / 1.09 | 0.36 / 1.15 |
| tile, interleaved | 0.55 / 1.04 | 0.32 / 1.14 |
| `clustered`, split by cell | 1.2 / 1.7 | 1.2 / 1.9 |

## Drift and other kinds of data (df6c90d)

After updates had added a quarter of the rows from an unseen mixture, a search took 3.5x the time of
a fresh build. The remainder cell is so wide that every new cluster "fitted" it. When it more than
doubles, its added rows now get their own cells: 0.86x, while the mean update rose from 127 to 433
ms. Weighting the remainder's refinements by its share of the rows, not the square of it, gave 0.87x
on 2,048 components in 500,000 rows.

Variations of `clustered` that nothing was tuned on (1M rows, ms per part, at 3f4c9fe):

| 16 components | 8,192 components | Local rank 24 | Rank 64, 128 components | Rank 0 | 4x the noise | Heavy-tailed noise | Half the separation | Log-normal gain |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9 | 25 | 6 | 12 | 25 | 13 | 9 | 21 | 36 |

The last two are the weak spot: balls that overlap without being linked cost 66,000 and 150,000
projections per part.
