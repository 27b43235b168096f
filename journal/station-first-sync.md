# A station's first sync of wide features

## Problem

120 images of 784 patches with 1,536 dimensions are 94,080 rows, or 578 MB. Selecting 16,000 took
56 to 68 s; the target is 10 s on 4 cores. The data here are layers 2 and 3 of a ResNet-50 on
magnetic tiles, without channel pooling. Their first 128 principal axes hold 86% of the variance.

The pool of [station-state.md](station-state.md#selection-in-passes) was 128 MiB, which is 21,845
such rows. A pass selects 1/32 of the pool, so the sync made 24 passes, each of which read and
checksummed all candidates and ran on one thread. I had assumed that the order was exact. The
benchmark's check showed that it was not, although the radius was nearly the same (12.732 against
12.728).

## Roofline

| Bound | Work | On 4 cores of a Zen 5 |
| --- | --- | --- |
| Every pair in int8, at 128 multiply-adds a cycle and about 3.5 GHz | 2.1e12 multiply-adds | 1.2 s; the search's bounds skip most of them |
| The 11 top-level updates, each of which reads and encodes every row | 6 GB; one measured pass costs 0.55 CPU-seconds | 1.5 s |
| Reading the candidates from SQLite, under its one lock | 578 MB | 0.8 s |
| Writing, reading back and sending the summary | 98 MB, three times | 1.2 s |

So about 4 s is reachable with this algorithm, and arithmetic is not the limit.

## What each change gained

`benchmarks/station_first_sync.py` on 4 cores of a machine whose load average was about 90 on 32.

| Change | Wall | CPU |
| --- | --- | --- |
| Before, three runs that alternated with the last row's | 56.2, 57.3, 68.2 s | 55, 56, 66 s |
| One exact run over all rows on one thread: the selection alone | 13.8 s | 13.5 s |
| The whole sync with that, 4 low-priority threads, and batches of at most 16 MiB | 11.2, 11.4 s | 19, 21 s |
| Segments are read on those threads too | 10.0, 10.2, 10.4 s | 20, 20, 23 s |

The pool now holds up to 131,072 rows, as it did for 256 dimensions, within 1 GiB and a quarter of
the available memory. The peak resident size rose from 0.6 to 1.0 GB. A PC with less than 2.3 GB
available still takes several passes, in an order that is only approximately farthest-first.

## What failed, and what remains

- **Searching a dense batch in place** instead of gathering it. The gather was 2.3 s of the first
  profile, probably page faults of 100 MB batches. With small batches both took 5.9 to 6.5 s.
- **Not built: int8 candidates in memory, with exact rows from disk.** It would need a second
  search, and each exact row costs the checksum of a 4 MiB segment.

Of the 10 s, the selection takes 6.3. Of those, 1.9 are index builds, whose principal axes are found
on one thread, and 0.5 are the plain loop. Reading takes 1.3 s, and the outbox and upload 1.2 s.
