# Search: codes in memory, rows in a source

## Problem

A search scans codes of 0.2 to 0.3 B, where B is the size of the float32 rows, and needs only a few
thousand of those rows. Yet an index held all of them, and an update could copy all of them again.

## Design

The kernel cannot wait for a disk, so it estimates distances from the codes, and lists candidates
with rigorous lower bounds (`query/deferral.py`). Two rounds of reads then verify them.

| Question | Options | Choice |
| --- | --- | --- |
| Shards in different residencies | One scope for each; a flag for each segment in the kernel; defer all | Defer all. Separate scopes would search the first shard without the second's bounds. Candidates are positions through all segments, so the kernel knows nothing of sources |
| A full candidate list | Double it and search again, as the prototype did; halve the queries; mark rows | Mark one byte for each row and query, then read each marked row once into a temporary index. 20 patches against 5,000 equal rows and a list of 1,000 read under 6,500 rows |
| An update's memory | Stream the encoder; bound the batch | Batches of 1/16 of the rows, which also bound merges and retraining. It needs no second encoder. Doubling a bank leaves 8 segments until its next base |
| Fewer reads on tiles | A basis of full rank, which changes the stored bases; an int8 copy | The copy, relative to the cell's center, and only for cells with 4-bit residual codes |
| The bounding box of tied rows | From the norms, without a read; streamed | Streamed. A box from the norms is too wide to settle patches near the limit, which would then read all rows each time |

## Results

`benchmarks/search_residency.py --seed 5`, 2M rows (tiles: 0.66M). Memory in B, and the mean number
of rows read for a part. Every result had the bits of the resident search.

| | `clustered` | `overlapping` | `isotropic` | `diffuse` | Tiles |
| --- | --- | --- | --- | --- | --- |
| `rows` | 1.19 | 1.21 | 1.27 | 1.28 | 1.30 |
| `quantized` | 0.44; 948 | 0.46; 1,011 | as `codes` | as `codes` | 0.56; 1,073 |
| `codes` | 0.19; 1,525 | 0.21; 3,719 | 0.27; 2,974 | 0.28; 2,036 | 0.30; 7,297 |

With a tenth of the rows replaced, resident rows took 1.31, 1.33 and, for tiles, 1.43 B. The resident
search took 0.99, 0.99 and 0.97 times the CPU of 0f6ea23 on those three, alternating in one process.

Replacing a fifth of a 1M-row shard took 1.9 s, and at its peak 0.19 B more than it kept (0.07 B with
resident rows). On 117,600 rows of 1,536 dimensions, made of six shifted copies of tile features, one
part read 6,607 rows at 0.18 B, and 1,386 at 0.43 B.

With deferral forced on, in both residencies, the existing exactness tests passed. Four that count
work did not: far patches need 1.7 times the refinements, and reads come in up to one more slice.
