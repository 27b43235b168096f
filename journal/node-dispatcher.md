# One dispatcher, and readers without the GIL

**Problem.** With [workers that all served sockets](node-workers.md), a node of 8 cores reached a p99 of
100 ms at 600 parts/s, with 3.3 cores in use. Each part slept 13 times, nearly always for the GIL. Half of the
time under the GIL was at the calls that release it. An overloaded node answered after 5 s, and a faulty station
raised the others' p99 up to 3.8 times.

The figures here are single trials of 3 to 8 s on `clustered`, two banks of 2M rows, on 8 virtual Zen 5 cores
beside other work. Variants alternated within one process. [The benchmarks](../docs/benchmarks.md) have the final runs.

## Roofline

CPU time for a part at 1,000 parts/s, from `perf`:

| Thread | ms | Holds the GIL |
| --- | --- | --- |
| Workers: the merged search; alone it takes 3.8 | 2.9 | No |
| Readers: the copy from the socket, and decryption | 0.5 | No |
| Workers: concatenation, page faults and wake-ups | 0.2 | No |
| Dispatcher: 0.19 of Python, and the short reads and writes | 0.33 | Yes |
| Workers' Python, about 0.7 for each batch on cold caches | 0.18 | Yes |
| Event loop: mostly the stations' requests for routes | 0.08 | Yes |

The cores allow 1,900 parts/s, and the GIL 1,700 if passing it took no time. A node of any size holds 100 ms up to
about 1,200. A part then waits 3 to 6 ms at each of its four exchanges of the GIL.

## Options

| Option | Result |
| --- | --- |
| Workers spin for a lease before they take the GIL, so none sleeps | Sleeps fell from 13 to 4, but 1.6 cores spun, and Python grew to 0.5 ms a part. At 1,000 parts/s: a p99 of 159, 178 and 649 ms. It is the reverted commit "Pass the GIL between workers through a spinning lease" |
| **One thread for the connections' Python; compiled readers decrypt** | Chosen. At first no better: 246, 162 and 104 ms at 1,000 parts/s |
| The dispatcher also decrypts | Not built. It would need 0.8 ms a part on one core |
| Readers also parse frames and send replies | Not built. By the profile it halves the dispatcher's time, but the memory budget and the timeouts would move into Numba. On 8 cores, the cores would be the limit at about 1,450 parts/s |
| Workers that never run Python | Not built. The verdict and threshold modes and rows on disk need Python between kernels, so there would be two search paths |

What each later change gained:

| Change | Before | After |
| --- | --- | --- |
| One kernel concatenates and checks a batch. `np.concatenate` releases the GIL for each part, as do `np.where` and a strided copy | 12 to 22 ms from a batch's start to its search | 5 to 7 |
| One worker fewer while the dispatcher is busy; p99 at 1,000 parts/s | 198, 135, 122 | 106, 68, 107, 75 |
| Instead, niceness 5 for the workers | The same | 112, 85, 144, 237; not kept |
| Instead, a scheduler slice of 0.3 ms for the dispatcher | The same | 82, 98, 118, 212; not kept |
| The dispatcher releases the GIL for its short reads and writes; p50 at 1,200 | 59, 62 | 47 to 149; not kept |
| No pinning; median p99 of 7 trials at 1,130, and on `overlapping` | 105; 68 | 105; 73. So pinning is deleted |
| The switch interval from 3 ms to Python's 5; median p99 at 1,230 | 168 | 110; with 10 ms, 107 |

Packing the kernel's arguments with `struct` instead of NumPy was not measured alone. Stations of a single node
no longer refresh their route every 2 s, which had kept the event loop 13% busy at 500 parts/s.

## Overload

4 cores, with a peak of about 890 parts/s, were offered 3,500 by 1,440 stations:

| Step | Served | p99, ms |
| --- | --- | --- |
| The wait in sockets and for readers counts as backlog. A node that refuses a fifth of the parts is *shedding*: it halves its queue, and clients do not retry | 141 | 354 |
| Only probes see the shorter queue, and after such a refusal a client refuses its own parts for up to 2 s | 598, 735, 503 | 386, 481, 1,531 |

In the first step the node decrypted 11 parts for each one that it served: a probe invited a part, and the queue was full
again when it arrived. The second step still loses the time for about 1,200 probes a second, and for the stations' second
connections. The test machine's TLS policy selects P-384, so a handshake took the node 2.9 ms. In the third run, the
stations had 6 cores instead of 10. Where the search is the limit, as on `overlapping`, refusals cost little:
the node served 99% of its peak at a p99 of 459 ms. The shorter queue then went from 0.12 to 0.09 s.

## Isolation

| Cause, from timestamps in the node | Change |
| --- | --- |
| A job could take four times its *own account's* estimate, so far parts became ordinary again | The limit follows the part type's usual cost, which a delayed job raises by at most a quarter |
| Each of a credential's far parts had to overrun by itself, in slices of 25 ms | The first overrun delays the account, and a slice ends at the limit |
| A flood's bodies were decrypted ahead of healthy ones: 6 to 15 ms to receive a part, instead of 3 | A worker reads them, in the account's turn |
| The same for bulk calls, whose priority follows the body | After a background call, a large frame counts as background. The p50 beside that fault fell from 34 to 22 ms |
| Beside a flood no worker is idle, so a line's six parts became one batch on one worker | Workers of delayed searches count as idle |

Niceness and short scheduler slices changed nothing here. Keeping one worker away from delayed searches gave 0.8 to 1.6
times beside floods of frames, but cost the flood up to a third of its throughput; it was not kept.

A flood of HTTP requests or handshakes still runs on the event loop, which took 0.55 of the benchmark's 2 cores at the same
priority as the workers. Each step of a healthy part then waits for the system's scheduler.

In two runs of release 0.3.0 beside the final ones, the worst ratios were 5.4 and 3.7, and a flood of parts gave 1.5 and 1.9.
That flood now gives 2.0, 2.2 and 2.3, at a similar p99, since the quiet one fell from 42 to about 32 ms. It opens 64 connections
at once, and its first 12 parts count as ordinary.

In the final runs of the rate, the first trial failed twice. It includes the stations' first refresh of their routes, for which each
opens a second connection. That refresh is now spread over 9 s instead of 3; its gain was not measured alone.

## Wrong guesses

- **Sleeping for the GIL is the cost, so spinning will remove it.** The Python code itself became slower with each further
  exchange, probably because its reference counts move between the cores' caches.
- **On one core, a part's Python takes 0.12 ms.** It takes 0.19, and system calls 0.14 more.
- **A bounded poll bounds the latency.** The readers' pipe was one of hundreds of ready descriptors, so their results
  waited for 12 polls. The dispatcher now takes all events, and queues them itself.
- **A short switch interval helps the waiters.** The likely reason that it hurts: one that times out loses its position in the line.
- **Publications cause the slow trials.** A thread that watched for waits of over 22 ms for the GIL found no index update behind
  any: only the dispatcher, the event loop's connections and the garbage collector.
