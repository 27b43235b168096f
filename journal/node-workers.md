# A node's workers receive, search and reply

**Problem.** At 0.3.0 one event loop received and dispatched every part. The p99 reached 100 ms while the
cores were 35% busy. Turns, pausing, forecasts and reserved threads existed to protect that loop.
[fair-scheduling.md](fair-scheduling.md) and [scoring-queue.md](scoring-queue.md) describe what this replaces.
[A dispatcher](node-dispatcher.md) has since taken over the sockets, and addresses the two open points at the end.

## Roofline

For one part of 819 kB on `clustered`, 2M rows, on one core of a Zen 5 virtual machine:

| Step | ms | Limit |
| --- | --- | --- |
| Copy from the socket, and decrypt | 0.9 | The kernel's copy, and 3.1 GB/s of AES-GCM |
| Search, alone | 3.8 to 9 | Dependent reads from memory; it varies with the host |
| The same host's search in batches of 1, 2, 3, 6, 12, 24 and 48 parts | 7.6, 6.2, 5.9, 4.9, 3.8, 4.0, 3.5 | A cell is read once for all parts |
| Python, and the exchanges of the GIL | 0.6 at saturation | **One at a time for the whole node** |

The cores of a node thus allow about 190 parts/s each. One queue with lines of 6 and unmerged searches
allows 95% of the bare search's rate on 8 cores (`benchmarks/scoring_rate.py` simulates it). But the GIL
allows at most 1,600 parts/s for a node of any size, and queueing for it begins at about 40% of that: a
thread that waits for the GIL sleeps, and waking a virtual core takes 50 µs or more. For `overlapping`,
merging gained 0 to 17%, and the search is the limit.

## Design

- **Time slices in the kernel.** A search's tasks were already claimed from a shared schedule, and a thread
  keeps no state between them. So a thread can leave after a slice, and any thread can continue. That one
  change gives preemption, joining and cancellation without a paused or extra thread. A claim is sized by
  the time of the last one; for a part at gain 1,000, slices of 2 ms ended within 3.1 to 4.3 ms.
- **A delayed search yields on its worker's stack.** Only ordinary jobs run above it, so an ordinary
  search is never trapped below a slow one.
- **One definition of a flood:** a load above both 0.25 cores and four times the median credential's. The
  queue, the sockets' order and the statistics all use it. A lone credential is its own median.
- **Merging needs a measured estimate for that credential.** A batch that overruns is cancelled and run
  singly, so a far part delays its neighbors once, by at most about twice their estimate.

| Option that lost | Why |
| --- | --- |
| Chunks of 128 patches instead of time slices | Not built. Small batches cost up to twice as much, and a far chunk's time is not known beforehand |
| A fixed plan for 8 threads, run by whoever is free | One thread took 1.2 to 1.45 times as long on `overlapping`. The plan now follows the threads that are in the kernel; slices then cost 1.00 times there |
| Edge-triggered sockets | Not built. Each TCP segment of a part could wake another worker |
| Batches of 24 or more parts | They save at most 8% more, and leave no time for queueing |
| Several processes for one node | Not built. It would lift the GIL's limit, but needs banks in shared memory and one queue across processes. Several nodes on a machine do the same at the price of memory |

## What each change gained

Parts/s at saturation, 36 connections, 5 cores of one Zen 5 machine, one run of 4 s each:

| | Parts/s | Sleeps a part | Cores in use |
| --- | --- | --- | --- |
| First version | 536 | 11.4 | 3.6 |
| The interpreter's switch interval from 0.5 to 5 ms (now 3) | 597 | 9.6 | 3.9 |
| Also pinned | 653 | 10.2 | 3.8 |
| Unpinned, with fewer releases of the GIL: values checked by a kernel that keeps it, four events a poll, short reads | 701 | 4.5 | 4.0 |
| Also pinned | 716 | 4.1 | 4.2 |

Under open load the hosts' noise was as large as most effects. These are single runs of 6 to 10 s:

| Change | Evidence |
| --- | --- |
| `gc.freeze` after the kernels load | A full collection held the GIL for 77 and 94 ms, and then for 26 |
| Merges at idle priority | 8 Zen 3 cores at 600 parts/s: 1,231 refusals with niceness 12, none with `SCHED_IDLE`. Functions of 0.2 ms had taken 6 ms at the p99, about two of the scheduler's slices |
| Pinning | The same run: no refusal when pinned. At 500 parts/s, a p99 of 168 against 300 ms. On `overlapping`, 112 and 126 against 123 to 200 |
| The backlog in elapsed time | At 800 parts/s, the served parts' median fell from 1.3 s to 0.3 s, on another machine and with half the rows |
| At most 35% of the workers receive while jobs wait | Not measured alone. Before it, a batch of 16 ms of thread time took 42 ms, and 346 at the p99 |

