# One account of a node's disk

## The problem

Testers stopped a cluster for good with nothing but its own writes (L2, L3), and filled a group by moves (H5, C5).
Six writers measured the same disk, each with its own rule:

| Writer | What it checked in 0.6.0 |
| --- | --- |
| An upload | Its own bytes against the reserve; on one node, pending rows against heartbeats of up to 5 s ago |
| A merge's combination of deltas | Nothing, although it could rewrite most of the bank |
| A record's blob, an extractor, a restore, a promoted old version | Only the last reserve of 3% |
| A move | Published vectors and one bank, and no other move |
| A compaction | Other compactions, but no upload |
| Another group's cached shards | 256 MiB, and only above 256 MiB |

## The decision

`DiskAccount` is on each node, and every node of the majority that stores a client's blob asks its own. So the
majority that an acknowledgement counts is one that has room. No decision depends on a heartbeat's age.

```
space for a new blob = free
  - max(2 GiB or 8%,  256 MiB or 3% + the largest version that removals can need)
  - what arriving moves have yet to copy                      (lasting: UnavailableError, `disk_full`)
  - running writes - merges of all tails - reserved bases     (passing: OverloadedError)
```

- **A merge** counts twice its rows as bases, plus 200 bytes for each row. Twice, because a second merger or a
  cancelled round leaves its draft. The 200 bytes are counted from the formats (task outputs, assignments, slots, row
  changes). At 8 dimensions they are most of the merge. That refused imports that fit, so the part types
  [now share one spare draft](bugs/disk-account-refuses-imports.md).
- **From the write until the commit.** The poll of the tails lags, so a node counts each upload that it stores until
  the poll shows it, a later head exists, or 60 s have passed. After a restart the poll alone has them.
- **A removal's version** can replace each bank row by another vector, and rewrite all assignments (25 bytes for each
  vector of the history). For 2M x 256 rows and 58M vectors that is 3.8 GB by calculation, twice the old reserve.
  Only the group's largest counts.
- **Combining deltas** takes at most an eighth of the group's space for uploads, or 1 MiB. If not all deltas fit, the
  newest that do are combined, once there are 16.
- **A move** is measured on its source's disks, and checked on its target's, by a request. The start is conditional
  on every other start. Its size is in the catalog, so the claim survives a restart. A move that stops fitting stops
  copying and claims nothing, so that it cannot keep the group's own uploads out.
- **A failed merge** deletes its unreferenced recomputable segments, except those that another merger has stored here.
  Manifests and ledger chunks are never deleted this way, so a race costs a refetch and no data.
- **A replaced record's blob** is freed by the next version. Below the reserve for compactions, the record starts one.

## Filling a cluster

One run: three nodes with disks of 512 MiB on three cores. Six uploaders and one writer of evaluation parts filled three
part types (256 and 8 dimensions) at once, each with smaller requests after a refusal, and one node was killed at the
peak. All 514 acknowledged uploads were published, further ones were refused at 7.5 to 9% free, and all nodes listed
`disk_full`. A retraction in each part type was then applied. The third, on 8 dimensions, took 3.4% of the disk and left
3.5%, so a fourth of that size would have waited.

## Options that were dropped

| Option | Why not |
| --- | --- |
| Count the combination in admission | It refuses uploads at a bank's size of free space, for a rewrite that nobody needs |
| Never combine when space is short | Manifests are permanent, and list every delta. 4 GiB of 64 kB uploads would make 32,000 versions with manifests of up to 2 MB |
| Combine the newest deltas in every version | A replica reloads a shard whenever its deltas are no prefix of the next ones |
| Reserve for the combination by a request | A new kind of reservation is refused by nodes of 0.6.0, and costs a round trip |
| One decision for the group, from heartbeats | That was `MergeSpace`. Reports are seconds old, rounded to 3 bits, and absent for a starting node |
| Treat a node that does not answer a reservation as a refusal | One paused node would stop all compactions. Its last report decides instead |
| Delete every unreferenced blob after a failed merge | An upload between its write and its transaction is unreferenced |

`CACHE_RESERVE_BYTES` and the reserve for compactions stay. The first is the only rule on a scoring-only node, and
workers check the second without the node's account.

## What stays open

- **Another program fills the disk** (K55). I worked through a preallocated file of the claimed size, and did not
  build it. Once it is released, the blob reserve still refuses the merge, so the file would need 256 MiB more on every
  node, or a marker that waives the reserve for merges but not for repairs. And a program that still writes takes the
  released space at once. The sound way is for the merge to write into the preallocated extents, which blobs that are
  named by their digest and written by workers do not allow today.
- Each removal's version takes space too, so the guarantee is for one further version, and not for any number.
- A minority with smaller disks still repairs acknowledged blobs down to the last reserve.
- A restored orphan is checked only after its first node has written it.
