# The root of the merge: swap, and evict the row that covers less

## Problem

Plain merge-and-reduce adds error at every level and every version. We measured 1.01 to 1.41 times
the centralized greedy radius after five levels, and up to 2.47 after 500 versions with drift. The
root must bring that to 1.02 at a cost that follows the new input.

## Options

`python -m benchmarks.coreset --size full --sections variants --features FILE`; the code is in
`experiments/coreset_policies.py`. Capacity 4,000 and 115,200 rows in 720 contributions, one run
each. Each row changes one thing from the default: epsilon 0.002, fan-in 4, evict the endpoint that
covers fewer vectors. The first five columns are radius / greedy radius. The others are means over
the five workloads, and rescored and removed rows are per input row.

As 30 versions:

| Variant | clustered | overlapping | diffuse | isotropic | tile | Held-out mean | Rescored | Removed | CPU s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **default** | 0.913 | 0.974 | 0.984 | 0.988 | 0.999 | 0.936 | 1.20 | 0.106 | 2.0 |
| epsilon 0.001 | 0.913 | 0.974 | 0.983 | 0.989 | 0.997 | 0.936 | 1.22 | 0.107 | 2.0 |
| epsilon 0.01 | 0.917 | 0.980 | 0.990 | 0.994 | 1.005 | 0.937 | 1.14 | 0.098 | 1.9 |
| epsilon 0.024 | 0.929 | 0.987 | 0.994 | 1.002 | 1.011 | 0.937 | 1.04 | 0.086 | 1.7 |
| evict later endpoint | 0.959 | 0.996 | 1.001 | 1.001 | 1.008 | 0.990 | 2.00 | 0.103 | 2.3 |
| evict earlier endpoint | 0.971 | 0.989 | 0.996 | 1.000 | 1.009 | 0.990 | 2.22 | 0.110 | 2.5 |
| re-reduce at the root | 0.960 | 0.990 | 0.997 | 1.002 | 1.007 | 0.981 | 15.89 | 0.100 | 7.9 |

As one first build:

| Variant | clustered | overlapping | diffuse | isotropic | tile | Held-out mean | Rescored | CPU s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **default** | 1.007 | 1.004 | 1.004 | 1.002 | 1.004 | 1.001 | 1.04 | 2.5 |
| epsilon 0.01 | 1.014 | 1.009 | 1.010 | 1.004 | 1.008 | 1.002 | 1.03 | 2.5 |
| epsilon 0.024 | 1.024 | 1.019 | 1.023 | 1.004 | 1.014 | 1.004 | 1.00 | 2.4 |
| fan-in 2 | 1.008 | 1.006 | 1.004 | 1.003 | 1.003 | 1.000 | 1.08 | 4.6 |
| fan-in 16 | 1.007 | 1.006 | 1.004 | 1.002 | 1.005 | 0.999 | 1.03 | 1.7 |
| start from a random sample | 0.935 | 0.996 | 0.992 | 0.994 | 1.001 | 0.947 | 3.91 | 3.8 |

## Decisions

- **Swap, do not re-reduce.** Re-reducing bank + proposal discards the covering rows, so every
  version audits the whole history: 13 times the rescoring after only 30 versions, and a worse radius.
- **Evict the endpoint that covers fewer vectors.** This was the largest gain: 1 to 5% of the radius,
  5% of the held-out mean and 40% of the rescoring. Farthest-first prefers outliers, which cover
  little, and this rule replaces them with central rows over time. The first version evicted the
  later endpoint, because that leaves no stale member distance.
- **Epsilon 0.002, down from 0.01.** It gains 0.4 to 0.7% for 8% more evictions, and 0.001 gains
  little more. We expected a long tail of rounds at a small epsilon; the mean went from 6.9 to 7.0.
- **Fan-in stays 4.** It does not affect the radius after repair. Fan-in 16 saves a third of the CPU
  time of a first build, but a merge would hold 16 times the capacity in memory: 32 GB.
- **A first build starts from the tree's root.** The repair can only raise the separation, so a bank
  that starts at greedy's separation stays at 1.00. A random sample starts lower and ends at 0.94 to
  1.00, but rescores 3.8 times as much, all on one node, and leaves the tree without a purpose. Later
  versions reach the same quality anyway.
- **A merge that fits the capacity only unites.** A reduction to the threshold would be repeated by
  the repair. This was reasoned, not measured.
- **A reduced summary carries its selection distances,** so the root does not select again. For 2M
  of 2.88M clustered rows the selection took 82 s, and the root's audit 10 s.
- **Input that fits the bank is not ordered at all:** a hash removes duplicates, and one self-search
  gives the member distances. The first version ran the full selection, which a fleet run exposed.

## Failures

- The property test against brute-force optima found a wrong separation. After a retraction, a
  reduced proposal's recorded distances could refer to the retracted row. The root now reselects.
