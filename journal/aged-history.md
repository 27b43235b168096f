# An aged history: indexes and packs

A part type gets 210,000 contributions a year. Garbage collection, repair, screening, duplicate
checks and each station's sync passed over all of them, mostly holding the GIL, and each was a file.

`python benchmarks/aging.py DIRECTORY`, on a shared machine with four runnable threads for each core.
Where a cell has two values, the second is after a restart of the node that had restored and packed.

| | 0.3.0, new | 0.3.0, 1 year | New | 5 years |
| --- | --- | --- | --- | --- |
| Scoring p99 during versions, ms | 27 | 212 | 14.0; 15.6 | 17.1; 15.7 |
| Upload, median and maximum, s | 0.11, 0.19 | 1.6, 2.1 | 0.085, 0.18 | 0.065, 1.05 |
| The node's memory, MiB | 215-224 | 502-963 | 207-219 | 406-428; 366-382 |
| `contributions list --limit 10`, s | 0.9 | 10.4 | 1.1; 1.2 | 1.0; 1.0 |
| First backup; refill; restore, s | | | 9; 7; 12 | 90; 58; 283 |

In a busier hour, the p99 was 51 ms new and 54 ms at five years. The listing's request takes 16 ms;
the rest is the command's start. The slow upload builds the screening reference, once an hour.
Recording a station's year of retractions on three nodes took 53 s and 9 versions.

## Indexes

- Two sorted arrays of 8 bytes a row find contributions by ID and by station. The newest 4,096 rows
  are scanned, so an append sorts nothing. A dictionary would take over 100 bytes a row.
- Screening reads the newest 8,192 contributions and 4,096 single rows of the older ones, and reuses
  its reference until the rows grow by 1% or one is removed. Sampling whole old contributions would
  have weighted each by the square of its size.
- A station caches one version's listing and asks for the changes since. Merging the changes into the
  cache was rejected: they include unpublished entries, which a recovery can lose.
- What remains: the merge worker scans two columns for each version, and reloads the index when it
  changes to another part type. A duplicate check reads two columns of the station's own rows.

## Packs

- **A pack is named by its digest,** so every existing transfer, check and scrub applies to it. Only
  a listing is new. A protocol for batches of blobs would not have shortened the walk along 44,000
  manifests, which is one round trip each.
- **Nodes need not pack alike.** A copier tests five blobs of each pack, and skips it if it has most.
- **Corruption renames the pack.** That needs no disk space, and reaches the worker processes. The
  first draft reused one name for it, so a slow reader could have renamed the rewritten pack just
  before the damaged one was deleted.
- **No entry is trusted,** so the index needs no checksum, and a flipped bit costs at most one blob.
- **Only unpacked blobs are tracked,** by collection and repair alike. Their keys are 64-bit hashes
  with random multipliers: with a digest's prefix, an upload could be made to seem packed.

The first measurement at five years was 500 MiB, for 160 MiB of tables. glibc kept the freed arrays
of a few megabytes, since the node raises its mmap threshold for request buffers. Trimming after
packing saved 70 to 90 MiB. Another 40 stay until a restart; their cause was not found.
