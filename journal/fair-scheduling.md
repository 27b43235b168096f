# Sharing scoring time between credentials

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
