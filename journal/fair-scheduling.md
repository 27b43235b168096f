# Sharing scoring time between credentials

Release 0.4.0 replaced this mechanism; see [node-workers.md](node-workers.md).

**Problem at 0.2.0.** A node had one queue in order of arrival, one backlog limit, and one cost estimate
for each part type. A camera at gain 1,000 took every thread for seconds, its searches outlived their
callers, and the full queue refused everybody.

## The model

A search gets a virtual start: its arrival plus 1 s for each doubling of its credential's excess load,
plus 4 s if it is background work. The earliest runs, and pauses a search that is 0.25 s later. Admission
counts only the work ahead. `server/scoring/scheduling.py` has the formulas and no I/O.

| Option | Verdict |
| --- | --- |
| Round robin, or the least recent usage first | Not built. It also reorders healthy stations, and order of arrival has the best tail |
| Strict classes with an aging rule | Not built. A finite delay gives priority and aging in one mechanism |
| Heavy searches on low-priority threads | Not built. Such a thread can be descheduled with the GIL, and a search is not known to be slow before it runs |
| Preemption by cancelling and restarting | Not built. A long search would never end on a node with one thread |
| **Pausing inside the kernels** | Chosen. A paused search keeps its thread and workspace |

Nodes of 0.2.0 refuse unknown fields in a frame's header. The priority, the timeout and a gateway's
caller therefore follow the header after a zero byte, which the connection strips unless the upgrade
announced it. Clients and nodes of both releases were run against each other, over TLS.

## Wrong guesses

**Preemption alone would protect the p99.** Under a flood it still rose 1.5 to 2.0 times. With both of
a node's 2 cores busy, the event loop waited for a core 39% of the time, against 5%. A flooding
credential now leaves one thread while another credential is active. In the next run the loop waited 15
to 25%, and the HTTP flood's ratio fell from 2.0 to 1.3. The flood loses one thread's throughput.

**The bookkeeping would be free.** Two `asyncio.timeout` contexts, a timer for each search and the
general scheduling decision raised the loop's time for a lone part from 1.0-1.2 to 1.7-1.9 ms. A search
evicts the interpreter from the caches, so every further function costs about 20 µs. With one lazy timer
for each connection and a shortcut for an idle node, it is 1.3-1.5 ms against 0.9-1.2. With 16 parts in
flight, two pairs of runs served 442 and 418 parts/s against 426 and 451 for 0.2.0.

**A queue for each part type of a credential would be harmless.** It raised the p99 of a fleet that
shares one credential. Now only a part type that congests the node falls behind. Simulated p99 in ms,
with lines of 6 cameras on one node, before and after that change:

| Threads, search, load | Order of arrival | Own credentials | One for each line | Shared, 2 part types | Shared, 10 |
| --- | --- | --- | --- | --- | --- |
| 2, 5 ms, 70% | 112 | 112 | 121 | 137, 112 | 175, 112 |
| 2, 5 ms, 85% | 175 | 175 | 226 | 242, 201 | 331, 175 |
| 4, 40 ms, 60% | 318 | 322 | 615 | 444, 420 | 541, 357 |

Stations with their own credentials lose nothing. Several heavy credentials pay for fairness in the tail.

**Only searches could fill the queue.** A probe also counts the event loop's lag once enough requests
are open. Eight streams of 200 MiB frames from one credential made a healthy station's probe report a
full queue. Another credential now counts as one request, and a connection yields after each MiB.

## Measured

`python benchmarks/fairness.py --node-count 1`, with banks of 200,000 rows and one node of 2 cores. The
32-core machine had a load average of 40 to 160 from other work, so the refusals are reliable and the
ratios are not. Each ratio is that of the worse part type's p99; every run of the finished scheduler is
listed. No distance was wrong.

| Fault | 0.2.0: refused of 438, ratio | Now: refused of 1,095 | Ratios |
| --- | --- | --- | --- |
| Gain 1,000 | 408 | 0 | 1.76, 2.88 |
| Flood of parts | 15 | 0 | 1.40 |
| Flood over HTTP | 0, 3.4 | 0 | 1.05 |
| Flood of bulk calls | 0, 7.2 | 0 | 2.85, 1.70 |
| Abandoned calls | 432 | 0 | 1.40 |
| 2 stalled bodies of each kind | 438 | 0 | 1.35 |
| 100 of each kind | 438 | 0 | 1.84, 2.66 |
| 2,000 idle connections | 0, 1.5 | 0 | 4.22, 1.32 |

