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
their codes, and get their rows after the old ones are freed. That window is the cost. With 1M rows on
Zen 5, one run each, at 20 and 5 parts/s:

| | p99 during updates; quiet | Peak, with 0.25 B for the process |
| --- | --- | --- |
| Swap, then load the rows (chosen) | 17.7; 7.8 ms | 1.90 B |
| Load the rows, then swap (`_MAX_DUPLICATED_BYTES` unlimited) | 7.5; 6.5 ms | 2.21 B |

So either the 1.2 times or the peak can be met. The window lasts 3 s at 2M rows, once in several hours, and
stays far below 100 ms, whereas the peak decides which PC to buy. On real features it reaches 116 ms, so a station with
much free memory [now loads the rows first](time-in-a-station.md#changes).

A station takes a compaction's codes from its plant's node, or
[computes them](distribution-compaction.md#computing-the-codes-without-the-training).

**Shared memory** is gone. Stations with rows on disk share them through the page cache of their hard links.

## When a station takes the int8 copy

At first, whenever it fitted. Median ms a part under a memory limit of about 1 B, three runs each:

| | Only codes | With the copy | Memory |
| --- | --- | --- | --- |
| `clustered`, 1.92M rows | 14.5, 13.3, 12.8 | 14.9, 15.0, 14.1 | 0.31 and 0.62 B |
| `overlapping`, 1M rows | 25.6, 22.1, 21.5 | 18.2, 16.3, 17.7 | 0.42 and 0.68 B |
| Tiles, 576,000 rows | 43, 49, 44 | 32, 36, 35 | 0.62 and 0.84 B |

On a fast SSD the same memory serves nearly as well as page cache. A slow disk, or the serial reads of Windows,
should gain far more, so the copy is now loaded once 11 of the last 20 live searches took over 50 ms.

## Wrong guesses

- I took the first p99 figures, 17 to 25 ms on `clustered`, and restarts of 5 to 8 s for the station's. They
  were those of a machine with a load of 110 to 170.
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
  versions wait for. Loaders instead pause between blocks while a part is searched, for at most 20 ms.

## Measurements

`benchmarks/station_replica.py`, 2 parts/s on 4 otherwise idle cores, 1.92M to 2M rows. The station and the bare
search take turns at each part. Memory is the whole process's, without mapped files.

**Zen 3, a machine of its own,** with the three banks at once on separate cores (seeds 11 to 13). 0f6ea23 and
7d4f16c ran in turn, three times; a steady cell has three runs of 200 parts for each.

| | 0.3.0 | 7d4f16c |
| --- | --- | --- |
| p99, `clustered` | 8.6, 9.0, 9.0; 7.9, 7.9, 9.0; 7.8, 9.1, 8.1 | 12.2, 11.4, 11.3; 11.6, 11.8, 11.6; 15.5, 11.9, 11.0 |
| p99, `overlapping` | 64, 54, 55; 58, 55, 73; 51, 47, 57 | 70, 68, 75; 69, 64, 67; 70, 57, 62 |
| Median, `clustered`: station; bare | 5.6 to 6.2; 6.2 to 7.1 | 6.6 to 8.4; 6.4 to 7.2 |
| The same, `overlapping` | 27 to 29; 30 to 34 | 35 to 37; 31 to 36 |
| CPU ms a part, `overlapping`: station; bare | 70 to 77; 67 to 74 | 75 to 81; 68 to 75 |
| p99 during updates; quiet | 13.4, 13.4, 12.2; 9.5, 10.7, 11.4 | 24.4, 22.1, 26.6; 11.9, 13.1, 13.3 |
| Peak memory | 2.67, 2.69, 2.68 B | 1.717, 1.695, 1.700 B |
| Seconds to use: delta; compaction | 8.0, 1.6, 1.8; 43, 34, 34 | 1.7, 1.7, 1.7; 3.2, 2.7, 2.9 |
| MB sent for 478 MB of changes | 516 | 538 |
| First download and load | 5.7 to 7.6 s | 9.6 to 12.6 s |

- `overlapping` misses 30 ms in the search itself: 70 ms of CPU, which four threads turn into only 33.
- **Unexplained:** on this machine the station of 0.3.0 is faster than its own bare search at equal CPU time, and
  so a quarter faster than today's. I suspect the placement of woken threads, since 0.3.0 started a timer thread
  before each search. On Zen 5 such a thread gained nothing in 7 pairs of runs, and the releases are equal.
- The peak is a bank with 12% of removed rows, beside the codes of both new bases. A growing bank peaked at 1.65 B.

**Zen 5, beside other jobs on other cores,** which share the disk (seeds 21 and 31, 150 parts a run).

| p99, ms | Station | Bare search | Memory |
| --- | --- | --- | --- |
| `clustered`, seed 0, 100 parts at 10 a second | 5.9, 5.6, 6.7 | 4.0, 3.8, 4.2 | 1.33 B |
| `overlapping`; a station of 0.3.0 on the same parts | 20.4, 18.1, 17.6; 21.6, 17.9, 17.6 | 17.6, 15.2, 14.3 | 1.34 B |
| `isotropic` | 24.7, 24.3, 22.3 | 23.3, 23.8, 22.4 | 1.39 B |
| `diffuse` | 64.5, 71.8, 69.4 | 62.5, 67.1, 66.8 | 1.41 B |
| Tiles, 576,000 rows | 30.7, 31.4, 32.3 | 28.7, 28.9, 30.0 | 1.60 B |
| `clustered` under 1 B | 38, 53, 95 | | 0.33 B |
| `overlapping` under 1 B, twice | 149, 39, 68; 68, 61, 52 | | 0.35 to 0.36 B |
| 250,000 x 1,536 under 1.75 GB, 60 parts | 42, 30, 36 | | 0.38 B |
| `clustered`, 1M rows under 1 B: during updates; quiet | 43; 30 | | peak 0.68 B |

- Another process read one block from the disk every 10 ms during the second `overlapping` series. Each of the four
  parts over 65 ms coincided with a read of its own that took 47 to 139 ms.
- Restarts took 1.6 to 2.8 s with the imports, and 0.7 to 1.6 s from the constructor.
- 480,000 x 1,536 ran only on the overloaded machine, with the int8 copy: 0.53 B under 3.5 GB, and a p99 of 107 to 114 ms.
- My first runs under a limit read nothing from the disk: the bare search had cached the station's files
  outside its control group. It now reads the node's copies, and a part reads 1.3 to 3.4 MB. The virtual
  disk's host may cache those reads.
- The portable reads of Windows are tested on Linux only, and were not timed.
