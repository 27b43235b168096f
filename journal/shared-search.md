# Why a shared search costs more than separate ones

**Problem.** A node's workers took 1.20 times the CPU time of separate searches of one index, for a target of 1.05.
[The guess](time-in-a-node.md#the-result-at-full-size) was that the threads invalidate each other's copies of the bounds.

**Result.** That guess was wrong, and **the target is missed: 1.12 on Zen 3, from 1.13.** Half of that is the two shards.
The changes shorten a line by 3 to 8%, and a single part by 8 to 38%. Every machine that was available had Zen 3 cores, so the
p99 on Zen 5 was not measured. All runs had 16 virtual cores and real features, and asserted equal answers.

## The cores' speed had to be measured too

The first alternation gave 340 to 437 ms for one variant, with equal counts of scans. So the kernel got a probe: it repeats
every eighth block with warm caches, and times both passes. Dividing by the warm pass's speed leaves about 1% of noise.

**The probe ran 10 to 16% slower on cores that had just been idle** than on 16 that stayed busy. The host probably wakes
virtual cores on sibling threads. `node_cost` had compared bursts with a continuous load, and now compares bursts with bursts.

`experiments/shared_search_timers.patch` applies to 36c99cbc. It has the probe, the timers and the variants below;
`python variants.py BANK_DIRECTORY ROUND_COUNT` runs them.

| CPU ms a part at equal speed, 2M rows, median of 5 | Total | Scan | Projections, centers, seeds | Python and system calls | Polling |
| --- | --- | --- | --- | --- | --- |
| Separate searches of one index; 360 without normalizing | 359.5 | 345 | 13.5 | 0.5 | 0 |
| The same in bursts; 415 | 360.9 | 345 | 15.1 | 0.6 | 0 |
| Separate searches of two shards, in bursts; 431 | 385.0 | 356 | 28.2 | 0.6 | 0 |
| The workers, on lines of six; 472 | 405.4 | 362 | 29.2 | 10.2 | 2.6 |

A block's first pass takes 1.03 times the warm one in separate searches, and 1.04 in a shared one. That bounds all
traffic between the cores at 1%.

## The elapsed time had larger losses

Each idle worker woke the next, and then prepared its kernel call with cold caches: the last started after 9 to 15 ms.
Linux also woke them on few cores, probably because it takes a halted virtual core for a busy one. They waited 126 ms in all
for a core during one part.

| Elapsed ms x 16 cores, 640,000 rows; a part takes about 195 of CPU time | A part of a line | A single part |
| --- | --- | --- |
| Before | 228 | 457 |
| The search's owner prepares the idle workers' calls, with staggered slices; and the changes of the next table | 214 | 417 |
| **And it restricts them to disjoint cores until they run** | **210** | **284** |
| Instead, each worker moves itself once it runs, as a station's threads do | 211 | 377 |
| Instead, all workers are always pinned; other programs need those cores | 209 | 277 |
| 2M rows, on a host where the workers had waited only 4 ms: before; after | 570; 555 | 682; 629 |

The timed prototype lifted the restriction after the first slice; the product does so before it.

| Change | CPU time, each alone |
| --- | --- |
| **Slices of up to 24 ms instead of 8 for long searches** | -1%. Twice as long, they end after their searches, and the polling takes the gain |
| **Structs share no cache lines** | -0.7%, at the limit of the noise |
| **The first shard's patches get their seeds in its scan, not in a round before it** | -0.4% |
| Claims of at least four tasks | -0.8% at 2M rows and 0 at 640,000, with more polling |
| Private copies of the slots, refreshed at each claim | 57% more verifications, and no gain |
| A workspace for each thread; waking two or four workers at once | None; the latter started later |
| 12 seed leaves; seeds in both shards | Under 1% fewer first scans, for 3 and 7 ms more seeding on AVX-512 |

## What stands in the way

At 2M rows, one index takes 481 ms, the shards 508, and the workers 541 (before: 545), all at a slower probe speed.

- **The shards, 5.5%.** Each patch is projected into both, and they need 3.7% more first scans. Even with the exact
  distances as initial bounds, they scan as much as one index does without.
- **Sharing, 6.5%.** Python takes 10 ms, the scan 11 more, the preparation 4 more and polling 5. A list of searches that the
  kernel follows by itself would save at most the first; it was not built.
- **The p99** is the time of two lines that meet, which only a cheaper part shortens.

## The main job

`benchmarks.scoring.rate --cores-per-node 16 --rates 6 24 96 24.1 --recovery-seconds 0`, with trials of 12, 60, 6 and 6 s, in turn on
Zen 3. 0.6.0 is c5837e9b and "Now" is c59f6b76, on copies of one bank. The baseline's fill ran beside the first round. A cell has the p50,
the p99 and the node's CPU time for a part, in ms. No answer was wrong; 2, 0 and 1 runs of Now, 0.6.0 and the baseline included the float64 scan.

| Run | 6 parts/s | 24 parts/s | Refused at 96 parts/s, of 576 | Refused directly afterwards, of 144 |
| --- | --- | --- | --- | --- |
| Baseline 6286a45 | 1,139, 1,778, 1,178 | | | |
| | 1,148, 1,956, 1,198 | | | |
| | 1,137, 1,800, 1,187 | | | |
| 0.6.0 | 113, 213, 430 | 144, 331, 442 | 350 | 0 |
| | 118, 200, 448 | 144, 333, 449 | 338 | 1 |
| | 139, 261, 511 | 171, 400, 490 | 394 | 0 |
| Now | 124, 231, 439 | 137, 351, 445 | 321 | 0 |
| | 132, 349, 450 | 154, 348, 463 | 364 | 0 |
| | 130, 236, 458 | 137, 318, 438 | 341 | 0 |

**The ranges overlap, so the gains above do not show through a node.** The refusals after an overload came from a client of 0.6.0, which
dropped all parts for up to 2 s after a refusal. A client now lets a few refusals pass before it drops any.

**The checks that were added since 0.6.0 cost a `Station` 0.1 to 0.3 ms a part,** which was left. On two Intel cores and 20,000 rows
(`benchmarks.scoring.interfaces`, three alternations of 300 parts, c5837e9b and bcdbe88d), the median ms over the bare search were:

| | `Station` | Its service | `Station` on a cluster | `Client` | HTTP |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 | 1.6, 1.5, 1.5 | 4.8, 4.3, 4.3 | 8.2, 8.0, 8.1 | 6.9, 6.6, 6.8 | 7.5, 7.1, 7.0 |
| Now | 1.8, 1.8, 1.6 | 4.7, 4.7, 4.3 | 8.5, 8.2, 7.6 | 6.7, 6.8, 6.2 | 7.3, 6.9, 6.2 |

On 300,000 `clustered` rows at 400 parts/s on 8 cores, a part took the node 9.0 ms in 0.6.0, 8.5 to 9.7 with the earlier workers, and 8.3 to
9.2 with these. With a bank from each commit's own fill, they had seemed 12% slower: **compare on one bank.** At 750 parts/s, the limit of
that node, the first grants refused 4 to 65% of the parts, and 0.6.0 0 to 13%. Commit 7061c903 addresses that; these runs were not repeated.

## Two suspected regressions that were none

**Acknowledgements,** 406 and later 143 a second. `benchmarks.uploads.rate --cases 1x64x6000`, real rows, three alternations:

| A second | 869b6250, which had 406 | 0.6.0 | 36c99cbc |
| --- | --- | --- | --- |
| On a disk | 369, 296, 262 | 325, 179, 356 | 218, 287, 361 |
| In memory | 179, 407, 427 | 167, 434, 465 | 376, 364, 110 |

Every commit has slow runs, which acknowledge almost nothing for 2 to 4 s. In later runs, samples of the nodes' tasks showed the uploads
waiting for the tail's lock: a version had started with the burst, and locked its second round. A flood of small uploads now counts as a burst
too. Before that, 9 of 34 of these runs were below 190; with it, 1 of 8, which still waited for the lock.

**Creating a part type,** 141 and 51 ms. Three nodes with etcd shared two cores, in three alternations of 300 creations. The medians of each 60 were
58 to 91 ms on 869b6250, 54 to 72 on 0.6.0 and 57 to 75 on 36c99cbc, and about 10 less in memory. A creation takes about 110 ms of CPU time in all
processes together. Up to 3,000 part types, 0.6.0 stayed at 55 to 66 ms. 36c99cbc took 61 to 72, and 125 to 132 once another benchmark ran on those cores. So busy cores
can explain 141 ms; that run's circumstances are not recorded.
