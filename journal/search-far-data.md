# Search: far rows and far patches

## Problem

With 16,384 rows at gain 1,000 among 200,000, a normal part took at least 40 times as long. A part at
gain 1,000 cost 60 times an unprunable one. The two have different causes:

- k-means seeds by squared distance, so far rows take nearly all centers. The normal rows end in one
  cell. The router is trained in the same way, and cut the normal clusters.
- A row passed if its code distance was within D + e(q) + e(x). The patch's quantization error e(q)
  is about 0.7% of its norm. At gain 1,000 that exceeds the bank's diameter, so all rows were verified.

Unless stated otherwise, times are CPU milliseconds for 800 patches on a busy Zen 5 machine.

## Far rows

| Option | Result |
| --- | --- |
| Robust seeding, with the far rows in cells of the same partition | Not built. Hyperplane tables, supports and center codes each have one scale for the partition, and a far cell's ball contains the normal patches. |
| Strata by norm, each a scope of its own, skipped by its range of norms (kept) | Normal patches do exactly the work that they do without far rows, which a test asserts with the counters. The norms and the Python loop add about 0.4 ms. |
| Strata by the distance from the median row | Not built as the main rule. Each stratum would need its own origin and its own pass over the patches, and tiny rows are not distant. |

I guessed that norms would cover every fault of a camera. Two trials at 200,000 rows refuted that:

| Case | With strata only | With subsets |
| --- | --- | --- |
| 16,384 near-duplicates; a part of the same camera | 543 to 873 ms | 15 ms |
| Rows with a common offset of 10, and noise of the same norm; a normal part | 11.6x | 0.9x |

A subset is a part of its own in the same scope. Subsets are found in a sample, so a healthy bank pays
for no pass over its rows. The first version missed a delta that consisted only of near-duplicates,
because it took the scale from the delta itself.

The router now takes its centers from the largest stratum. With four shards of `clustered`, a part
took 4.5 ms without far rows, 7.8 ms with them, and 4.2 ms after the change. Shards for each patch:
1.15, 2.07 and 1.15. Balancing on that stratum alone was as fast, but left shards uneven (tile:
91,000 against 74,000 rows; the kept variant has 93,000 against 69,000 there, and is even on
`clustered`), and could put any number of far rows into one shard.

### Storage

| Option | Result |
| --- | --- |
| A new format with several parts | Not built. A node of release 0.2.0 would refuse a base that an upgraded node has written. |
| More arrays in format 4 | Not built. That release would silently lose their rows in a compaction. |
| The other rows in one more cell, and the largest part as prefixes of the arrays (kept) | Both releases read each other's indexes, whole and exactly. Loading indexes the other rows again, as it does for a delta. |

A base that release 0.2.0 built with far rows stays slow until its next compaction.

## Far patches

| Option | Result |
| --- | --- |
| Move the patch towards the cell for all stages | Not built. The slack is R²/2k + 0.007 k for a point at k radii, at best 0.12 R, which is two standard deviations of a projection in 256 dimensions. |
| Compare relative to the patch's float64 distance from the center (kept) | Errors become bilinear, so they shrink to e(q) R. Unprunable bank: 119 ms at gain 1,000 and 113 ms at gain 1. The scan loop keeps one multiply-add for its limit. |
| The moved point for boxes only (kept, measured together with the above) | Their errors are 7 times smaller, so the slack is acceptable. |
| Test the cell's ball again in float64 (kept) | `isotropic` at gain 1,000: 127 to 10 ms. |
| Refine a leaf with many candidates as a matrix product (kept) | Noise at gain 10: tile 375 to 170 ms, `overlapping` 931 to 267 ms. The machine was up to 1.4 times quieter in the second run. |

I had expected the first kept option to suffice. But noise lies outside every basis, so all rows
reached the 4-bit codes, one at a time, for 3 to 6 times the cost of an unprunable part.

Rows of zeros tie exactly, and no margin can skip a tie. Each step of the canonical distance is
monotonic, so the distance to the rows' bounding box is a lower bound without any margin.

## Results

runs-scoring.md has the table for 2M rows. Its far rows were at gain 1,000 for `clustered`, and a mix of
0, 0.001, 10 and 1,000 for the others. Each far part was timed once, and the unprunable time is scaled
from 100,000 rows. Builds with far rows took 1.2 to 1.9 times as long as the one build without them,
on a machine whose speed varied as much. With 500,000 `clustered` rows, each of the gains 0, 1e-20,
0.001, 10 and 1,000 slowed normal parts by 1.01x to 1.19x. Gains spread evenly over 1e-10 to 1e10 gave
31 strata, and slowed a part of 4.4 ms by 1.40x in a base and 1.53x in a delta.

Healthy banks of 500,000 rows, release 0.2.0 and the new code in alternation, with equal answers:

| Bank | Runs | Old, ms | New, ms | Verdict mode, old | New |
| --- | --- | --- | --- | --- | --- |
| clustered, median | 40 | 3.44 | 3.39 | 3.62 | 3.74 |
| isotropic, median | 40 | 10.9 | 11.1 | 3.57 | 3.61 |
| overlapping, median | 40 | 20.2 | 20.5 | 8.40 | 8.76 |
| diffuse, range | 5 | 58-69 | 57-70 | 11.3-15.0 | 11.8-14.6 |
| tile, range | 5 | 48-60 | 41-54 | 5.8-7.6 | 6.1-7.3 |

## Not solved

- Noise at gain 1,000 costs 2.2 unprunable parts on the tiles, whose rows it scans twice: once for
  the coordinates and once for the residual codes. At 200,000 `overlapping` rows, so does gain 10.
- Near ties still cost a float64 distance each, 30 to 60 times a row's share of an unprunable part. They arise
  from exact copies of a patch's nearest row, unless that is zero; from a patch that is almost equally far from all
  rows, such as zeros against rows of unit length; from one that is over 1e12 times as far from the rows as they are from
  each other; and from rows that differ by under 1e-15 although their norms exceed 1e-12. A patch that is exactly
  orthogonal to a cell 19 times as wide as it is thick had 35% of 6,000 rows verified. A float32
  matrix product as a further stage would cap such cases near 5 times an unprunable part.
- Noise with the norm and spread of the normal rows is ordinary data. 16,384 such rows among 200,000
  tile rows slowed normal parts by 1.54x and 1.59x in two runs, and `clustered` by 1.15x and 1.28x.
