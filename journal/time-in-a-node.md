# Where a real part's time goes in a node

**Problem.** On 2M real rows, no rate held a p99 of 100 ms. On 16 AVX2 cores, the p99 was seconds and parts were
refused at 12 parts/s, and nobody knew why.

## The first breakdown

`benchmarks.scoring.rate` on 2M real rows in two shards, with TLS, merges and Python 3.11; one trial of 20 s at each
rate. The node had 10 virtual Zen 5 cores, since no more were free, and their sibling threads were busy. It exports the
phases as metrics, which `benchmarks/scoring/phases.py` reads.

| ms | 12 parts/s: typical | Slowest 1% | 24 parts/s: typical | Slowest 1% |
| --- | --- | --- | --- | --- |
| Client: encode, encrypt, send, decode; the mean | 6 | | 7 | |
| Receive and decrypt | 1.9 | 3.1 | 2.8 | 9.4 |
| Queue | 45 | 205 | 70 | 220 |
| Search | 47 | 43 | 43 | 44 |
| Reply | 2.2 | 0.6 | 2.4 | 2.0 |
| **Latency at the client: p50; p99** | 103 | 245 | 112 | 282 |
| The search's CPU time | 189 | 163 | 184 | 171 |

The slowest parts are no slower to search. They are the last ones of a line that arrived just after another line.

**The limit.** A part takes 125 ms on one core, and 182 ms when all ten search separately, since virtual cores share
physical ones. So a line of six needs L = 109 ms of this node. An ideal queue gives all cores to the oldest part. With
two lines, it has a p50 of 0.6 L and a p99 of 1.7 L: 65 and 185 ms. The node took 1.6 and 1.5 times that.

| One search, with timers in the kernel; ms | CPU | Threads waiting before it | Elapsed |
| --- | --- | --- | --- |
| Select the cells | 0.4 | 0 | 0.4 |
| Seeds in the nearest shard | 5.0 | 0.2 | 2.5 |
| Project into both shards | 7.4 | 2.2 | 2.3 |
| Scan both shards | 170 | 0.3 | 32.7 |
| Last round | 0.1 | 1.6 | 0.1 |

The threads compute for 97% of their time in a search, and neither disk nor network matters. The scan is therefore the
first loss ([search-leaf-planes.md](search-leaf-planes.md)), and the order of service the second.

## What the seconds on AVX2 were

There, a part takes 346 ms on one core and about 520 in the node. The queue took any search above 0.5 s for a faulty
one, whatever the node's size. Such a search got no further workers while others waited, and ran in slices of 3 ms.
That limit, and a credential's allowance, now grow with the node: 125 ms of all its workers. Slices are short only while
ordinary parts arrive. On 16 Zen 3 cores at 24 parts/s, one trial each:

| ms | p50 | p99 | CPU a part | Slowest 1%: queue; search |
| --- | --- | --- | --- | --- |
| Before | 201 | 922 | 519 | 38; 848 |
| With that, and the order below | 162 | 477 | 474 | 405; 95 |
| The same, free-threaded | 178 | 391 | 528 | 197; 103 |

No order of service reaches 100 ms there: one line needs 6 x 396 / 16 = 149 ms of that node.

## The order of service

Twelve parts arrive together, in one process without a network. The tenth one's latency is about the p99 of two lines.
Each figure is relative to an ideal queue with the time of separate searches on all cores, as the median of 5 to 7 alternations.

| Tenth part; CPU time | 12 Zen 5 cores | 16 Zen 3 cores |
| --- | --- | --- |
| Before: a worker for each 25 ms of a search | 1.23; 1.07 | 1.32; 1.21 |
| All workers on the oldest part | 1.21; 1.07 | 1.29; 1.18 |
| And two more searches are started early | 1.20; 1.07 | 1.26; 1.16 |
| **And a worker takes their tasks inside the kernel, while it would wait** | **1.12; 1.06** | **1.11; 1.07** |
| That with one early search | 1.15; 1.10 | 1.12; 1.10 |
| That with slices of 16 ms instead of 8 | 1.17; 1.11 | 1.11; 1.06 |

