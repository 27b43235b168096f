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

## All changes of both entries together

Against 0.1.0 at a1138fb, on 2M rows (unprunable: 0.5M):

| | `clustered` | `overlapping` | `isotropic` | `diffuse` | tile | tile, two shards | unprunable |
| --- | --- | --- | --- | --- | --- | --- | --- |
| All distances | 0.96x | 0.48x | 0.98x | 0.88x | 0.92x | 0.82x | 1.00x |
| Verdict mode | 1.04x | 0.51x | 1.11x | 0.82x | 0.92x | 0.88x | |

Building `overlapping` took 24 s instead of 35 s. The anchors raised two tile shards from 6 s to 9 s
in the same run, and their memory from 1.30x to 1.31x. Merging 1M vectors took 87 s instead of
112 s on `overlapping`, and 56 s instead of 52 s on `clustered` (one run each, side by side).

The load moves the speedups, since the search waits for memory and the flat scan does not. The
table in runs-scoring.md was measured while a flat scan took 7.0-7.7 s. The same banks, two small
changes earlier and with flat scans of 5.7-6.1 s, gave (raw / merged): `clustered` 1,106x / 1,264x,
`overlapping` 187x / 164x, `isotropic` 125x / 114x and tile 34x / 30x. A merged `overlapping` bank of
another seed gave 194x at c5ceeef. Fresh seeds on the final code gave 933x on raw `clustered` (5.8 ms,
while the core read 12 GB/s) and 204x on raw `overlapping` (26 ms).

## Limits

- **Merged `overlapping` misses 200x by 14%.** Deltas and removed rows add 25% to the scans, because
  a cell's few added rows have wide boxes. Profile of the raw bank: scans 34%, projections 15%,
  refinement 14%, leaf boxes 8%, slots 7%, separators 7%, verification 5%. The 40 defective patches
  cost nearly as much as the other 760: no separator prunes for them, and they refine 550,000 rows
  of three cache lines each.
- **`isotropic` misses 150x.** Scans take 85%, and nothing prunes inside a component. On a quiet core,
  a part takes 39 ms; reading its codes alone takes 19 ms and its multiplications 26 ms. With 16
  patches in every cell, the ideal mix of both, 8.2 G multiply-adds take 32 ms. Interleaving popular
  and rare cells could thus gain about 10%, and was not built.
- **Merged tile misses 30x by up to 10%.** Scans take 67%, half of it in the tests that the first
  table shows to be irreducible in floating point; anchors, seeds and refinement take 6% each. A
  plane towards the patch itself would leave 6% of the rows instead of 29%, but finding its support
  is the scan. Added segments have no planes; they held 4% of a merged bank's rows.
- **The verdict mode is 3.4 to 5.1 times faster on tile and `diffuse`, not always 5.** Its few exact
  patches are the ones that prune least. They read 277 of the 551 MB on `diffuse` and 81 of the 86 MB
  on tile, so it waits for memory: scans take 76% and 50%.
- **Unprunable data misses 6x.** It runs at 80-90% of the int8 peak, which is about 5.5 times the flat
  scan's rate. By the distribution of the partial sums, an exit after 224 axes would save 10% and
  change the stored layout. Winograd's or Strassen's sums need 7-bit codes. Neither was built.
- **AVX2 is 3 times slower on tile** (0.98x of 0.1.0). One VNNI instruction takes six there. Adding
  products in 16 bits first would make that five, by count.
- **Raw `clustered` falls up to 7% short of 1,000x when memory is contended.** Its profile is flat:
  scans 26%, seeds 15%, verification 11%, refinement 10%. Prefetching earlier gained nothing.

A brute-force check on a GPU was planned, but no GPU was available. `benchmarks/search_exactness.py`
checked the final kernels at 2M rows on the CPU.
