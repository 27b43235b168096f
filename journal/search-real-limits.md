# Search: what limits the scan of real features

## Problem

On 2M real rows, [leaf planes](search-leaf-planes.md) had reached 1.4 times the speed of 0.5.0 without
AMX, for a target of 2.1. **The target is still missed: 1.50 to 1.54 times.**
[The benchmarks](runs-before-0.6.md#search-on-real-features) have the figures. All times here are from
a Zen 5 VM whose sibling threads belonged to others. The prototype with its own format reaches 1.73
there. Tuning used every sixth or twelfth part from the first, and ResNet features only.

One build took 89 to 320 ms a part, depending on the minute. Alternating part by part left 5% of noise.
Two changes brought it to about 1%. The variants ran at the same time on one core, so that the scheduler
alternated them every few milliseconds. They were also forked from one process that had loaded the
arrays, because two copies of one index differed by up to 45%.

## Where the time goes

`vpdpbusd` takes 0.125 ns on an idle core, and 0.15 to 0.19 ns on this VM when it is busy. The limit
below is 0.15 ns for each instruction that needs one of the two multipliers. One core reads 29 GB/s, so
the 310 MB of codes and tables would take 11 ms, beside the arithmetic. The thread computes throughout.

| ms a part, on 2M rows | Visits before; after | Before | After | Limit after |
| --- | --- | --- | --- | --- |
| Projection, anchors, group bounds and seeds | | 7 | 8 | |
| Plane tests, of 16 halves each | 1.9M; 1.9M | 17 | 17 | 7 |
| First stages | 15.2M; 13.6M | 53 | 47 | 37 |
| Second stages | 6.3M; 5.4M | 30 | 24 | 14 |
| Third stages | 1.3M; 1.2M | 15 | 12 | 3 |
| Lists of visitors, and prefetches | | 7 | 7 | |
| 4-bit refinements and verifications | 0.34M; 0.34M | 9 | 8 | |
| All; 0.5.0 took 192 | | 138 | 123 | 61 |

The totals are from one concurrent run, and the shares from `perf`. Three such runs gave 1.38 to 1.39
before and 1.55 to 1.57 after; the AVX2 path gave 1.67 to 1.76 after. Before, the median of 20 parts
took 128 ms and the slowest, a defective one, 245. `clustered`, `overlapping`, `isotropic` and `diffuse`
do the same work as in 0.5.0, at 0.96 to 1.00 of its speed in each mode (`clustered` 0.94 when each
release built its own copy).

## What was kept

| Change, by itself | Gain | Price |
| --- | --- | --- |
| A bias against a member's own center in balanced k-means | 1.2% less work | |
| 48 annealed rounds instead of 12, from 400,000 rows | 7% less work; 24 rounds gave 4%, and 96 gave 8% | A build of 2M rows takes 37 to 51 s instead of 24 |
| 3 rounds for added rows | Updates take 1.4 times those of 0.5.0, instead of 1.7 | Their leaves are less compact until a compaction |
| A prefetch rate that follows the block's visits | 0.7%; threshold mode 9% | |
| L1 prefetches of the next loop's rows | 3.3%; top mode 7% | |
| A full-rank basis in a cell with anchors, if the cost model prefers it | 13% at 80,000 rows, 7% at 250,000; nothing at 2M | Top mode at 80,000 rows: 3.2 instead of 2.7 ms |
| 128 probes instead of 24 for the planes' survival, and a limit of 0.455 for anchors | 1.5 times for the dense shard of a bank | Up to 1 s of a build |

Work is the counted visits of each stage times its instructions, on 650,000 rows.

The last row fixes a cliff. A cluster's dense shard was estimated at 0.38, above the limit of 0.35, and
got no anchors. A limit of 0.6 gave anchors to `diffuse` too, whose threshold mode fell to 0.42 of
0.5.0, or 0.71 at full rank. With more probes, real cells of 250,000 rows or more measure 0.23 to 0.36,
and `diffuse` 0.50 to 0.62.

## The design that tied

The second stage recomputes the first 32 axes, for 16 rows at a time. The alternative tests a whole half
after 24, 40 and 64 axes, and continues its sums. It subtracts the half's center as it loads the rows,
so that one threshold serves all stages. Commit bd64c968 has it.

| Against the scan of that time | Multiplications | AVX-512 | AVX2 (Zen 3) |
| --- | --- | --- | --- |
| One half after another | 0.82 | 1.02 | |
| Lists in pieces of 192 or 96, to fit the L1 cache | 0.82 | 0.99, 0.96 | |
| A pipeline across halves, with adaptive prefetching | 0.82 | 0.94 to 1.03 | 0.86 to 0.90 |
| Also L1 prefetches | 0.82 | 1.02 | |
| Broadcasts as memory operands, for a quarter fewer instructions | 0.82 | 0.85 | |

**Wrong guess: the multipliers are the limit.** A loop in C predicted a gain of 24%. But both designs
execute about 740M instructions in these stages, and beside a busy sibling the time followed that count.
Each call of a loop also costs about 57 ns, and the later lists hold only 15 to 100 visitors. A
branch-free queue of the survivors' sums took 3.1 ns a visit in C, against 2.3 for fixed positions.

## Ideas that counting ruled out

| Idea | Result |
| --- | --- |
| 6 or 16 anchors in a combination instead of 4 | 1.6% or 1.8% fewer halves. An anchor's support costs as much as it takes from the residual. |
| 1,024 or 2,048 anchors; anchors weighted by work; three times the training | 1.8%, 3.6%, -0.3% and 0.1% less work, before the larger table |
| The best normal scale for each pair; a gap between the residuals' norms | 1% and 2% fewer halves |
| Centers on 128 axes | 3.6% fewer halves and 11% fewer second stages, for twice the plane's products |
| A whitened basis for each 1,000 or 64,000 rows | 30% or 15% fewer second stages, before the projections |
| A first stage of 16 to 64 axes, chosen by the plane's margin | The margin predicts well: below 2, hardly any half passes 32 axes. Five classes save 12% of the products, and their lists cost about 10%. |
| Codes derived again from the float32 rows | Estimated 4.5% from smaller errors, for 8% more memory |
| A rotation of the first 32 axes, for smaller scales | 0.8% less work |
| Other weights of the axes or the tail in k-means; other keys for the quarters | From 0.1% better to 2% worse |
| Seeds chosen without the residuals' product; from 16 groups | Timed: 0.3% faster; nothing |

**What stands in the way.** The plane's bound gives away about 13 in squared distance, against an
answer of 8: the patch's distance to its anchors, the rows' distances to their center, and the tails.
Each unit of that costs about a quarter more work. The quantization errors are 0.5 of it, and the seeds
0.14. No idea above removes more than 0.3 without costing as much. The scan takes twice its
multipliers' limit, and the target would need 1.5 times, spread over six loops that each lose a little.

DINOv2 features measured 1.22 in one run and 1.43 in another, with half the multiplications of 0.5.0.
Their planes prune better, so a half has too few visitors to hide the reads from memory.

The top mode waits for memory, since a block's lines are known only after its plane test. It ran at 0.94
to 1.09 of 0.5.0 on 2M rows, 0.81 to 1.04 on DINOv2, and 0.71 to 0.84 on 80,000 to 250,000 rows, where
that costs 1 ms. The threshold mode ran at 0.96 to 1.08 on 2M rows, and 0.91 to 1.01 on DINOv2.

Faiss's HNSW stayed below 95% recall when its 2M rows were added in blocks. One call shuffles them, and
reaches 99.96% after a build of 11 minutes.
