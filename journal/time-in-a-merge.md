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
