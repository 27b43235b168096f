# The runs of release 0.6.0

**Questions.** How fast is the main job, against release 0.5.0 (81d9509e) and [the baseline](baseline.md)? And had
`overlapping` become slower, as [runs that did not alternate](time-in-a-node.md#the-result-at-full-size) suggested?

## The main job

`benchmarks.scoring.rate --cores-per-node 16 --rates ...`, and `rate_baseline` for the baseline. Each release filled its own
banks of 2M rows, in memory, and each run started from a fresh copy. The node and the load had 20 virtual Zen 5 cores, whose
other 12 were busy. The releases ran in turn. A cell has the p50, the p99 and the node's CPU time for a part, in ms.
No run had a wrong answer. "0.6.0" is commit 2555194d on Python 3.11, unless noted.

Real features on 16 cores, in trials of 15 s:

| Run | 6 parts/s | 12 parts/s | 24 parts/s | 48 parts/s | Versions |
| --- | --- | --- | --- | --- | --- |
| Baseline, 1 | 248, 415, 289 | | | | 2 |
| Baseline, 2 | 274, 421, 299 | | | | 2 |
| Baseline, 3 | 261, 406, 297 | | | | 2 |
| 0.5.0, 1 | 72, 101, 208 | 68, 140, 212 | 73, 160, 212 | | 5 |
| 0.5.0, 2 | 67, 107, 218 | 76, 180, 222 | 72, 170, 213 | | 5 |
| 0.5.0, 3 | 73, 187, 213 | 76, 133, 222 | 82, 184, 225 | | 5 |
| 0.6.0, 1 | 48, 78, 154 | 49, 122, 154 | 47, 118, 152 | 51, 124, 137 | 9 |
| 0.6.0, 2 | 46, 72, 146 | 47, 121, 152 | 46, 96, 143 | 51, 130, 133 | 9 |
| 0.6.0, 3 | 51, 99, 148 | 55, 118, 162 | 47, 85, 147 | 57, 141, 147 | 9 |
| Free-threaded, 1 | 44, 76, 157 | 45, 72, 153 | 43, 100, 148 | 51, 145, 144 | 9 |
| Free-threaded, 2 | 44, 78, 161 | 46, 97, 157 | 40, 93, 143 | 54, 145, 143 | 9 |
| Free-threaded, 3 | 46, 95, 165 | 48, 83, 176 | 43, 97, 143 | 46, 126, 134 | 9 |

A trial has only 15 to 120 triggers of a line, so its p99 depends on whether two lines met. That may be why Python 3.11
missed 100 ms at 12 parts/s and held it twice at 24; the cause was not examined.

`overlapping` on 16 cores, with one bank, in trials of 10 s. A test suite ran on all cores during the first round, so a
fourth replaces it in the manual. That one has both changes of [the next section](#the-tail-of-clustered).

| Run | 128 parts/s | 192 parts/s | 256 parts/s | 320 parts/s | 384 parts/s | Versions |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0, 1 | 447, 858, 25.9, 584 refused | 506, 871, 25.4, 1198 refused | 617, 1243, 24.8, 2043 refused | 604, 1124, 24.5, 2604 refused | 634, 1177, 23.9, 3210 refused | 5 |
| 0.5.0, 2 | 23, 48, 29.4 | 26, 69, 29.5 | 31, 86, 29.2 | 40, 93, 28.8 | 48, 136, 27.9 | 5 |
| 0.5.0, 3 | 21, 45, 28.8 | 23, 54, 26.5 | 28, 81, 28.1 | 31, 66, 26.7 | 38, 96, 26.6 | 6 |
| 0.5.0, 4 | 22, 54, 30 | 25, 54, 27.9 | 33, 89, 30.4 | 33, 72, 28.6 | 54, 141, 29.6 | 5 |
| 0.6.0, 1 | 24, 50, 29.3 | 32, 66, 29.6 | 31, 74, 28.5 | 35, 98, 27.6 | 55, 897, 25.8, 44 refused | 6 |
| 0.6.0, 2 | 24, 57, 29.5 | 30, 65, 29.5 | 32, 66, 29 | 40, 94, 28.5 | 51, 113, 27.3 | 6 |
| 0.6.0, 3 | 21, 39, 27.3 | 25, 58, 28.2 | 28, 63, 26.8 | 32, 79, 26.3 | 37, 84, 26.4 | 6 |
| 0.6.0, 4 | 23, 50, 30.2 | 28, 74, 30.5 | 32, 75, 29.3 | 47, 124, 30.2 | 51, 115, 29 | 6 |
| Free-threaded, 1 | 187, 841, 28.3, 5 refused | 318, 1097, 28.6, 898 refused | 377, 1000, 30.6, 1777 refused | 115, 519, 27.9, 1070 refused | 138, 664, 27.4, 501 refused | 4 |
| Free-threaded, 2 | 19, 42, 31.2 | 20, 56, 30.9 | 22, 61, 31.7 | 25, 89, 30.3 | 29, 79, 29.7 | 6 |
| Free-threaded, 3 | 16, 35, 26.5 | 18, 45, 27.4 | 20, 48, 28.4 | 21, 63, 26.2 | 26, 87, 25.9 | 6 |
| Free-threaded, 4 | 22, 59, 34.6 | 25, 67, 34.3 | 26, 64, 32.4 | 27, 79, 30.8 | 30, 86, 28.9 | 6 |

| Run | 16 parts/s | 32 parts/s | 64 parts/s | Versions |
| --- | --- | --- | --- | --- |
| Baseline, 1 | 163, 459, 214 | 165, 461, 188 | 189, 490, 189 | 3 |
| Baseline, 2 | 159, 443, 213 | 166, 420, 199 | 208, 546, 203 | 3 |
| Baseline, 3 | 147, 375, 191 | 157, 405, 190 | 186, 472, 189 | 4 |

**`overlapping` has not regressed.** The releases' ranges overlap at every rate, and so do their CPU times.

## The tail of `clustered`

The same comparison ran on 8 Zen 3 cores of an otherwise idle machine, with two banks and a search for the highest rate
in trials of 7 s. Each trial is a rate and its p99, in their order:

| Run | Trials | Parts/s a core |
| --- | --- | --- |
| Baseline, 1 | 250: 3,237; 192: 369; 148: 152; 114: 148; 88: 122; 67: 108; 52: 97; 59: 127; 55: 132; 54: 145 | 6.5 |
| Baseline, 2 | From 250: 3,630 down to 24: 149; at best 132 | None |
| Baseline, 3 | From 250: 741 down to 24: 141; at best 105 | None |
| 0.5.0, 1 | 700: 83; 910: 583; 798: 85; 852: 128; 825: 114 | 100 |
| 0.5.0, 2 | 700: 104; 538: 95; 614: 94; 656: 89; 677: 101 | 82 |
| 0.5.0, 3 | 700: 74; 910: 671; 798: 105; 747: 69; 772: 101 | 93 |
| 0.6.0, 1 | 700: 102; 538: 212; 414: 79; 472: 95; 504: 177; 488: 121 | 59 |
| 0.6.0, 2 | 700: 114; 538: 156; 414: 69; 472: 98; 504: 105; 488: 80 | 61 |
| 0.6.0, 3 | 700: 125; 538: 117; 414: 65; 472: 64; 504: 62; 521: 58 | 65 |
| Free-threaded, 1 | 700: 84; 910: 208; 798: 390; 747: 106; 723: 96 | 90 |
| Free-threaded, 2 | 700: 55; 910: 115; 798: 146; 747: 96; 772: 107 | 93 |
| Free-threaded, 3 | 700: 53; 910: 93; 1,183: 489; 1,038: 123; 972: 105; 940: 102 | 114 |

So Python 3.11 looked a third slower than in 0.5.0. But each second trial is an outlier, and a bisection never recovers
from one. Fixed rates on Zen 5 (e91487f8, trials of 8 s) showed that outlier in both releases:

| Run | 800 parts/s | 1040 parts/s | 1280 parts/s | 1520 parts/s | Versions |
| --- | --- | --- | --- | --- | --- |
| 0.5.0, 1 | 14, 39, 3.93 | 21, 214, 3.74 | 29, 80, 3.66 | 29, 67, 3.44 | 4 |
| 0.5.0, 2 | 17, 45, 4.44 | 25, 245, 4.26 | 31, 70, 3.95 | 44, 112, 3.63 | 4 |
| 0.5.0, 3 | 21, 46, 4.74 | 24, 178, 4.1 | 28, 67, 3.84 | 31, 79, 3.46 | 5 |
| 0.6.0, 1 | 17, 45, 4.34 | 25, 93, 4.16 | 32, 70, 3.82 | 57, 150, 3.55 | 5 |
| 0.6.0, 2 | 20, 46, 4.45 | 23, 190, 4.07 | 34, 88, 3.9 | 34, 88, 3.52 | 5 |
| 0.6.0, 3 | 17, 38, 4.36 | 24, 146, 4.13 | 30, 66, 3.93 | 39, 167, 3.5 | 5 |
| Free-threaded, 1 | 9, 25, 4.7 | 11, 35, 4.65 | 13, 42, 4.42 | 16, 55, 4.27 | 3 |
| Free-threaded, 2 | 9, 28, 4.68 | 11, 29, 4.56 | 14, 53, 4.57 | 20, 112, 4.39 | 3 |
| Free-threaded, 3 | 9, 26, 4.89 | 10, 30, 4.7 | 14, 161, 4.34 | 18, 72, 4.39 | 3 |

A timeline of the slow parts, the uploads and the node's threads found two causes.

1. **The benchmark disturbed the node.** It moved to the load's cores after NumPy had started its BLAS threads, which kept
   their affinity. It then built the second bank's mixture during the second trial, on the node's cores. It now loads the
   workloads first, and uses one BLAS thread. Real features never needed BLAS there.
2. **A merge's first second ran at a niceness of 12,** since only its first sample gave it idle priority. Most calls of a small
   version end before that, and their threads delay the holder of the GIL. Both releases did this. A call now starts at idle
   priority while the scoring workers are 5 to 80% busy. It does not always start so, because on a saturated machine each
   call would then wait for its first sample.

| The second change alone, at 1,200 parts/s; four alternations of 12 s | Before | After |
| --- | --- | --- |
| The node's threads wait for a core, ms a part; about 0.3 without merges | 0.52, 0.47, 0.49, 0.45 | 0.36, 0.35, 0.31, 0.40 |
| p99, ms | 114, 94, 95, 65 | 59, 57, 56, 103 |

Those are the second trials of each run, and that prototype ignored the utilization. Tests ran on the load's cores during the last one.
Wrong guesses: the first update of an index, the fork of a worker (2 ms), and collections (at most 21 ms).

With both changes:

| Run | 1040 parts/s | 1280 parts/s | 1520 parts/s | Versions |
| --- | --- | --- | --- | --- |
| 0.5.0, 1 | 27, 69, 4.31 | 32, 76, 3.99 | 44, 107, 3.83 | 3 |
| 0.5.0, 2 | 20, 45, 4.04 | 27, 58, 3.8 | 35, 79, 3.62 | 3 |
| 0.5.0, 3 | 21, 52, 4.03 | 25, 58, 3.88 | 36, 88, 3.55 | 3 |
| 0.6.0, 1 | 24, 55, 4.25 | 37, 154, 4.07 | 39, 91, 3.62 | 3 |
| 0.6.0, 2 | 18, 50, 3.95 | 26, 64, 3.85 | 42, 98, 3.65 | 3 |
| 0.6.0, 3 | 26, 59, 4.35 | 27, 56, 3.85 | 50, 241, 3.53 | 3 |

The outliers of 154 and 241 ms are unexplained. With a GIL, the node is near its limit at these rates.

Zen 3 again, on commit 55461932 with both changes, in trials of 8 s. No part was refused, and no answer was wrong:

| Run | 520 parts/s | 660 parts/s | 800 parts/s |
| --- | --- | --- | --- |
| 0.5.0, 1 | 29, 75, 7.6 | 34, 87, 7.4 | 48, 131, 7.2 |
| 0.5.0, 2 | 30, 84, 7.3 | 34, 89, 7.2 | 52, 150, 7.2 |
| 0.5.0, 3 | 29, 71, 7.6 | 35, 78, 7.3 | 64, 204, 7.3 |
| 0.6.0, 1 | 31, 90, 8.0 | 36, 84, 7.8 | 57, 211, 7.0 |
| 0.6.0, 2 | 33, 73, 8.4 | 50, 127, 8.2 | 50, 231, 7.1 |
| 0.6.0, 3 | 31, 81, 8.0 | 35, 86, 7.8 | 53, 187, 7.1 |

**Most of the gap is gone, but not all.** Below saturation, a part takes 5 to 15% more CPU time than in 0.5.0 on these cores.
That was not profiled.

## One core

`benchmarks.search.one_core --kinds raw --part-count 8 --seed 60613`, each workload on its own core of a busy Zen 5 machine:

| Bank | ms a part (range of runs) | Flat Faiss, ms | Panorama, ms | `top_count=5`, ms | Build, s | Memory |
| --- | --- | --- | --- | --- | --- | --- |
| `clustered` | 4.3 (3.6 to 4.9) | 4,791 | 213 | 2.4 | 20 | 1.19 |
| `overlapping` | 20.3 (17.9 to 23.2) | 4,769 | 1,686 | 9.3 | 16 | 1.21 |
| `isotropic` | 35.1 (34.4 to 38.8) | 4,905 | 2,805 | 6.1 | 16 | 1.27 |
| `diffuse` | 175 (169 to 185) | 4,729 | 6,430 | 31.4 | 13 | 1.28 |

On 200,000 real rows of 1,536 dimensions, a part took 64 ms. Beside it, flat Faiss took 2,595 ms, IVF-PQ 89 and 171 at a recall
of 99.17 and 99.97%, and HNSW 480 and 1,130 at 99.66 and 99.95%.

## Uploads and part types

One run on Zen 3, with `benchmarks.control.part_types` beside the two upload benchmarks, on other cores but the same disk.
So it does not show whether the code has slowed since [the earlier runs](runs-before-0.6.md#uploads).

| | Result |
| --- | --- |
| Acknowledgements/s of 64 real rows; of 4,000 | 143; 26 |
| A storm of 7,200 uploads | All in 51 s. Live parts had a p99 of 40 ms instead of 16, and none was refused |
| Creating one of 3,000 part types | 51 ms |
| One upload to each: all acknowledged; all published | 187; 229 s, without a false outage |

The benchmark of part types reached a timeout of 400 s before it printed its idle figures. The cause was not examined.

## Detection and merge quality

These were measured again, on images reduced to 224 x 224, and [the manual](../docs/benchmarks.md#detection-on-real-parts) has them.
The AUROC is within 0.002 of release 0.4.0's, and each radius within 0.003. On the line, the ratio reached 1.133 at version 200.

One stained tile among 99 calibration images lowers the detection at 1% from 40 to 36% with ResNet-50, and from
39 to 25% with DINOv2. With `exclude_outliers=False`, it falls to 1 and 14%.

## What was not measured

The manual's other figures are from [commits between the releases](runs-before-0.6.md): the search of 2M real rows, the station, the
interfaces, the faults, the publication time, the gate, the images and the fleet. These have no figure at full size:

- A compaction of 2M real rows under load. With 50,000 rows, it refused no part.
- `clustered` on 20 cores with this code, and the interfaces at 10M rows.
- The burst of 2,400 uploads, since admission no longer counts the group's idle nodes.

Each command of `make benchmark benchmark-scale SIZE_DIVISOR=40` ran once, all at the same time, and `benchmarks.scoring.rate` with trials of
2 s. Of the 25, 23 succeeded. `fairness` missed its latency target on that machine, and `replicas.station` was stopped after
420 s, in its updates.

`benchmarks.verdicts.fleet cluster` failed its check of the list, because its simulated answers lacked the later `extent`.
With it, the check passes for 90 stations.
