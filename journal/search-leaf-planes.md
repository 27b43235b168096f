# Search: leaf planes and integer stages for real features

## Problem

On 2M rows of real image features, release 0.5.0 scanned half of all pairs of a patch and a leaf, and
spent half of that scan in a float32 epilogue. The target was 2.1 times its speed. A prototype with
its own format, for 256 dimensions and one thread, had reached 1.86. At 1,536 dimensions, half of the
time went into reading candidates' rows; the target there was 1.5.

**The first target is missed: 1.4 times, and 1.7 with AMX.** The second is met.
[The benchmarks](runs-before-0.6.md#search-on-real-features) have the figures. All times here are
from an Emerald Rapids VM whose sibling threads were busy, so only ratios within a run count. Tuning
used every sixth part from the first; the benchmark uses others.

## The format

| Option | Outcome |
| --- | --- |
| A new format behind the feature level, as the prototype's | Not built. The level covers nodes, but stations of 0.5.0 load bases too. |
| The prototype's layout, derived at load time | Not built. It needs every float32 row, which a replica on disk lacks, and a second set of codes: 0.45 instead of 0.30 of the rows. |
| Format 4 with a better row order and one more array; tables derived from the codes (kept) | 0.5.0 searches a new base of 250,000 rows in 59 ms, and its own in 65. Updates, threads, modes and rows on disk needed no change. |

The kept option has a price. Format 4 has a scale for each leaf and each patch, where the prototype
has one for all, so a first stage takes 10 vector instructions for 16 rows instead of 9, and a plane
test 38 instead of 24. A subscriber of 0.5.0 cannot recompute the new codes, and downloads them. A
base of 0.5.0 stays at its old speed until it is compacted. The float32 scan could not be deleted:
small cells, far patches and noise need it. No kind of cell was added.

## What each change gained

Counts are for one part on 2M rows, in millions. Times are relative to 0.5.0.

| Step | Half leaves scanned | Quarters after 32 axes; after 64 | 4-bit refinements | Speed |
| --- | --- | --- | --- | --- |
| 0.5.0 | 25.8 | | 0.93 | 1 |
| Balanced leaves and full groups alone | 31.1 | | 1.13 | Slower |
| Leaf planes with 1,024 anchors, and integer stages | 15.7 | 7.9; 1.85 | 1.25 | 1.2 |
| Seeds from the nearest half leaves, rank 112 instead of 96, axes weighted by work, 512 anchors | 15.7 | 6.8; 1.42 | 0.34 | 1.4 |
| AMX tiles in place of the first stage | 15.7 | 1.4; 1.4 | 0.32 | 1.6 to 1.7 |
| The same with the answer as the bound | 15.1 | 6.0; 1.13 | 0.22 | |
| The prototype, on the same parts | 13.4 | 6.2; 1.45 | | 1.84 |

At 1,536 dimensions, the new scan gave 1.23 with AMX. The int8 copy then cut verifications from
95,000 to 11,000, for 1.68, and raised the memory from 1.18 to 1.43 times the rows.

| One change, on 667,000 rows with the answer as the bound | Effect |
| --- | --- |
| 3 or 20 rounds of balanced k-means instead of 8 (12 kept) | Scans +5.7%, -3.0% |
| The prototype's layout, with 2.4 times the build time | Scans -3.5% |
| 512 or 2,048 anchors instead of 1,024 | Scans +3.8%, -3.7%; each doubling doubles the table |
| Exact principal axes; also weighted by work | Refinements -24%; also second stages -5% and third -9% |
| Rank 112 or 128 instead of 96 | Refinements -53%, -75%; 128 was no faster at 500,000 rows |

| Other banks, with AMX unless noted | Speed | Build or update time |
| --- | --- | --- |
| 2M real rows in four shards | 1.55 | 1.3 times |
| 1M real rows, 15% of them added by updates | 1.54 | Updates 1.9 times |
| 1M real rows; 100,000 of 1,536 dimensions, both AVX2 only | 1.44; 1.61 | |
| 250,000 real rows pooled to 128 dimensions | 1.74 | 2.3 times |
| 60,000 real rows | 1.2 to 1.3 | 2.6 times |
| `clustered`, `isotropic`, `overlapping` at 500,000; 20,000 real rows | 0.98 to 1.01 | The same |

## What failed

- **A tail-norm gap in the plane test** removed no scan: a half's largest tail norm is rarely below
  the patch's.
- **Anchors for `diffuse`** gained 1.0 to 1.2 for all distances, but its top and threshold modes fell
  to 0.53 to 0.81. Its defective patches pass every stage, and few patches wait for memory. Handing
  them back to the float32 scan gave 0.88, and slowed real features by as much. So the limit on the
  estimated survival stays 0.35 for large banks and rises only for small ones. Real features measure
  0.60, 0.47 and 0.33 at 60,000, 100,000 and 250,000 rows; `diffuse` 0.74, 0.69, and 0.43 or more
  beyond. The exponent is fitted between those.
- **Balanced leaves for every cell with planes** made 32 and 64 dimensions 11 to 18% slower, so cells
  without anchors keep their clusters. Anchors gained nothing at 20,000 rows.
- **The threshold mode at 256 dimensions** is 3 to 11% slower than in 0.5.0. With few patches, the
  stages wait for lines that the float32 scan streamed. Prefetching the whole next block gained nothing.
- **Chunks of 288 or 416 patches**, to fit the L1 cache, were no faster.
- **Wrong guess: AMX would triple the speed.** Storing a tile costs more than multiplying it, and did
  not overlap with the comparisons: 18 ns for two tiles alone, 35 with them, and 45 to 55 with
  gathering the patches. Dense tiles without leaf planes need 1.8 times as many, and in a
  microbenchmark each cost 0.65 to 1.0 times as much. A busy sibling slowed a product from 7 to 16 ns.

## What a review of the margins found

- Versions of one base shared the int8 copies, although one that loads its rows from disk has zeros
  for its removed rows. The other version then pruned live rows. Copies now belong to one array of rows.
- The plane test converted two sums to float32 before their offsets cancelled. That rounding grows
  with the leaf's scale, which no margin covered. The sums are now added as integers.

## Roofline

Without AMX, a part takes 545M vector instructions: 314M in first stages, 126M in second ones, 73M in
plane tests and 32M in third stages. At two a cycle (0.174 ns each) that is 95 ms, against 207 ms for
0.5.0 on a quiet core, so this design cannot pass 2.2 times. The multiplications alone take 71 ms, and
300 MB of codes and tables 20 ms. The first and second stages run at their instructions' rate and are
60% of the time; plane tests are 11%, third stages 7%, and refinement and verification 6%.

The largest remaining loss is the anchors' fit. A combination misses its patch by 4.3 in squared
distance, and the answer is 8.1. With the patch itself in its place, 9.5% of the halves would pass
instead of 28%. The quantization errors add 2 points to that.

`isotropic` is unchanged, and still misses 150 times a flat scan: it reads every code once.

[A later entry](search-real-limits.md) changes the rounds of k-means and the limit on the survival.
