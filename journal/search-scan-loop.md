# Search: the scan loop, and the limits that remain

The method is that of [search-components.md](search-components.md); dense scans repeat within about
4%. `diffuse` and `isotropic` have 1M rows unless noted.

## Problem

Scans took 82% of the time on tile and 89% on `diffuse`. The test after each 32 axes took as long as
their multiplications.

## What a scan of 64 rows and 32 axes can cost

In isolation, in ns per patch, with 3 or 4 patches in a tile:

| | 3 | 4 |
| --- | --- | --- |
| Multiplications, one minimum and one comparison | 5.3 | 5.9 |
| The whole test, unrolled | 7.7 | 8.8 |
| Its thresholds as vectors, its headers in registers, masks stored | 7.2 | 8.9 |
| The same as a loop over 16 axes | 7.2 | 7.6 |
| Unrolled, and also without the conversion and the stored sums | 7.0 | 7.4 |

A test in integers would approach the first line, but it needs one scale for all patches, and the
passing leaves would start again from axis 0. Its estimated gain was 8-15%; it was not built.

## Versions, against 0.1.0

| Version | tile | `diffuse` |
| --- | --- | --- |
| One cache line per slot and stage, steps of 16 axes, tiles of 1 to 4 patches | 0.97x | 0.98x |
| The same with tiles of 3 | 1.02x | 1.08x |
| The same as the first, storing sums only if a patch of the tile passes | 0.92x | 1.07x |
| The same as the first, with 32 visitors at a time instead of 64 | 1.04x | 1.06x |
| Survivor lists instead of bit masks, 96 visitors at a time | 0.92x | 0.90x |
| The same with all visitors at once, tiles of 3 | 0.93x | 0.87x |
| **The same with tiles of 4 (c5ceeef)** | 0.90x | 0.83x |

Wrong guess: that the instructions of each tile were the cost. Removing them gained 3%. That halving
the batch lost 8% pointed to the real cost: the ends of the short loops of the later stages.
`clustered`, `overlapping` and `isotropic` wait for memory, and none of these versions moved them.

## Other changes

| Change | Result |
| --- | --- |
| A shard's planes get anchors in the other shards' regions (4116bb5) | Two tile shards: 2.32M scans instead of 2.91M, 0.92x; verdict mode 1.07x; 0.004x more memory |
| Four times as many such anchors | 2.29M scans, 0.96x: dropped |
| Stages are prefetched from 3, 8 and 32 visitors on (274d0c1) | Verdict mode on `diffuse` 0.87x |
| The verdict mode seeds a patch in one cell, and starts with 15 patches | Two tile shards: 0.93x for the first, 0.85x for both |
| Quantization inlined; refinement prefetches 24 rows ahead | `clustered` 0.98x |
| Twice the k-means clusters on tile | 12% fewer scans, but four times the table: dropped |
| Each cluster split into core and shell, at an equal table | 4% more scans: dropped |
| Uniform or sharper k-means seeding | The same scans: dropped |
| 6 seed leaves; seeds from three stages only | 0.98-1.04x, verdict mode up to 1.36x: dropped |
| The verdict mode starts with 6 or 20 patches instead of 10 | 1.1-1.3x; 0.96-1.11x: dropped |
| Prefetching a small cell's leaf records and all of its boxes | `clustered` 1.00x: dropped |

The anchors' arrays have a new name. Release 0.1.0 would take an anchor for a group, so it must see
no planes at all; it then searches by boxes, exactly.
