# The coverage state on disk

## Problem

The merge kept a status, a covering row and a distance for every vector ever acknowledged, in flat
arrays, and scanned them in each round. At 30 million vectors that took 1.9 GiB, about 60 bytes a
vector. A year is 0.3 to 1.2 billion vectors for each part type. A retraction was worse: it left a
free row, so the threshold fell to 0 and the whole history was rescored.

The repair asks only three things of the history: which vectors did this evicted row cover, how
many does a row cover, and which has the largest distance.

## Options

| Option | Outcome |
| --- | --- |
| Map the flat arrays from disk | Not built. It bounds memory, but each round still scans everything, and no checksum covers a mapped page. |
| SQLite, indexed by covering row | Not built. It is mutable, so drafts, takeover by another node and replication would all need a second mechanism. |
| A full LSM tree | Not built. Its largest compaction rewrites and ships the history, 29 GB after a year. |
| Runs sorted by covering row, capped at 8M entries | Chosen. |

With a cap, the number of runs grows: 150 to 300 at 1.2 billion vectors. That is acceptable because
a run is larger than the bank, so an average cell has entries in every run, and each of them needs
a vector read and a search anyway. Each bank row keeps its cell's size and largest distance in
memory, which answers the other two questions without I/O.

A cell is always taken whole, and the row then records the first run that is valid for it. That
replaces tombstones. Entries keep their distance, 24 bytes instead of 16, so that tightening the
radius rescores a cell's few farthest vectors and not all of them. After a retraction, the refill
loads the widest cells until a loaded vector is farther than every other cell's radius.

## Results

Single runs on 8 cores that other benchmarks shared. runs-merging.md has the runs at 256 dimensions.
With 4 dimensions and a capacity of 50,000 (`benchmarks/storage.py growth --profile gaussian`), the
median of three versions of 96,000 vectors:

| History | CPU s | Peak GiB | Checkpoint MB | Manifest kB |
| --- | --- | --- | --- | --- |
| 0.8M | 1.1 | 0.24 | 4.1 | 2.0 |
| 7.3M | 1.4 | 0.30 | 4.7 | 2.2 |
| 72M | 1.5 | 0.34 | 4.4 | 5.9 |

A version that combined runs peaked at 0.89 GiB and wrote 202 MB. I stopped that run before 300M,
because it merged only 50,000 vectors a second, and built a year's history from repeated
contributions instead (`experiments/merge_year_of_history.py`, capacity 2M, three versions each):

| History | CPU s | Peak GiB | Checkpoint MB | Manifest kB |
| --- | --- | --- | --- | --- |
| 3M | 1.3 to 1.6 | 0.79 | 3.5 | 1.9 |
| 303M | 2.6 to 3.0 | 0.92 | 5.1 | 6.5 |

All reads in both came from the page cache. A real year's vectors would not fit there, and each
rescored vector would cost one random read from disk. That is unmeasured.

## Costs

- A new vector writes 45 to 95 checkpoint bytes, since its cell's size changes too; the flat state
  needed 17. An hourly version of a 2M-row bank went from 0.56 to 0.61 times its changed rows.
- Replacing a share of the bank still rescores up to that share of the history. No exact certificate
  avoids this: an orphan's distance through its evicted row exceeds `(1 + epsilon) s`. On stationary
  data the replaced share falls as the history grows, so the product stays level. Input that
  replaces most of an old bank at once takes time in proportion to the history, in bounded memory.
