# The station's durable state, and a summary of 5.76M patches in bounded memory

**Problem.** A station must survive a crash at any step, stay within a disk budget, and take a
whole station-hour (5.76M patches, 5.9 GB) within 2 GB of memory, while the line keeps inspecting.

## One SQLite file, vectors included

Marking patches as sent, charging the upload budget, allocating a sequence and writing the outbox
entry must happen together. With the vectors in separate files, each of these steps needs an order
and an orphan sweep. With the vectors as 4 MiB blobs in SQLite, they are one transaction. Only the
SQLite form was built: it stores 5.76M patches in 21-27 s, 130 times faster than a camera makes
them, at 6.0 GB on disk. The cost is that a recheck of one patch reads its whole blob; checking the
blob's checksum needs that anyway. The checksum matters more than usual here, because a flipped
exponent bit makes an outlier, and farthest-first selects outliers first.

The version floor and the calibration are small files outside the database, so that an inspection
never waits for its lock. Inspections at 2 a second, p50 / p99 / maximum: 9 / 18 / 18 ms idle, and
11 / 38 / 267 ms during the 5.76M sync. Station, three nodes and a second benchmark shared 2 cores,
so the tail is an upper bound on the interference. None was refused.

## Selection in passes

Up to 128 MiB of uncovered patches, the selection is exact farthest-first; wide rows now get a
[larger pool](station-first-sync.md). For more:

- *Exact lazy greedy* (not built) loads the farthest candidates and selects while they outrank all
  others. With an empty bank every distance is infinite, so a pass over 5.9 GB yields one point.
- *A pool of only the farthest* (not built) can consist of one new mode and spend the budget there.
- *Chosen:* each pass selects 4,096 points from a pool that is half the farthest and half an even
  sample, then lowers every candidate's distance by one search. The default budget takes four
  passes, and the last one gives the residual radius. In a test with a pool of 16% of the input,
  that radius stays within 1.3 times the exact greedy one; it was not compared at full size.

| 5.76M clustered patches, 2 shared cores | Sync | Peak memory | Still waiting |
| --- | --- | --- | --- |
| Full bank of 20,000 rows | 83 s | 0.78 GB | 775,955 |
| Empty bank | 69 s | 0.69 GB | 5,743,616 |
| Full bank, with second nearest rows, beside another benchmark | 208 s | 0.78 GB | 775,955 |

Known cost: no cover by an own point is stored, so a sync on a new version rescores every waiting
patch. That keeps the state to two row IDs and distances a patch. A backlog of one station-hour
then costs the cluster as much as that hour's live scoring; a sync with under 1/16 of its upload
budget left skips the work.

## Quarantine

Quarantining the batches that supplied rows is not enough. A second image of the same defect, in a
batch of its own, is withheld because the first covers it; after the retraction the recheck finds it
uncovered and sends it. So the station also quarantines every patch within the filter threshold of
the retracted rows. Two more ways back are closed and tested: a backlog sent while the retraction is
recorded but unpublished (related contributions are read from a quorum before each send), and an old
disk that has the batch but not the outbox entry (all batches that the disk held are
quarantined). Another station's copy of the defect cannot be told from a normal patch, and is sent.

An independent check found two more. The old-disk rule compared the station's clock with the
receipt's, so a fast clock quarantined nothing; it now uses batch IDs. And once a summary had expired,
its second images were not found; the station now falls back on the batches' sent patches and on the
stored covering rows.

The first cluster run found one bug: a retraction can empty the bank, and the recheck then raised
`NotFoundError` instead of sending the patches.
