# Where the time goes from an upload to a version

**The job.** 2,400 stations each upload 4,000 real rows to one part type, whose empty bank has a capacity of
2M. It runs on five nodes of 4 cores with etcd and TLS, on one machine of 32 virtual EPYC cores
(`python -m benchmarks.merging.burst --features bank.npy`, with 9.62M rows from `benchmarks.real_bank`). The
nodes' files are in memory, since the machine's one disk has no room for five copies. The target is 300 s.

## The limit

| Work | Amount | At | Core-s |
| --- | --- | --- | --- |
| Five transfers through TLS, and five hashed copies | 49 GB | About 0.5 GB/s a core, for both ends and the file | 100 |
| A covering row for each vector, and a neighbor for each row | 9.6M searches in 2M rows | 58 microseconds, measured | 560 |
| The shards' bases | 2M rows | 16 microseconds, measured | 32 |
| Their copies and loads | 16 GB | 0.5 GB/s | 32 |

That is 724 core-seconds, or **36 s** on 20 cores. One disk of 406 MB/s for all five nodes would add a floor of 150 s.

## Before: commit dd3b8d33

One run, stopped after 660 s. Six versions had published 4.5M of the 9.6M rows, so the whole would have taken
about 1,800 s, or 50 times the limit. The machine computed for 5,881 core-seconds: 8.7 cores, uploaders included.

| Seconds | Version 1 | 2 | 3 | 4 | 5 | 6 | Share |
| --- | --- | --- | --- | --- | --- | --- | --- |
| New rows, in thousands | 1,996 | 708 | 492 | 444 | 384 | 472 | |
| Uploads, until admission refuses them | 27 | 15 | 16 | 16 | 12 | 12 | 15% |
| Each helper loads the bank; the new rows are scored | 2 | 16 | 12 | 12 | 11 | 18 | 11% |
| Repair, and new bases except in 5 and 6 | 74 | 64 | 68 | 71 | 30 | 47 | 56% |
| Replication of the draft | 13 | 15 | 15 | 14 | 2 | 2 | 10% |
| Its load on the replicas | 9 | 13 | 11 | 11 | 3 | 3 | 8% |

The stations were refused for 85% of the time, so the last ones were last because they waited for the others.
Admission took a version of 450,000 rows for 420 s of work. It took 110 s, most of which does not depend on the
new rows: every such version writes, sends and loads the whole bank.

The same phases apart, on four shared Zen 5 cores:

| | Measured | Of which |
| --- | --- | --- |
| One upload to three nodes | 240 ms of CPU time | Event loops 85, other threads 77, admission's samples 57, etcd 20 |
| The event loops' part | | TLS records 21%, TLS handshakes between nodes 13%, the loop's own code 22% |
| The threads' part | | File writes 20%, reading files back 15%, screening 14%, handshakes 11% |
| A first repair at a fifth of the size | 62 s | 6.0M searches 40 s; temporary indexes of 1.6M rows 19 s, on 1.5 cores; the rest 3 s |
| 1M more rows after 1M, at that capacity | 40 s | 4.3M searches 29 s; temporary indexes 7 s; the rest 5 s |

## After: commit a23e94c8

One run on Zen 3 cores with AVX2, whose searches are two to three times as slow as those that the limit counts. The
first run's processor was not recorded. **The target is missed:** three versions published 6.4M rows in 503 s, so the
whole would take about 900 s. A run on Zen 5 is still due.

| Seconds | Version 1 | 2 | 3 | Share | Cores in use, of 20 |
| --- | --- | --- | --- | --- | --- |
| New rows, in thousands | 4,108 | 1,196 | 1,088 | | |
| Uploads, until admission refuses them | 66 | 32 | 25 | 24% | 7.8: event loops 2.1, their threads 2.4, samples 2.8 |
| Each helper loads the bank; the new rows are scored | 3 | 19 | 17 | 8% | |
| Repair | 112 | 37 | 42 | 38% | About 12 |
| New bases | 32 | 27 | 31 | 18% | |
| Replication of the draft | 9 | 8 | 8 | 5% | |
| Its load on the replicas | 13 | 10 | 12 | 7% | |

The nodes computed for 46% of their cores' time, and the largest worker took 5.7 GB. The stations still wait for
three quarters of the time.

For comparison, one process on four Zen 5 cores merged all 9.6M rows in 336 s and 976 core-seconds, which is 1.6
times the limit's searches and bases. Of that, searches took about 215 s, temporary indexes 59, bases 24, and the
driver's own passes the rest. Only the searches and the bases divide over nodes, so five would need about 150 s.

