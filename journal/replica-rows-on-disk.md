# Codes in memory, rows on disk

**Problem.** A replica held whole bases and rebuilt them at each compaction. At 2M rows a station peaked
at 2.7 to 3.2 B (B is the size of the float32 rows), got stuck at a new router with the documented 3 B,
and used a version with a compaction after 41 to 91 s. Memory made the fleet provision 112 cores.

## Where the rows are

| Option | Outcome |
| --- | --- |
| New blobs for codes and for rows, with row digests in the manifest | Not built. It needs a gate, a migration, a second collector, and two layouts on every node during an upgrade. |
| Map the segments | Not built. A page that is read again is unchecked, and a truncation is SIGBUS. |
| The segments are the row files | Chosen. One pass verifies a segment against its digest, keeps the other arrays, and computes a 64-bit checksum of each row. |

So no layout changed, and the manifest's digests authenticate every row, also after skipped versions or
a repair. The codes of a new base are its byte ranges outside the rows, which nodes of 0.3.0 already
serve. Assembling that base from local rows is the collection: it leaves the removed rows behind, and
puts the rest in the order of the index. It costs a write of 1.25 B for each compaction, and the row
table costs 24 bytes a row. A damaged row costs a download of its whole file; fetching a range was not built.

No file stays open between reads. Held descriptors would be about 2,000 on a node, and would keep
Windows from replacing a corrupt file. A file is deleted only when no index that names it is left.

## Reads

One kernel takes the cached rows with `RWF_NOWAIT`, queues the others, and then waits for them. It runs on
another thread, because even a read with that flag can block in the file system, and only a caller that
is not in the call can give up. Median ms a part on `clustered`, warm cache, 4 threads, two runs:

| Rows for each thread, at least | On a reader thread | On the searching thread |
| --- | --- | --- |
| 128: 11 reads a part | 23.6, 24.1 | 17.9, 22.8 |
| 4,096: 5 reads a part | 18.4, 20.4 | 14.2, 17.7 (one thread) |

The reads themselves take 3 to 4 ms, and NumPy calls under the GIL most of the rest. The threshold is
now 1,024. The handover's 3 to 5 ms are the price of surviving a hung disk. One kernel for lookup, read
and checksum is the next thing to try.

Loading rows in the order of their IDs took 5.3 s a shard, and in the base's own order 2.5 s.

## Versions before their bases

A station searches all shards together, so it may partition the rows as it likes. It turns a version's
`row_changes` into deltas of its own on its old bases, checks the result against `rows_digest`, and takes
the new rows from verified deltas. Those deltas are ordinary blobs, so a restart and a crash need no second
mechanism. Nodes keep the cluster's layouts: callers address their shards, and drafts are staged anyway.

With 2 shards, a resident new base beside the old ones would peak near 2 B. New bases therefore answer from
their codes, and get their rows after the old ones are freed. That window is the cost: see the p99 below.

**Each compaction's codes are downloaded.** Staying on the old bases until 100% of the rows have changed
would cut a station without a plant's node from 2.3 or 3.2 times the changes to 1.5 (all calculated), never
to 1.3. It would leave 50% dead rows in memory, and a station that was off for a night would wait for
whole bases. A plant's node still rebuilds bases, so the link is unchanged where there is one.

**Shared memory** is gone. Stations with rows on disk share them through the page cache of their hard links.

## Wrong guesses

- I expected every added row to be in a delta. A readmitted row can be only in the new base; it is now
  read from the station's older files.
- A change of residency first held the lock of updates, and a version waited 28 s on a busy machine. The
  rows are now read beside updates, and the result is extended to the newest version.
- Placement first tried rising overcommits for each replica. Nodes that started one by one then moved 3 of
  24 replicas twice. One overcommit for the whole pool has the old fixed point, and while a node is down,
  loaded replicas stay where they are.
- The campaign's full disk struck between the write of the served version and that of the floor, after
  which a restart had no usable version. 0.3.0 has the same window. The version is now staged in a second
  file, and renamed after the floor is stored.
- `SCHED_IDLE` was not tried: a thread cannot return from it without a privilege, and it holds locks that
  versions wait for. Loaders instead pause between blocks while a part is searched, for at most 50 ms.

## Measurements

`python benchmarks/station_replica.py --niceness -20`, with `--memory-limit-bytes` for rows on disk: 1.92M
to 2.03M rows, 2 parts/s on 4 cores of a virtual AMD EPYC with a load of 110 to 170 on 32 cores. A steady run
has 20 or 30 parts, so its p99 is nearly its maximum. Memory is the whole process's, without mapped files.
The column of 0.3.0 is one earlier run at a load of 25 to 40, and includes up to 0.09 B of mapped files.

| | 0.3.0 | Now | Target |
| --- | --- | --- | --- |
| Memory with resident rows: steady, peak | 1.38, 2.70 B | 1.34 to 1.40, 1.61 to 1.63 B | 1.45, 1.7 |
| The same under a limit of 1 B | | 0.59 to 0.62, 0.70 B | 0.6, 0.8 |
| p99 resident, `clustered`; the bare search | 43, 18, 28; 22, 23, 20 ms | 17, 23, 25; 14, 14, 16 ms | 15 |
| The same, `overlapping` | | 40, 45, 27; 38, 33, 29 ms | 30 |
| p99 over the bare search's, 480,000 rows: `isotropic`; `diffuse` | | 0.94, 1.06, 1.13; 1.04, 1.24, 1.00 | 1.2 |
| The same, 576,000 rows of tiles | | 1.31, 0.87, 0.62 | 1.2 |
| p99 under a limit of 1 B: `clustered`; `overlapping` | | 48, 45, 48; 71, 78, 71 ms | 100 |
| p99 through updates, a compaction and a router: resident; under 1 B | 36 ms | 32; 96 ms | 1.2x quiet |
| Publication to use: delta, compaction, new router | 2, 43, 41 s | at most 2.4, 2.2, 1.9 s | 10 |
| Constructor to the first verdict after a kill, without imports | 3.0, 5.7, 3.5 s | 1.1 to 1.8 s | 3 |
| 480,000 x 1,536 under a limit of 3.5 GB | | 0.53 B; p99 107, 114, 114 ms; restart 1.6 to 2.2 s | works |
| Bytes over the changes, with two compactions within 6% of growth: without a plant's node | 1.34 | 7.9 to 8.1 | 1.3 |
| The same over the link of a plant's node, at 250,000 rows | | 1.5 | 1.3 |

- The process takes about 0.14 B besides the index, which puts the int8 copy just above 0.6 B.
- A verdict costs 3 to 4 ms more than the bare search on `clustered`, which itself is at the target here.
  A profile shows the whole-part check, validation and a timer thread for each part; the last is gone.
- Nearly all slow parts of the updates fall into the 4 to 5 s after each swap of bases, in which rows come
  from disk. That p99 was 51 ms before the loaders' pauses and the larger reads, which were measured together.
  The 96 ms under the limit precede the larger reads.
- The run packs two compactions into 6% of growth, so it overstates the bytes of a whole cycle. With a
  plant's node, tests/distribution/test_plants.py holds 1.3 over one.
- My first runs under a limit read nothing from the disk: the bare search had cached the station's files
  outside its control group. It now reads the node's copies, and a part reads 2.1 to 2.6 MB. The virtual
  disk's host may cache those reads.
- The portable reads of Windows are tested on Linux only, and were not timed.
