# Where a verdict's time goes in a station

The job: 4 cores, 2M real rows, all 784 distances, with a p99 of 50 ms, also during updates and the station's own sync.

## Method

`python -m benchmarks.replicas.station --features-directory BANK --full-bank --part-rate 5`, on 4 virtual Zen 5 cores of a
machine whose other 28 were busy. The same bare search took 153 to 235 CPU ms there within minutes, so compare within a run.
The line records four consecutive intervals of each part, and reads the kernel's `schedstat` for the search's threads.
*Typical* is the mean of the middle fifth of the parts. The node shares the cores, and is stopped while a part is due.

**The limit.** A part takes 153 ms of one core in the quietest run, so four cores need 38 ms if the station adds nothing.
[The search's own limit](search-leaf-planes.md) is lower, and is not the subject here.

## Before

Times in ms. The thread times are sums over the four threads of the search; *others* are the process's remaining threads.

| | Parts | Verdict | Before the search | Search | After it | Running | Queued for a core | Others' CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| As built, typical | 200 | 63.4 | 1.0 | 61.2 | 1.2 | 242 | 1 | 0 |
| Slowest 1% | | 86.9 | 0.9 | 84.8 | 1.3 | 333 | 4 | 1 |
| Both shards with anchors, typical | 150 | 49.6 | 1.4 | 46.8 | 1.4 | 183 | 0 | 0 |
| Slowest 1% | | 75.6 | 2.2 | 71.1 | 2.2 | 280 | 0 | 0 |
| During updates, typical | 148 | 54.1 | 1.3 | 51.4 | 1.4 | 183 | 17 | 11 |
| Slowest 1% | | 108.7 | 7.6 | 99.9 | 1.2 | 226 | 42 | 106, with the reads of rows |

Nothing is sent, and nothing waits for a disk, apart from the seconds after a compaction. Why the last ones were last:

1. **More work.** One of the two shards had no anchors: its estimated survival was 0.38, and the limit 0.35. No benchmark
   of the search had shown it, because those divide the rows otherwise than a cluster. With anchors, the median fell from 56
   to 59 ms to 38 to 40, part by part in turn.
2. **Rows on disk** for 3 s after a compaction: 16 parts of 63 to 116 ms.
3. **Waiting for a core.** Beside one background thread, the search's threads were queued for as long as the part lasted.
   I had assumed that a thread of niceness 5 takes a quarter of one core, which is 6%. Linux instead wakes two search
   threads on one core and leaves the background thread its own, which costs 25 to 30%. A block of 3 ms is enough: the
   two threads stay together after it has ended.
4. **A slower machine.** The slowest quiet parts ran throughout, and only took more CPU time.

## Changes

| Change | Gain by itself |
| --- | --- |
| Background work pauses for the whole part, instead of 20 ms. Low-priority threads also pause before each kernel, and downloads and stored codes between blocks | During updates, the others' CPU in a typical part fell from 11 to 5 ms, and the queued time from 17 to 6 |
| New bases load their rows before the swap, if four times that memory is free | No part reads from disk. The peak rises from 1.74 to 2.25 B on such a PC |
| A search thread that wakes on the core of another one moves to a free core | Beside a background block of 4 ms: p50, p90 and p99 from 45, 55 and 64 to 42, 50 and 57 ms. Beside one of 35 ms: from 55, 65 and 71 to 49, 61 and 68. Alone: none (120 parts each, in turn) |

Long pauses could starve updates on a saturated line. Live parts therefore spend a credit of 1 s, which idle time refills
four times as fast. Above a duty cycle of 80%, background work gets 10 ms of every 25 at its low priority.

## Not built

| Option | Why |
| --- | --- |
| `SCHED_IDLE`, which the scheduler treats as an idle core | Such a thread may hold the GIL while another program takes its core, and it cannot return without a privilege |
| Pinning each search thread before it wakes | Measured: beside a busy process the median went from 54 to 50 ms, no better than moving after a collision. It also keeps threads from idle cores on a larger PC |
| Swapping first, and loading the rows between two parts | A shard's 1 GB takes 1.2 to 1.6 s on four threads, half of it in page faults. The gap is 0.45 s |
| Swapping first, with a faster search from disk | With cached files it takes 1.5 times as long, and its kernel alone 1.15 times. That misses the target whatever the reads cost |