## What each change gained

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Admission extends a line through two sample sizes, and counts a majority's idle nodes; not measured apart | Rows of the first version; of a later one | 2.0M; 0.45M | 4.0M; 1.1M |
| A round waits for the end of a burst, or is cancelled | Seconds to that first version | 353, in three large rounds | 235 |
| Bases are copied from their builders | Replication of a whole bank, s | 13 to 15 | 8 to 9 |
| Smaller samples at a lower distance, and one lasting index of the added rows | 1.2M real rows into 250,000 on four threads, s | 60, 33, 32 | 23, 22, 19 |
| Less training if many cores share an index's queries | The same | 23, 22, 19 | 18, 20, 20, for a tenth more CPU time |
| Old indexes are freed first | The largest worker of a 2M bank, GB | 6.8 | 5.7 |
| Scattered rows are read without the GIL | 4.2M rows into a capacity of 10M | Stopped after 4 minutes, with 92% of the time in reading rows | 163 s |

The two lines on 1.2M rows ran in turn on a loaded machine. They index 735,000 rows in place of 1,225,000, and run
2.7M searches in place of 3.9M. On 120,000 rows of eight kinds, from a line to real features, and three capacities,
the radius was 0.946 to 1.007 times that of a centralized greedy selection.

**Samples.** A candidate that is not selected costs a build and two searches, and more are selected at a lower
distance. But a distance below the final one costs swaps. Core-seconds of single runs, with 4.8 rows for each bank row:

| Candidates for each bank row; vectors for each free row | Real | `overlapping` | `diffuse` | Noise of 64 dimensions |
| --- | --- | --- | --- | --- |
| 3; half of the last round's candidates for each selected one (before) | 55 | 9.8 | 7.3 | 4.3 |
| 1.5; the same | 43 | 10.1 | 6.5 | 3.7 |
| **1.5; 0.8 times that ratio** | 37 | 9.4 | 7.9 | 3.5 |
| 1; the whole ratio | 30 | 11.8 | 27 | 7.3 |

**Training.** Planes cost an index of 150,000 rows 1.2 to 1.8 s, nearly all serial, and save a query 5 to 9
microseconds. At 350,000 rows they cost 2.1 to 2.7 s and save 19 to 22.

**The estimate.** Microseconds for a query on one Zen 5 core, in batches of 2,048:

| Rows of the index | Real | `overlapping` | `isotropic` | `diffuse` | Noise |
| --- | --- | --- | --- | --- | --- |
| 32,768; 131,072 | 10.6; 17 | 7.3; 12 | 4.7; 8.1 | 18; 37 | 46; 143 |
| 2M, scaled from the second | 257 | 181 | 122 | 563 | 1,180 for 1.08M |
| 2M, on the line through both | 137 | 100 | 72 | 398 | 1,080 |
| 2M, measured | 58 | 25 | 63 | 228 | 855 |

