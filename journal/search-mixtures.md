# Search: added rows, and mixtures unlike the profiles

Ratios are CPU times of two versions in one process, alternating on the same parts with equal answers
asserted; they repeat within about 3%. The machine was heavily loaded, so times from separate runs
vary by up to 1.7x. Banks have 2M rows in two shards.

## Problem

The profiles of the four standard banks were flat, and earlier entries had tried most of what they
suggest. So the search ran on banks as they are in service, with added rows, and on 16 other mixtures.
A mixture is (components, local rank, mean norm, noise, spectrum decay, Zipf exponent).

## Added rows cost `clustered` 1.5x

With a tenth of the rows in four added segments, the scans rose by 22% but the time by 50%. Each
(cell, segment) read 4.3 KB of boxes to decide about one leaf of 1.5 KB, which spans the whole cell.

| Change | `clustered`, added rows | `overlapping`, added rows | Without added rows |
| --- | --- | --- | --- |
| No box for an only group, for a chunk of up to 4.6 KB, or at a patch's home; live masks and the next patches are prefetched | 0.87x | 0.94x | 1.00x; 0.96x |

An index with a row source now also merges segments below 1/64 of its rows with each update. That
saves up to two segments. The same rows cost `clustered` 1.21 to 1.26x its base's time in two added
segments, which matches their 1.24x scans, and about 1.4x in four.

All changes together, against 0f6ea23: `clustered` 1.00x and `overlapping` 0.95x; with four added
segments, 0.89x and 0.94x.

## The router cut banks of over 360 components

It trains on 524,288 rows, and applied the separators' memory limit to that sample. It then ignored
the components, each shard got a piece of every one, and the shards' tables exceeded the limit too.
The limit now counts the whole bank, and rose from 0.25 to 0.3 separators a row.

| Mixture; ms for a normal / a defective part, in separate runs | Before | After |
| --- | --- | --- |
| (700, 24, 1.5, 0.2, 0.5, 0.7) | 122 / 171, balls: 378,000 projections, 2.0M scans | 26 / 31: 2,000 and 71,000 |
| (512, 32, 1.0, 0.25, 0.6, 0.8) | 77 / 113, planes: 2.4M scans | 48 / 95: 0.8M |
| (450, 16, 1.3, 0.2, 0.6, 0.9), with the limits lifted by hand | 24 / 37, 757 cells | 21 / 36, 444 cells |

Forcing components does not pay where separators leave over 30% of the cells: (600, 20, 0.7, 0.15,
0.4, 1.1) took 115 / 141 against 84 / 165 with planes, and (128, 24, 0.7, 0.3, 0.7, 0.7) was level.
Those, and (1500, 16, 1.2, 0.2, 0.6, 0.6), stay at 70 to 140 ms.

## Coarse bases, where balls overlap

An int8 copy of each basis bounds a patch's distance to the cell's subspace with codes that serve all
cells (`format/coarse_bases.py`).

| Mixture | Projections | Time |
| --- | --- | --- |
| (1024, 12, 2.0, 0.1, 0.5, 0.8) | 47,000 to 3,000 | 0.84x |
| (2048, 16, 2.5, 0.15, 0.5, 0.7) | 65,000 to 5,000 | 0.81x |
| `clustered` | | 1.00 to 1.02x |
| `overlapping`; (900, 20, 1.7, 0.2, 0.55, 0.9) | 32,000 to 29,000; 25,000 to 11,000 | 1.04x; 1.01x, so partitions with separators have none |

Wrong guess: that it would halve the time. The cost of a cell is mostly its first read from memory,
which two surviving patches still pay. Ending a cell's test early if it removed few patches made the
work depend on the thread count, and was removed after these runs.

## No gain: 16-bit sums on AVX2

Four `vpmaddubsw` results can be added before they are widened, if a patch's codes of one sign sum
to at most 128 in each lane. That takes 40 multiplications instead of 64. On Zen 5 with Zen 3's code,
`isotropic` took 0.90x, but tiles 1.02x, `overlapping` 1.01x and a steep spectrum 1.09x: the second
set of sums spills (135 instructions for each step instead of 124), and the coarser codes raised the
verifications by 1.4 to 2.2 times. It was not measured on a real AVX2 processor.

## Limits

- **Tiles are no faster.** Scans take 67%; search-tiles.md has the reasons.
- **Defective patches set the p99.** On `overlapping` they refine 550,000 rows of three cache lines
  each, at 18 ns, which is the loaded core's 10 GB/s.
- **Separators of 700 components read about 70 MB a part,** by count, more than the codes.
- **Four threads took 1.34 to 1.64x the CPU of one on `clustered`, 1.16 to 1.18x on `overlapping` and
  1.10x on tiles.** Nothing was changed there. The excess on `clustered` is about 3 ms, in wake-ups,
  polling and Python. A search's own Python takes 54 µs, 1% of that bank's time.