Every disturbed period of 5 s starts with a new credential, so its onset sets the p99. The first far part
runs for 0.1 s before it counts as slow. Accepting 300 connections and 300 MiB took 1 to 2 s of the event
loop's CPU time, and nothing schedules that work between credentials.

The first stall measurement showed no harm on 0.2.0: the benchmark's writers were garbage collected,
which closed their connections.

## Rules that were disabled once

Each made a test fail: the guard against serving drafts (`test_version_selection.py`, directly and on a
cluster stopped between staging and commit), the version floor, the delay, pausing, cancelling the
kernels, and the gateway's naming of its caller.

## On a machine without other work

A 32-core AMD EPYC virtual machine, whose host had other tenants. Four clusters ran at once, each on 8
cores: `fairness.py --tls --period-seconds 5 --round-count 3`. No run refused a healthy part or gave a
wrong distance. The ratios are those of the worse part type. Two stalled bodies cost nothing, so that
row shows the noise. One more run of the two-run rows timed out in each column.

| Fault | 3609854 | 0de5f08 |
| --- | --- | --- |
| Gain 1,000 | 1.00, 1.43 | 1.41, 1.55 |
| Flood of parts | 3.58, 2.89, 2.36 | 1.53, 1.83, 1.10 |
| Flood over HTTP | 3.84, 2.04, 2.42 | 1.71, 1.74, 1.68 |
| Flood of bulk calls | 1.36, 1.50 | 1.23, 1.35 |
| Abandoned calls | 1.50, 0.95, 1.59 | 1.47, 1.87, 1.95 |
| 2 stalled bodies of each kind | 0.96, 1.76, 1.41 | 0.99, 1.16, 1.03 |
| 100 of each kind | 1.50, 1.19 | 1.52, 1.80 |
| Idle connections | 1.24, 1.02 | 1.04, 0.86 |

The columns are from different virtual machines, and the second one's host was busier at first. In 5 s
the faulty process opened only 250 to 450 TLS connections in all, so the last two rows are milder than
their names.

**A wrong guess.** The overloaded machine had pointed at bulk calls and idle connections, and had passed
both floods of parts. It was the reverse. Four changes followed:

- **A.** An excessive search leaves a thread free in addition to those of ordinary searches. Before, one
  ordinary search, one of the flood and the event loop shared two cores.
- **B.** A credential with more searches than a line has cameras is excessive at once, not after about
  1 s. Its own first searches no longer hide its neighbors.
- **C.** Its frames take turns, one in an iteration of the event loop.
- **D.** The utilization in a reply omits excessive searches. Clients weigh a node by the cube of its
  idle share, so they crowded onto whichever node the flood loaded least. The sign was that a flood
  raised the p50 by 10% on one node, and by 70% on three.

Disturbed p50 and p99 in ms, with periods of 4 s. Undisturbed, they were about 30 and 70 to 140. Every
variant has B's second half.

| | Parts, 3 nodes | Parts, 1 node | HTTP, 3 nodes | HTTP, 1 node |
| --- | --- | --- | --- | --- |
| None | 74, 633; 58, 295 | 47, 116 | 60, 180 | 41, 163 |
| A | 52, 258 | | 49, 198 | |
| B | 66, 169 | | 63, 198 | |
| C | | 47, 125 | | |
| A, B | 60, 241; 50, 162 | 39, 107 | 48, 205 | 38, 217 |
| A, B, C | 57, 209; 49, 139 | 38, 143 | | |
| All | 40, 137 | | 33, 122 | |
| All, without TLS (22, 62 undisturbed) | 24, 120 | | 21, 159 | |

A and D lower the median. C's gain is within the noise. A costs the flood 15 to 20% of its throughput,
and its own calls are refused more often. A legitimate credential of many stations pays the same while
another credential is active.

**What remains.** Without TLS the median no longer moves, so I infer that the onset sets the p99: the
handshakes, the first 8 searches, HTTP bodies, which take no turns, and the first 0.1 s of each far
search, of which abandoned calls start four on every node at once. I did not measure them apart.