A power law fits real rows, but would underestimate `isotropic` by 2.7 times. An earlier version counted the group's
speed and [dropped it](divided-merges.md#admission) for busy nodes. Now a node that scores for over a quarter of its
time does not count, nor does any while other part types have a backlog. If scoring starts later, or a merger fails
near its end on nodes that have become busy, a merge at the limit can still exceed 15 minutes. So the release
[counts one node again](late-work.md#scoring-yields-to-the-deadline).

**Sharing a node.** On 78 storage machines, two first versions on one node killed each other for memory, and 91 of
100 restarted at a higher priority because the node's other merges starved them. A large merge now waits for memory,
and its node's other workers no longer count as a cause of lateness. The next run had 25 such restarts and 2 kills
in place of 7. But its fill took 503 s in place of 389, in twice as many versions, beside 3,000 new small part types;
the cause was not separated. By reading, two causes of those kills remained: memory was checked only at a merge's
start, when a burst still looks like one upload, and the node's shards did not count. Each call now waits until it
fits the available memory. That has tests with simulated sizes, but no run at full size.

## A bank of 10M rows

11.2M `clustered` rows in one process on four Zen 5 cores, through `LocalPublisher` of `benchmarks/history/storage.py`:

| Version | Rows | Seconds | Peak memory, GB |
| --- | --- | --- | --- |
| 1, 2, 3 | 4.2M, 4.2M, 2.8M | 163, 255, 213 | 5.8, 7.0, 7.1 |
| 4, which loads the bank; 5 | 4,000 each | 4.4; 2.3 | 7.1 |
| 6 | 96,000 | 12 | 7.1 |

## Wrong guesses

- **That the merge was the bottleneck.** It was admission's estimate, and the bank that each version then rewrites.
- **That a longer first wait would do.** The first upload of a burst looks like a lone one and starts the merge,
  whose later rounds never waited.
- **That one index which grows by `update` would pay.** It halves the searches of evicted rows' vectors, but every
  node would repeat the updates. By calculation it gains a fifth on one node, and nothing on five.
- **Searches that stop at the threshold** are 45% cheaper, but their covering rows would depend on who ran them.

## What stands in the way

1. **The estimate is still 2 to 3 times the time that three nodes would take.** The sample has a fifteenth of the
   bank. A timed search of the loaded bank, or of the running merge, would let the burst be two versions, or one.
2. **A large version costs 65 s whatever its new rows:** bases, their replication, and their load by replicas and
   helpers. Nothing is acknowledged meanwhile, since the version would have to list it.
3. **Every node builds every temporary index,** and bases divide only by shard. The merge of 720,000 rows into
   500,000 fell from 145 to 97 s on one core, but not on eight, so its speedups fell to 3.0 and 1.9. These are
   single runs on different days, beside other benchmarks.
4. **A large upload takes 55 ms of three event loops,** for 12 requests and about 75 hops to threads. The profile is
   flat: a third each in the interpreter and the kernel, and 8% in encryption. Transfers would have to leave the loops.

## From an approval to a verdict

`python -m benchmarks.uploads.freshness`, in single runs with Python 3.11. All five stations share one process.

| Part type; machine | Sync; publication; replica, s | In all, s |
| --- | --- | --- |
| Idle; four Zen 5 cores | Medians 0.4; 0.3; 0.2 | Median 0.88, at most 1.09 |
| Idle; Zen 3 | Medians 0.5; 0.4; 0.3 | Median 1.15, at most 1.24 |
| Busy; Zen 3, two cores for the stations | Medians 3.8; 1.5; 5.1 | Median 12.6, at most **65.7** |
| Busy; Zen 3, 20 cores for them | From 0.6 to 12.6; 0.4 to 3.2; from 4.1 to 15.4 | 7 to **29**, for the first 7 of 16 trials |

**The busy case is not settled.** In the last run, the stations' steps grew with time, and no further trial ended in
the 45 s before its timeout. Three more runs reached a timeout of 130 s without a result. One logged that a replica
could not fetch a blob, which had left the last three versions.

**An earlier commit has the same stalls.** b832e0b1, the source of the 25.6 s, alternated three times with 3b9f15b2 on
an idle EPYC with 20 cores for the stations. Each run was stopped after 97 s, about 50 s into its 12 trials:

| Runs 1; 2; 3 | b832e0b1 | 3b9f15b2 |
| --- | --- | --- |
| Finished trials | 8; 5; 2 | 5; 6; 2 |
| The longest of them, s | 27; 21; 10 | 26; **37**; 6 |
| From the last of them to the stop, s | 8; 19; **40** | 11; 6; **45** |
| Longest `load_head`, s | 27; 14; 16 | 14; 15; 21 |
| Longest `replace_own_layouts`, s | 18; 14; 19 | 21; 13; 30 |
| Time in the loader threads' tasks, s | 79; 101; 94 | 137; 104; 119 |

So 25.6 s was no bound. The undelivered blob was logged in the first run of b832e0b1. The loaders now take about a
quarter longer, which no run attributed to a commit, and a smaller regression of the whole cannot be excluded.
Publications took at most 3.8 s. The interpreter lock is not the cause: a sleeping thread woke 1 ms late on average,
and at most 20 ms.

The time goes to the replicas' updates, for which a sync also waits. One run of 3b9f15b2 on four Zen 5 cores, shared
with the nodes, sampled their awaits (5 s of warmup, 12 trials, at most 20.4 s). Of 148 s in the five `load_head`, 38 s
waited for the download lock that a PC's stations share, 19 s downloaded, and 45 s opened shards; the rest was not
listed. Of that lock and download time, 43 s were in `_collect_rows`, which fetches deltas one at a time while a
replica lacks a compaction's bases. Nodes offer only three versions, which here last about 8 s, and a move to new bases
took up to 16 s. A replica that is four versions behind then waits for the bases, as one logged, and a base download
can lose its blobs. Retention by time, and one fetch for all deltas, are the candidates. Neither was tried, nor was a
station with a PC of its own, so it is not shown how much of the stall is due to each.
[A later entry](replicas-of-busy-part-types.md) has the cause and the fix.

Outside a flood, a merge now waits at most 10 s for further uploads. It had waited a second for each 4 MiB, and so,
by calculation, a minute at 1.5 times this benchmark's rate. That gain was not measured.
