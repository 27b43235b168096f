# Search: the threshold mode

## Problem

With `sufficient_distance`, any row nearer than the threshold T settles a patch. A normal part should
cost 3 ms of one core at 2M rows, but the cascade took up to 9 ms. Every patch still paid for its way
to a first row: 128 KB of separator normals on `overlapping`, 2,000 group boxes on `diffuse`, 1,700
to 3,000 anchors on tile, and then three leaves from memory. Nearly all were settled by that row.

## Options

Each compares the patches with a fixed set of rows that stays in the cache, verifies the nearest in
float64, and gives the remaining patches to the cascade. Two shards of 1M rows each; T is the 95th
percentile of 24 normal parts' scores. Cells are the mean ms a normal part, and the patches that
remain of 800 (tile: 784). One run each, on a loaded machine; allow 30%.

| Rows | Build, ms | `clustered` | `overlapping` | `isotropic` | `diffuse` | tile, 0.67M | tile, 2M |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None | | 2.8 | 8.1 | 4.7 | 8.9 | 5.7 | 11.1 |
| 256 random | 2 | 3.2, 530 | 3.5, 215 | 0.9, 57 | 2.5, 43 | 1.8, 60 | 3.9, 92 |
| 256 k-means medoids | 100-230 | 2.8, 426 | 3.1, 139 | 0.9, 23 | 3.7, 33 | 1.7, 44 | 3.5, 58 |
| 512 medoids | 300-630 | 2.3, 301 | 1.7, 86 | 1.3, 16 | 3.0, 24 | 1.6, 35 | 3.8, 41 |
| **256, then 2,048 random** | 9-15 | 3.9, 214 | 1.8, 53 | 1.5, 12 | 3.5, 18 | 1.5, 21 | 3.6, 31 |
| 256, 1,024, then 8,192 random | 40-80 | 6.3, 58 | 1.9, 14 | 1.8, 6 | 3.0, 10 | 1.6, 8 | 3.5, 12 |
| 256, then 2,048 medoids | 500-1,100 | 3.2, 95 | 1.3, 33 | 0.8, 8 | 2.7, 16 | 1.4, 15 | 3.8, 24 |

Medoids settle more patches, but the first part of each version would wait for k-means, or the stored
format would have to hold them. Two random samples cost that part about 10 ms, and need no kernel of
their own. A bank with more than 256 home cells skips them. Wrong guess: that any bank with home cells
should; `isotropic` has 64, and gains 2.5 times.

## Limits

Halving the remaining patches no longer helps on `diffuse` and tile. The last few have only a handful
of rows within T, or none, so they scan 19 to 27 MB of codes, with no other patch to share the reads.

A mistake: patches that a sample settled did not count towards the 16 a cell after which home cells are
measured, so `clustered` stayed on the samples for 90 parts, at 1.3 times the cost.

## Result

Fresh seeds (the tile bank of 2M rows is the one above), alternating three times on a loaded machine.
CPU ms a normal part, median / mean:

| | `clustered` | `overlapping` | `isotropic` | `diffuse` | tile, 0.67M | tile, 2M |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 2.0 / 2.0 | 4.5 / 4.8 | 3.8 / 3.8 | 7.0 / 7.4 | 5.6 / 6.2 | 11.1 / 11.4 |
| After | 2.1 / 2.1 | 2.8 / 3.0 | 1.2 / 1.3 | 1.9 / 2.2 | 2.1 / 2.7 | 4.7 / 5.7 |
| After, beside two index builds | 2.4 / 2.4 | 3.4 / 3.8 | 1.8 / 2.2 | 2.4 / 3.2 | 2.0 / 2.7 | |

Tile at 2M rows misses the target: 2.8 to 4.7 ms in the median over four runs.