### Normal load against 0.2.0

`cluster_scoring.py --capacity 200000` with fixed rates instead of its ramp, and one shared credential.
Both releases ran at the same time on 16 cores each, and changed sides in the second run.

| | 7eaa334 | 0de5f08 |
| --- | --- | --- |
| 400 parts/s: parts per core-second | 90, 83, 92 | 66, 80, 81 |
| p99, ms | 52, 51, 51 | 74, 63, 63 |
| 630 parts/s: parts per core-second | 77, 71, 76 | 75, 69, 71 |
| p99, ms | 103, 103, 106 | 131, 114, 152 |
| Served of 1,400 parts/s | 730, 656, 931 | timed out, 614, 570 |

An earlier pair with the ramp peaked at 920 parts/s for 7eaa334 and 638 for a76c861. The side that ends
or starts a phase first has the machine's memory and sibling threads to itself, which inflates the
differences, but every pair favors 0.2.0. The bare searches were equal (164 to 179 parts/s).

### Two causes

Two nodes of 2 cores, one bank of 200,000 rows, one shared credential, phases of 10 s. The releases
alternated on the same cores, at a load average of 25 to 150 from other work. CPU times are from
`/proc`, for each thread, and profiles from `py-spy record --gil --threads`.

**The turns of change C hid a queue.** A shared credential under overload always has more than 8 open
requests, so each of its probes and parts waited for a turn, where admission could not see it. Now a
probe takes no turn, and a part takes one only if another credential sent a frame in the last 2 s.

| 700 parts/s offered | 7eaa334 | Before | After |
| --- | --- | --- | --- |
| p50, ms (a refusal counts as infinite) | 282, 343, 300, 328, 383 | 3,963, 2,996 | 457, 564, infinite, 1,747 |
| Served, parts/s | 603, 494, 570, 547, 539 | 479, 516 | 465, 452, 344, 350 |
| Event loops' CPU time, cores | 0.71 to 0.84 | 1.62, 1.44 | 0.86 to 0.91 |

Four more phases served 270 and 274 parts/s after the change, and 515 and 418 for 7eaa334. In the first
two, the nodes' cores were 98 to 100% busy although the nodes used 2.4 of the 4, so other work took the
rest; in the last two they were up to 42% idle. A phase of 7eaa334 beside a test run served 394. These
runs therefore cannot settle the served rate, but **all other pairs still favor 0.2.0**, and the change
showed no gain in it. One run of the flood of parts on one node afterwards refused no healthy part, with
p99 ratios of 1.33 and 1.59.

**Searches rotated over more threads than cores.** A `ThreadPoolExecutor` without a tight limit adds a
thread whenever a submission precedes a worker's return, and then wakes its idle threads in turn. After
an overload, two nodes used 7 threads for 4 cores, and a search took 6.3 ms of CPU time against 5.1 for
0.2.0 (at the same time, on other cores). The pool now prefers an executor with one thread for each core,
and 4 threads do the work.

| 200 parts/s, after both changes | 7eaa334 | 6626ca5 |
| --- | --- | --- |
| Parts per core-second | 136, 131, 140, 134, 137, 179 | 119, 119, 131, 121, 127, 131 |
| p99, ms | 52, 74, 97, 75, 87, 55 | 97, 101, 68, 70, 109, 97 |
| Event loop, ms for each part | 1.06 to 1.45 | 1.56 to 1.86 |
| Other threads in user mode, ms for each part | 4.6 to 6.2 | 6.3 to 6.7 |

The first two phases of 6626ca5 ran beside tests.

**Not the cause.** `create_forecast` and `schedule_slices` each had about 1% of the samples that held the
GIL, and `create_forecast` the same under overload. Probes had about 1.5%. The 20 ms timer and cancellation
frames were not among the 75 most frequent functions. A lone credential is never excessive, so it never
paid for change A.

**What remains.** The event loop takes about 0.3 ms more for each part, spread over many functions, and
the searches about 0.3 ms more, which is unexplained. A shared credential beside another active one still
takes turns with its parts; that case was not measured under overload, nor was the five-node benchmark
repeated.
