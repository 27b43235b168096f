# Scoring on a replica at the station

## Problem

Through the cluster, the network and other lines' bursts set a verdict's latency, an outage stops the
line, and each query reveals a part. Without a node, each verdict also blocked for 10 s.

## Decisions

**One interface, two calling conventions.** A node scores on its event loop, behind its fair queue. A
station's callers are threads. An asynchronous `BankScorer` for both would put each local verdict on
the client's loop, behind uploads and downloads. So the interface is generic in its result, and a local
verdict touches no event loop. The subscriber is the same class on both.

**Shared memory, not mapped files.** A mapped file is the obvious way to share a bank, but it is
verified only once: a page that is reread from a corrupt disk, or a write in place, becomes a wrong
distance, and a truncation is SIGBUS. This was reasoned, not tried. Each base is instead copied into
anonymous shared memory (a memfd; a named section on Windows), which every station verifies. It cannot
leak after a crash, unlike a file in `/dev/shm`.

Shared memory has no huge pages by default. The first version called `MADV_COLLAPSE` on Python's
mapping, and `smaps` showed that only one base in four had got them: the address must be aligned, and
`mmap.mmap` cannot choose it. It now maps into an aligned reservation. Its gain is within this
machine's noise (below).

**Hard links, not a common directory.** A common directory needs a collector across processes, and
takes the replica out of the state directory, which may be a container's only volume. With links each
station collects its own, and the registry that finds peers is only a hint.

**The floor.** The next version is stored as the floor after its blobs and name are durable, and just
before the switch, so no verdict waits for an fsync or is repeated. A sync's floor stays in the client.
An old disk cannot be told from an ordinary restart, so the head that a station reads when it opens
binds its verdicts, at the cost of a stop if the network fails before it has caught up. That head is
not stored, so a second restart serves the old version, as any start without a quorum does.

**A rebuilt cluster.** The first version let a running replica go on, as in an outage. A review found
that it then passed parts on a replaced bank for good; now a majority of foreign endpoints stops it.

**Failing at once.** A live call that is unanswered after 0.3 s starts probes. If no node answers one
in 2 s, calls fail at once until a probe succeeds. A refusal counts as an answer, so failover during a
rolling restart keeps its retries.

**Memory in a compaction.** Both versions' bases together are over 2.4 times the rows. A compaction
changes few rows, so the serving version moves onto each new base as it is loaded, with the inverse
delta, and frees the old one. With a new router the shards differ too much, so that rare case still
needs both; it was not measured. Rebuilding one base peaks at 2.5 times its rows, and glibc kept 0.35
of them afterwards, hence `malloc_trim`.

## Measurements

`python benchmarks/station_replica.py`: 1.9M to 2.05M rows, 18% of the bases as deltas at the start,
4 threads, 2 parts/s. The machine had a load of 45 to 100 on 32 cores, and other jobs ran on the
station's cores, so the tails are noisy. The station's directory was in memory, so a restart read no
cold disk. A steady run has 30 or 40 parts, so its p99 is nearly its maximum.

| | `clustered`, first version | `clustered`, with aligned pages, parallel load, rebasing, prepared caches, trimming | `overlapping`, also trimming before a rebuild |
| --- | --- | --- | --- |
| Steady p99, ms, three runs | 32, 24, 23 | 22, 23, 19 | 43, 28, 30 |
| CPU a part, ms: station / bare search | 13.4 / 11.5, 12.0 / 11.3, 13.6 / 10.3 | 13.0 / 12.6, 12.9 / 10.6, 12.3 / 11.7 | 39, 40, 37 / invalid |
| p50, p99, maximum through updates and a compaction, ms | 6, 46, 320 | 8, 25, 33 | 27, 67, 96 |
| CPU of those updates, s | 45 | 41 | 50 |
| Memory over the rows: steady, peak, afterwards | 1.34, 2.39, 1.55 | 1.33, 2.27, 1.39 | 1.34, 2.14, 1.41 |
| Restart to first verdict with the node paused, s | 10.4, 7.0, 7.7 | 6.2, 3.5, 3.8 | 9.2, 4.4, 5.4 |
| Verdicts lost in a 10-minute outage | 0 of 1,200 | not run | not run |

The changes of the second column were measured only together. The bare search took 128 to 171 ms of CPU
on `overlapping`, probably because BLAS threads of the part generator kept spinning; the benchmark now
limits them, and was not run again. Alternating part by part on a bank of 64 rows, a verdict cost 1.2 ms
more than the search, and the idle station 0.4 ms in each half second.

`overlapping` misses 30 ms during a compaction. Its search needs all four cores, of which the rebuild of
a base takes one; pausing the rebuild for live parts is the next thing to try. `isotropic`, `diffuse` and
real tiles were not run.