A worker can be pinned only while no other program needs its core. No setting says so, and nodes in
containers cannot see each other, so the node measures its workers' time in the run queue instead.
Idle priority would let a saturated machine miss P5, so a merge that gets under half a core returns to
its niceness. Without the right to return, it never leaves it.

## Wrong guesses

- **Workers without an event loop would leave only the search.** The first version held the GIL for 0.64 ms
  a part, nearly half of it at the calls that release it: each `min`, `max` and system call.
- **A short switch interval helps the workers.** It did while one loop held the GIL. Now it interrupted a
  worker inside the queue's lock, and the others queued behind it.
- **Thread time measures a backlog.** A node that is short of the GIL drains its queue at half the speed,
  so it admitted 1.1 s of work for a limit of 0.25 s.
- **An aged job may simply go first.** A slow search that had waited 20 s then ran for 2 s ahead of healthy
  parts, and its estimate filled their backlog. Waiting now buys one slice.
- **The path would shrink by 1,400 lines.** The scheduler did shrink, but the sockets that asyncio used to
  handle are now ours: the node's path went from 1,262 to 1,445 lines, plus 484 for TLS, the transport and
  the merges' priority. Its numeric constants stayed at 36, plus 19 in those files, 7 of which are OpenSSL's.
- **A machine that served a quarter of the rate showed a bug.** Its host stole 45% of the time. Read `/proc/stat` first.

## Result

The highest rate at a p99 of 100 ms, with 2M rows, TLS and merges, on one 32-core Zen 3 machine. The two
releases alternated, and the candidate was 6fa7cd4.

| Parts/s | 0.3.0 | Now |
| --- | --- | --- |
| `clustered`, 8 cores | 121, 152, 125 | 505, 388, 505 |
| The node's CPU for a part there, ms; the bare search took 5.5 to 5.9 | 10.0, 10.6, 10.9 | 8.0, 9.4, 8.2 |
| `overlapping`, 20 cores | None down to 17; a p99 of 174 and 186 ms at the new rates | 71, 66, 45 |
| `layered`, untuned, 20 cores, on 43c0aa0; the host was contended in the third pair | 43, 35, none | 97, 97, none |

On `clustered` that is 0.29 to 0.38 of the simulated queue's limit, for a target of 0.75. The cores are
half idle at that rate, and the GIL is the limit. On `overlapping`, a part costs 84 to 91 ms in the
cluster and 46 to 55 alone. Joining did not cause that: 0.3.0 takes as long.

Trials of 8 s are noisy: 0.3.0 also passed 218 parts/s once on `clustered`, against which the gain is 2.3.
On `layered` a part cost 62 to 66 ms against 0.3.0's 49 to 51, probably from joining, and 19 in a bare
index. Those banks were filled by 0.3.0, so they lack the router of [search-mixtures.md](search-mixtures.md).

## Still open: a fault's onset

In one run of `fairness.py` on 2 cores, healthy stations had no refusal, but their p99 went from 55 to
210 ms beside abandoned far parts, from 51 to 112 beside gain 1,000, and from 48 to 89 beside a flood. The
five other faults stayed within 1.4 times. The likely cause is the onset: each of a new credential's
parts counts as ordinary until it has overrun its own estimate, for one or two slices of 25 ms. Delaying
all of the account's jobs at its first overrun has not been tried.

## Still open: overload

At four times its peak, the node served 768 parts/s, more than the peak of 617, where 0.3.0 served 45%
of its own. But the p99 of those parts was 5 s, against 2.8 s and a target of 0.4. It was already 3.7 s at
671 parts/s offered.

The likely cause is the bound on receivers. When the GIL is the limit, parts wait in their sockets, the
queue stays short, and nothing is refused. Without the bound, another machine had a p99 of 1.1 to 1.7 s.

The commit "Count the parts that wait in their sockets as backlog" lifts the bound after 0.1 s of unread events,
and adds that time to the backlog. In two pairs of runs on a machine with a load average of 30 to 200,
it served 55 and 217 parts/s where the code without it served 114 and 322. That shows little, but nothing
in its favor, so the next commit reverts it. Try it again on a quiet machine, each half alone.
