# Search: how rows are divided into cells

Times are ms per 800-patch part on one core and 2M rows (magnetic tile: 0.7M), as normal /
defective parts. The machine was shared, and the same code varied by up to 2x between minutes, so
the work counters (projections, leaf scans) were the main evidence. Times in one table row were
taken together; times of different sections are not comparable unless the counters agree.

## Problem

A flat float32 scan takes about 3,700 ms. The prototype used 2,048 k-means cells, and its basis
(per cell, global or none) and rank were set by hand for each profile. The product must choose.

An estimate showed that a (query, cell) pair costs about as much as scanning 1,000 rows, and that
a cell's basis is as large as the codes of 400 rows. So the plan was few, large cells, with a k-d
tree of 64-row leaves inside each.

## 1. Merge clusters that share a subspace (commit b085f7a): replaced

Fine k-means; each leader fits a rank-32 basis and absorbs the clusters whose centers lie in it.
Rows were then moved to the nearby cell with the smallest residual.

| | Cells | Projections | Time | One global cell, same kernel |
| --- | --- | --- | --- | --- |
| clustered | 1,024, exactly the components | 2,840 | 8.5 / 10.8 | not run |
| overlapping, rank forced to 32 | 289 | 226,000 | 137 / 158 | 95 / 166 (rank 64, quieter minute) |
| diffuse | 383 | 240,000 | 615 / 913 | 472 / 837 (rank 80, also the store fix) |
| tile, ranks 48 and 64 | 289-549 | 175,000-374,000 | 160-171 / 261-283 | 71 / 215 (rank 64) |

Wrong guess: that on `overlapping` a foreign cell would be rejected by its residual norm right
after the projection. Measured, 29% of the pairs survive even without outliers (median bound 0.45
against a squared distance of 0.39), and adding the norm of axes 17-32, a 32-axis box or an
ellipsoid leaves 22-27%. With the 1% of misassigned rows, 71% survived. An int8 prefilter was
estimated, not built: its error would have raised survival to about 42%.

## 2. Link clusters whose balls overlap (a7381e4): kept

If balls cannot separate two clusters, separate cells only add projections. Connected components
of "centers within 1.6 radii" need no basis per leader and no reassignment. They give about 1,050
cells on `clustered`, 64 on `isotropic` and one on the other three. The build fell from 29-34 s to
12-15 s. Single outlying sample rows at first became tiny cells that were some queries' nearest,
which left those queries with loose bounds; they now join their neighbor.

## 3. One remainder cell (22eeb93): kept

Four geometric shards of `clustered` took 9.3 ms against 4.0 ms for one index, with 45,000
projections instead of 2,000. Shard boundaries leave fragments of components, too small for a
center of their own, and each fragment stretched the ball of some cell.

| Change | Projections | 4 shards | One index |
| --- | --- | --- | --- |
| Before | 45,000 | 9.3 | 4.0 |
| Strays and wide clusters share one cell per shard | 8,500 | 5.7 | 3.7 |
| Its rank is chosen for its own share of the queries (16); lower threshold for wide clusters | 9,800 | no gain within noise | |
| A router that follows the index's cells, on a larger sample | 5,200 | 4.5 | 3.7 |
| The query's offset is quantized only when it has a candidate | 5,200 | 4.3 | 3.7 |

What is left is the visit of every query to four remainder cells.

## 4. Supporting hyperplanes inside a large cell (c8b52fd): kept

The first design dropped the prototype's hyperplanes, guessing that they fail for whole
components. They do work between small clusters. Share of leaves that survive, simulated on 2,800
k-means clusters with a k-d tree in each:

| | Boxes | Planes | Both | Boxes and Voronoi bisectors (no table) | One k-d tree |
| --- | --- | --- | --- | --- | --- |
| overlapping | 20% | 4.1% | 3.4% | 13% | 18% |
| tile, defective parts | 70% | 55% | 54% | 69% | 60% |

As built, head scans per normal part fell from 4.7M to 1.3M on `overlapping` (mean time 71 to 50
ms) and from 2.6M to 1.7M on tile. On `diffuse` they rose from 12.1M to 12.7M. The build therefore
estimates the survival on its k-means sample (0.06, 0.11 and 0.54) and uses planes below 0.2. They
cost about 5 s of build time and 32 bytes per row, which lowers the rank from 128 to 96.

## Updates

Added rows are encoded in the base's cells as new segments, merged in a size ratio of 4. An
independent index per delta was rejected by estimate: it repeats the center scan and the
projections. Rows that fit neither their nearest cell nor the widest one form independent parts.
Before that second choice existed, ordinary outliers formed such a part, which every query
visited: 25% replaced rows cost 1.5x a fresh build, and 1.3x after (2M and 1M rows).

## Small builds

Farthest-first selection builds thousands of small indexes. With a new 24-thread pool per call,
58% of a merge was `Thread.start`. Each calling thread now keeps its pool, small work stays on the
caller, and `expected_query_count` skips clustering, bases and planes where they cannot pay.
