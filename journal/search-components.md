# Search: a cell for each overlapping component

Ratios compare versions in one process, alternating on the same parts, with equal answers asserted.
Absolute times varied by 1.6x with the machine's load. Unless noted, the bank is 2M rows of
`overlapping`.

## Problem

`overlapping` was one cell with one basis and planes: 1.97M leaf scans, 5.1 G multiply-adds and
750,000 refinements per part, for 88x the flat scan, and 69x when merged. Even a perfect scan loop
would have missed 200x, so the work had to shrink. A bound's slack is twice the product of two
residual norms. After 32 global axes, a row's residual is about 0.7; after 32 axes of its own
component, 0.25.

[search-cells.md](search-cells.md) had tried local bases and dropped them for two reasons: 1% of the
rows were misassigned, and every patch was projected into every cell.

## Options

Cells at the generator's true components, with the old selection by balls and the old choice of
rank, took 191 ms against 49 ms. The cost model chose ranks near 112, which made the 203,000
projections slow and weakened the residual test.

Simulated at rank 32, in thousands per normal part:

| Bound | Cells with a leaf to scan | Foreign leaves |
| --- | --- | --- |
| One hyperplane per (component, cell): a separator | 46 | 3,971 |
| The same with a support per leaf | 46 | 1,385 |
| An ellipsoid per leaf, and the residual | 72 | 2,088 |
| Leaf boxes, and the residual after 16 axes | 88 | 854 |
| Leaf boxes, and the residual after 32 axes | 52 | 285 |
| **Separators, then those boxes** | 32 | 215 |

Only separators need no projection. Their normal is (Σ + γ)⁻¹ times the difference of the means,
where Σ is the cell's covariance. They leave 21%, 18%, 16% and 17% of the cells at γ = 0.0005, 0.002,
0.008 and 0.016. Also avoiding the global covariance was worse at every γ.

Wrong guess: that whitening would let the existing planes prune all foreign groups, with no new
cells. Share of the rows that planes leave, simulated on 1M rows:

| Variances are limited to about this many means | None | 8 | 2 | 0.5 |
| --- | --- | --- | --- | --- |
| `overlapping` | 6.7% | 4.3% | 6.9% | 21% |
| `diffuse` | 54% | 84% | 97% | 100% |
| tile | 29% | 36% | 52% | 72% |

Whitening does solve the assignment. The whitened rows of a component point in one direction, so
k-means on directions, linked at a cosine of 0.5, found 255 to 263 components for 256. Rows with 1.5
times their cell's typical residual go to a remainder cell, because one foreign row raises all of a
cell's supports. That cell held 3 leaves of 600,000 rows.

## Changes, each against the version before it

| Change | Work | Time |
| --- | --- | --- |
| Component cells and separators (d715c29) | 0.57M scans, 1.2 G multiply-adds, 27,000 projections; memory 1.29x to 1.21x | About 0.55x; all four give 0.48x |
| Refinement prefetches in its own loop, 512 candidates at a time (53d5587) | | 0.97x; `clustered` 0.97x |
| A second set of sites; normals read once per component, in blocks of 16 (39002f8) | Refinements 370,000 to 291,000 | 0.93x; verdict mode 0.87x |
| A patch only seeds its own cell at first, so each cell is read once | 83 MB of codes instead of 134 MB; 15% more projections, 10% more scans | 0.98x; 0.96x on a loaded machine |

The second sites repair a side effect. Whitening amplifies a defect, so a defective patch usually
started in a wrong cell, with a loose bound. With the answers as bounds, refinements would fall to
213,000.

Two shards need two more things. The router follows the sites, so that no component is cut: 146 and
118 cells instead of 250 and 231. Each shard is built with a sample of the whole bank, because a
patch can only use the separators of its own component.

The cost: a shard that is searched alone, without upper bounds, for patches of the other shard took
73 ms against 28 ms (1M rows, one noisy run), since all of its rows are now far from them. Clients
ask the home shard first, so they do not do this.

## Tried and dropped

| Change | Result |
| --- | --- |
| One sweep over the cells, widest first, in which a patch joins later cells once its own is done | 124 MB instead of 134 MB, but 1.03x |
| Normals orthogonal to the box axes, so that the gap adds to the box distance | 42% more projections and the same scans: 1.09x |
| Testing the separator again when the cell's turn comes | 7% fewer projections, 0.99x |
| Touching each leaf's page when it is queued | 1.00x, though random 2.5 KB reads rose from 15 to 19 GB/s in isolation |
| Twice the prefetch distance; prefetches to L2 | 1.02x; 1.04x |
| Higher ranks (a panel must gain 8%, not 20%) | Slower on all four variations that it changed |

## Other kinds of data

Variations of `overlapping`, 600,000 rows, time with components forced on over time without:

| No spectrum decay | Twice the separation | Local rank 8 | 48 / 128 / 350 components | Heavy-tailed noise | 0.6x the separation | Local rank 56 | 1.6x the noise | Log-normal gain |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.10x | 0.29x | 0.35x | 0.63x / 0.62x / 0.79x | 0.93x | 0.96x | 1.07x | 1.16x (higher ranks) | 1.26x |

Two tests were then fitted to keep the last cases on planes. Whitened neighborhoods must have a low
local rank; this rejects `diffuse`, tile and the well-separated profiles in 0.15 s. Separators must
leave at most 20% of the cells for probe rows: the estimate is 9% on `overlapping` and 35% with the
gain. No real features that were available have such components.

The table of normals grows with the square of the component count, so 2M rows can have about 700.