Giving a part all workers [had failed before](node-cost.md#tried-and-dropped), and alone it gains nothing here either.
Its threads wait at five barriers, and then all return to Python at once. A kernel call now gets a list of searches, and
takes tasks from the first that has any. It counts each search's CPU time itself, since a worker may return long after
that search has ended.

A threshold of 50 ms for all workers cost `overlapping` 14% more CPU time, and a p99 of 49 instead of 43 ms. So the workers
grow with the cube of a part's time. Filling waits also helps those short searches: a p99 of 109 instead of 124 ms on Zen 3.

| Suspect that was not the cause | Measured, on Zen 5 |
| --- | --- |
| Two shards lose each other's bounds | 0.99 times one index, with 1.6% more scans. They already share one bound |
| Rows that updates have added | 1.00, 1.05 and 1.12 times with 2, 5 and 10% of the rows |
| A line as one batch reads each leaf once | 0.98 times on one thread and 0.89 to 1.00 on ten, since arithmetic is the limit. Its mean latency was 29% higher |
| Merges take the cores | The node's threads wait 5.0 ms a part for a core without merges, and 5.8 to 6.8 with them |
| Small claims of groups; the early searches' workers | Claims seven times as large took 1.18 instead of 1.15; those workers on the oldest part, 1.14 |

## The cameras of a line chose the same replica

They probe at the same moment, so they all saw the same backlogs. [Counting the others' probes](replica-choice.md) gains little,
because both nodes count the same ones. Now a client probes in turn. The first probe announces its part. The second names the
first's backlog, and announces the part only if it moves; it then counts twice, since the first node still counts it too.
`python -m experiments.replica_reservations` simulates nodes of 16 cores, with parts of 130 ms:

| p99, ms | Random | Shorter of two | Announced | **Moved ones count twice** | One queue |
| --- | --- | --- | --- | --- | --- |
| 2 nodes, 1.5 parts/s a core | 59 | 60 | 50 | 47 | 47 |
| 2 nodes, 4.5 | 106 | 96 | 90 | 87 | 87 |
| 3 nodes, 3 | 67 | 56 | 49 | 48 | 47 |
| 5 nodes, 3 | 56 | 42 | 35 | 35 | 32 |

Three nodes of 3 cores, with 400,000 real rows at 48 parts/s, alternating twice: the mean fell from 49 and 47 ms to 40 and
45. The p99 went from 120 and 120 to 92 and 123, and at 32 parts/s without merges from 105 and 97 to 87 and 82.

## The p99 against release 0.5.0

`clustered` on 8 Zen 3 cores with Python 3.11, on copies of a directory of 0.5.0, in three alternations of 8 s:

| p99, ms | The first trial after a start, at 480 parts/s | 600 | 800 |
| --- | --- | --- | --- |
| 0.5.0 | 91, 72, 107 | 88, 91, 90 | 105, 139, 121 |
| The later code | **259, 232, 324** | 85, 98, 77 | 155, 122, 117 |

So only the start had regressed. Timers in a node showed that workers allocated their workspaces during live parts, for 10
to 50 ms each: at the first merged parts, and all again whenever a version added a subindex. The loader now allocates them
before a version is served. Three more starts had 110, 77 and 972 ms; in the last, the host withheld the cores for 53 s in all.

## The result at full size

16 virtual Zen 5 cores of an otherwise idle machine; [the benchmarks](runs-before-0.6.md#scoring-through-a-cluster) have
each trial's p99. This is the first of the three trials. It also has the search's later gain of about 10%.

| ms | 24 parts/s: typical | Slowest 1% | 48 parts/s: typical | Slowest 1% |
| --- | --- | --- | --- | --- |
| Receive and decrypt | 1.6 | 3.8 | 2.2 | 5.1 |
| Queue | 20 | 77 | 26 | 144 |
| Search, beside the next two | 33 | 31 | 33 | 35 |
| Reply | 1.4 | 1.1 | 1.3 | 1.6 |
| **Latency at the client: p50; p99** | 55 | 121 | 67 | 212 |
| The search's CPU time | 157 | 154 | 164 | 178 |

**The target of 1.5 parts/s a core is missed.** With 157 ms a part, a line needs L = 59 ms. An ideal queue and 7 ms outside
of it would give a p99 of 107 ms at 24 parts/s, and the node has 1.13 to 1.27 times that. What stands in the way is the CPU time
of a part with all cores busy: by that ratio, 1.5 parts/s a core need at most 115 ms. On 12 cores, one index took 101 to 154 ms
on one thread, 125 to 133 on all cores separately, and the workers 151 to 158. So sharing a search costs up to 20%. The likely
cause is that each thread reads all patches' slots and their changing bounds from other cores; that was not measured.

- **`overlapping` gained nothing.** Its trials are no better than those of 0.5.0, and may be worse. They were meant to alternate,
  but the copied cluster had the same port, so the new client reached the old node: 60, 69 and 67 ms at 128 parts/s, and 93, 102 and
  100 at 256. The new node ran afterwards. On Zen 3, three alternations gave 170, 187 and 141 ms at 128 parts/s, against 742 (on a contended host), 180 and 157.
- **Three nodes of 8 cores** had a p99 of 88, 110 and 135 ms at 24, 36 and 48 parts/s, in single trials of 12 s. The faults ran at 70% of 36.
  The compaction of 2M rows was stopped before it was due, so it has no figure.
