# Search: scanning leaves in stages

The method is that of [search-homes.md](search-homes.md). Unless noted, tile has 0.7M rows,
`overlapping` 1M and `diffuse` 0.5M.

## Problem

On tile and `diffuse`, 40% of the time went to the first 32 axes and 30% to scanning the passing
leaves again from axis 0. Searching with the answer as the upper bound saved only 10-18%, so better
seeds could not help much. A simulation gave the share of all leaves with a row within reach:

| Axes | 16 | 32 | 64 | 96 | 128 | 32, in quarters of a leaf |
| --- | --- | --- | --- | --- | --- | --- |
| tile | 17% | 6.8% | 1.4% | 0.46% | 0.20% | 4.8% |
| `diffuse` (2M) | 25% | 13% | 4.6% | 2.0% | 0.86% | 8.6% |
| `overlapping` (2M) | 3.9% | 1.2% | 0.32% | 0.12% | 0.06% | 0.81% |

Passing rows come in runs, so smaller leaves gain little. Continuing from saved sums looked best.

## Changes, each against the version before it

| Change | tile | `overlapping` | `diffuse` |
| --- | --- | --- | --- |
| Stages that keep their sums, each with its own scale (4f8b29b) | 0.90x | 0.96x | 0.96x |
| Unrolled for 32 axes | 0.95x | 0.98x | 0.97x |
| No leaf boxes behind planes (5-13% more scans) | 0.92x | 0.98x | |
| Only a leaf's first 8 tiles prefetch (42dfef6; `isotropic` 0.93x) | 0.89x | 1.01x | |
| No group boxes behind planes (ca687f2) | 0.94x | 0.98x | |
| No pass over the nearest leaves first (ca687f2) | 0.97x | 0.91x | 0.99x (1M) |
| The same, in verdict mode | 0.83x | 0.88x | 0.79x (1M) |
| A basis of full rank instead of residual codes (df6c90d) | | | 0.92x (1M) |
| The same, in verdict mode | | | 0.77x (1M) |

Wrong guess: the stages removed a third of the multiplications but under 10% of the time. On a core
shared with another thread, a 32-axis tile spends as long on its 260 other instructions as on its
128 multiply instructions. The near pass, a gain in [search-kernels.md](search-kernels.md), had
stopped paying, and removing it simplified the kernel.

Full rank fits the memory budget only without planes. Together with a least rank of 32, it also
replaced the identity basis on tile features mapped to 64 and 128 dimensions: 0.76x and 0.70x.

One shard of a merged tile bank has an estimated plane survival of 0.23, above the limit of 0.2.
Planes for it took 1.04x the time while boxes were still tested behind them, and 0.86x afterwards
(verdict mode: 0.59x). The limit is now 0.35.

## Tried and dropped

| Change | Result |
| --- | --- |
| Boxes bound the norm of all axes after the 16th, not only the residual | The same number of scans on all three |
| 2, 4 or 8 anchors for the planes | 2-7% fewer scans; 1.02x, 1.04x, 1.15x on `overlapping` (2M) |
| Twice the k-means sample and iterations | 0.95x on `overlapping`, 1.00x on tile, for up to 1.5x the build time |
| Prefetch as many stages as the previous leaves used | 1.00x |

## All changes of both entries together

Against 5e80fee, on raw samples of 2M rows (`diffuse`: 1M):

| | `clustered` | `overlapping` | `isotropic` | `diffuse` | tile |
| --- | --- | --- | --- | --- | --- |
| All distances | 0.80x | 0.78x | 0.98x | 0.85x | 0.80x |
| Verdict mode | 0.66x | 0.74x | 0.99x | 0.55x | 0.75x |

Separate runs of the table hide these gains, because the load and the seed's defects vary as much.
5e80fee gave 987x, 102x, 139x, 23x and 23x with another seed and 6 parts. Two runs of the final
kernels on the same tile parts gave 31x and 28x, with the verdict mode 5.4 and 4.7 times faster.

## Limits at that point

[search-components.md](search-components.md) and [search-scan-loop.md](search-scan-loop.md) continue
from here.

- **`overlapping` misses 200x.** A part makes 1.9M leaf scans with 5 G multiply-adds and reads 240
  MB. At the measured peaks that is 13 ms and 10-15 ms, against about 28 ms for 200x, with nothing
  left for a scan's other instructions. Profile: scans 62%, refinement 10%, leaf selection 10%,
  planes 8%, verification 5%. The planes already leave about as few leaves as the exact 16-axis
  bound. No bound prunes for the defective patches, which double a part's cost. Centering the codes
  on each group would tighten the bounds; it was not built.
- **`isotropic` misses 150x.** Nothing prunes inside a component, and scans take 83% of the time.
  Popular cells are bound by arithmetic (26 ms in all) and rare ones by memory (21-31 ms in all), so
  the two overlap little.
- **`diffuse` and tile are 6-15% short.** Scans take 70-80% of the time, at about half of the int8
  peak. Added segments have no planes, so replacing a quarter of tile's rows costs 1.4x.
- **Memory exceeds 1.3x at 128 dimensions and below.** Residual codes are padded to 128 elements, and
  IDs and norms take about 36 bytes per row.
- **Unprunable data misses 6x.** It needs all 410 G multiply-adds, and the int8 peak is 4 times the
  float32 peak. By estimate, the error of 4-bit codes passes most rows.
