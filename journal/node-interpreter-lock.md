# Free-threaded CPython, or several scoring processes

**Problem.** With [one dispatcher](node-dispatcher.md), the GIL ended a node of any size near 1,100 parts/s on a
Zen 5. On Zen 3 virtual cores, a node of 20 cores that was offered 1,000 or 1,400 parts/s served 370 and 330: fewer
than one of 8 cores. The likely cause is that its idle workers never merge parts, so each part exchanges the GIL more often.

All runs are `benchmarks.scoring.rate` on `clustered`, with two part types of uneven traffic and TLS, on 32 virtual
Zen 3 cores. A figure is one trial of 5 or 6 s, unless it says otherwise.

## Options

| 20 cores, 2M rows; p99 in ms | 1,200 parts/s | 1,500 parts/s | CPU ms a part: node; client |
| --- | --- | --- | --- |
| **One free-threaded process, 10 dispatchers** | 75 | 86 | 11.5; 2.8 |
| Four processes of Python 3.11 (`experiments/scoring_processes.py`) | 208 | 462, and 7% refused | 10.9; 4.9 |

Both saturate near 1,500 parts/s, since the cores are then the limit. The processes lose at the tail: each has its own
queue, and stations probe and connect to four ports. A real part also could not use more than one process's cores, and
[it needs them all](node-cost.md). The prototype gives each process its own copy of the indexes. Mapping them would
save memory, but each update would have to allocate in shared memory.

The comparison favors free threading in two ways. Its trials had a merge running, but published no version, against
two. The processes' trials also included their stations' further handshakes, at 0.6 ms a part.

On 8 cores, free threading lowers the latency and not the limit: a p50 of 22 against 31 ms at 600 parts/s, and a p99
of 164 against 468 at 800. It takes about 1 ms more CPU for a part.

## What each change gained

| Free-threaded, 20 cores, offered 1,800 to 2,400 parts/s | Served |
| --- | --- |
| One dispatcher with readers, as under the GIL | 1,010 to 1,020 |
| Ten dispatchers that decrypt | **285 to 295**, with a p50 of 490 ms and most cores idle |
| Also `PollingLock` for the workers' queue; 200,000 rows, six runs | 1,280 to 1,530 |

- **A lock convoy.** CPython hands a lock to a sleeping waiter once that has waited 1 ms. The lock then stays held during
  each wake-up, which allowed about 8,000 acquisitions a second, and a part needs ten. In a loop of 30 threads,
  `threading.Lock` was entered 9,000 times a second, and a polled one 21,000.
- **Every collection is a full one, and stops all threads.** With a threshold of 2,000, each of six runs had two of 57
  to 135 ms during its trials. With 25,000, one run had one of 56 ms.

Wrong guesses: that ctypes serializes the calls of one function (four threads overlapped fully); and that joined
searches or shared workspaces waste CPU on 20 cores (in one process: 6.6 to 7.3 ms a part with and without either).
The same workers take 9.6 ms in the cluster, where 12 more cores are busy with the load.

## The audit

Python 3.11 already switches threads at any call, so only operations within one C call had relied on the GIL. With two
writers beside a reader, `dict.copy`, `deque.copy`, `list`, `sorted` and `set` of a dictionary stayed atomic. `sum` and
`tuple` of a dictionary, and `list` of a deque, raised an error. A scan of the scoring, replication, storage and archive
code for those calls and for `+=` found no such iteration of shared state. These changed:

| State | Change |
| --- | --- |
| An object is freed only by the thread that created it, once that thread runs. An idle loader would keep an unloaded index | Idle pool threads and workers wake four times a second. The event loop's executor is such a pool |
| The dispatcher's flag and its queue of calls relied on the order of two stores | A lock |
| `BlobStore.corrupt_count` could fall, which would skip a repair | The length of a list |

Stations were not audited, although the fault campaigns also run them without the GIL.

## What stays

The readers and the ctypes TLS path stay, since Python 3.11 would be slower without them. Not tried: a limit on the
number of short searches at once, which should let a large node with a GIL merge parts as a small one does.