- Finding the closest pairs rescored a fixed window of 64 stale members: 157 passes over a 2M-row
  bank in one version, and 2.1 of its 7.8 s. The window now doubles.
- Low-dimensional data is the weak case. In the plane, the ratio rises with depth to 1.049 at
  capacity 900, and with age to 1.024. The likely cause, not tested, is that swaps pack the rows more
  tightly than greedy does, which the certificate cannot see.
- I later tried to lower that with other eviction rules, on 256 leaves of 900 in the plane. Over four
  seeds, the default gave 0.969 to 1.044, evicting the endpoint that leaves the smaller hole 0.972
  to 1.041, the later endpoint 0.973 to 1.047, and the one that covers more 1.022 to 1.086. The seed
  matters more than the rule, and the benchmark's seed is the worst of the four.

## The chain after 500 versions

The chain ended at 1.051 at capacity 500, and I took that for a near miss. Ten seeds gave 0.96 to
1.25, with a mean of 1.12, so seed 0 is a lucky one. Dividing both radii by that of evenly spaced
rows shows where the spread comes from:

| Version | 25 | 50 | 100 | 200 | 350 | 500 |
| --- | --- | --- | --- | --- | --- | --- |
| refbank | 0.96-1.04 | 1.25-1.29 | 1.37-1.41 | 1.42-1.46 | 1.44-1.47 | 1.44-1.47 |
| Greedy | 0.98-1.08 | 1.17-1.39 | 1.16-1.55 | 1.16-1.71 | 1.20-1.63 | 1.16-1.54 |

On a line, greedy bisects the two intervals beside its first row, so its radius depends on where
that row lies, and drift moves it. The repair forgets its start and levels off at 1.46 on every seed.
No swap can lower that: with all gaps at least `s`, any eviction opens a hole of radius at least `s`.
Matching a lucky greedy run would move most rows, as a new selection over the whole history does,
which gives up the cost that follows the input. I left it as a miss. The plane ends at 1.02 to 1.04
on five seeds.

## Plan the evictions before the insertions

A fleet run published 720,000 new rows only after 422 s, most of it in the root at 1.3 of 4 cores.
Each round selected farthest-first among all vectors beyond `(1 + epsilon) s`, and then kept the
prefix for which it found evictions. A few remaining close pairs keep `s` low for ten rounds, so
every round ordered nearly the whole input and discarded most of it.

A round now pairs the sorted candidate distances with the sorted pair distances first. Their
crossing gives the selection its count and threshold, and only candidates above it are rescored.
For 360,000 clustered rows into a 1M-row bank of radius 0, on 4 threads of a loaded machine:

| | CPU s of the draft | CPU s of the repair's main thread | Rescored | Radius |
| --- | --- | --- | --- | --- |
| Select, then evict | 279 | 100 | 2.37M | 0.46296 |
| Evict, then select | 97 | 27 | 1.38M | 0.46289 |

A profile of versions with 4,000 new rows then showed a quarter of the draft in the exact separation
of each round, mostly for opening blobs, and 7% in set differences of all row IDs. Rounds now use the
lower bound on `s`, and the changes come from the slots. The machine's load varied more between runs
than these changes gained, so I have no figure for them; such a version takes about 2 CPU-seconds.

## The serial part

A cProfile run of 720,000 clustered rows into a 2M-row bank, on 6 or 7 threads of a loaded machine,
one run each. The changes were applied together; each row is its own function's time.

| Step | Change | Before | After |
| --- | --- | --- | --- |
| Reading rows | A kernel calls `pread`, verifies and copies in one pass, on all threads | 20.8 s | 5.6 s |
| Indexing the inserted rows | Trained for the expected queries, not for unlimited ones | 14.5 s | 4.8 s |
| The repair in all | | 52.1 s | 33.9 s |
| The draft, with two new bases | | 75.3 s | 52.2 s |

A 4,000-row version spent a third of its 1 s sorting and partitioning the 2M-row member table. It now
sorts packed integers, and takes the closest pairs from below a sampled limit.

A first build started 8,710 threads, 14 s of its 141 s selection: the self-search asked for a varying
thread count, and each change replaced the pool. For 504,000 of 720,000 rows on 5 threads, a fixed
count took the selection from 29.4 to 27.3 s, and training its indexes for a quarter or a sixteenth of
their queries to 22.9 or 21.9 s. An eighth made no difference on diffuse and overlapping.

What remains serial is the search index's training, which is Python for each cell, and the
bookkeeping of each round.

**Tasks stay on the merger for 15 s.** An hourly tree has two leaf tasks, so a second node read and
hashed 2.4 GB of bases, 1 to 7 core-seconds, to score 32,000 rows in 0.2 core-seconds.
