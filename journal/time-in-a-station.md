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
   threads on one core and leaves the background thread its own, which costs 25 to 30%. A block of a few ms is enough: the
   two threads stay together after it has ended.
4. **A slower machine.** The slowest quiet parts ran throughout, and only took more CPU time.

## Changes

| Change | Gain by itself |
| --- | --- |
| Background work pauses for the whole part, instead of 20 ms. Low-priority threads also pause before each kernel, and downloads and stored codes between blocks | During updates, the others' CPU in a typical part fell from 11 to 5 ms, and the queued time from 17 to 6. That run also had the next change, which concerns a tenth of those parts |
| New bases load their rows before the swap, if four times that memory is free | No part reads from disk. The peak rises from 1.74 to 2.25 B on such a PC |
| A search thread that wakes on the core of another one moves to a free core | Beside a thread that hashes 8 MB: p50, p90 and p99 from 45, 55 and 64 to 42, 50 and 57 ms. With 64 MB: from 55, 65 and 71 to 49, 61 and 68. Alone: none (120 parts each, in turn) |

Long pauses could starve updates on a saturated line. Live parts therefore spend a credit of 1 s, which idle time refills
four times as fast. Above a duty cycle of 80%, background work gets 10 ms of every 25 at its low priority.

## After

I advanced the stored bank until a compaction was prepared, so that the first update adopts it. Release 0.5.0 built
its own bank from the same rows. [The benchmarks](runs-before-0.6.md#scoring-at-the-station) have each run. The first
two runs of 0.6.0 alternated with 0.5.0. The third was void, since a test suite took the cores (p99 of 174 to 267 ms, with
460 to 570 ms of queued time). Its repetition, 20 minutes later, had the annealed leaves too, and is the table below.

| | Parts | Verdict | Before the search | Search | After it | Running | Queued for a core | Others' CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Quiet, typical | 631 | 38.1 | 1.0 | 35.9 | 1.2 | 141 | 1 | 0 |
| Slowest 1% | | 56.6 | 1.0 | 54.4 | 1.2 | 190 | 21 | 3 |
| During updates, typical | 125 | 39.7 | 1.1 | 37.4 | 1.3 | 144 | 3 | 3 |
| Slowest 1% | | 56.9 | 2.5 | 52.4 | 2.0 | 164 | 26 | 27 |
| During syncs, typical | 97 | 39.1 | 1.8 | 35.6 | 1.8 | 135 | 6 | 9 |
| The slowest | | 100.9 | 1.1 | 98.3 | 1.4 | 230 | 23 | 15 |

The limit is now a quarter of the running time. A typical verdict takes 1.08 times that, and 1.10 to 1.16 beside background work.
**The p99 misses 50 ms by 2 to 16.** What stands in the way:

- **The search's own CPU time.** Of 24 parts over 50 ms in the updates' run, 17 had no background work. Most of those ran for 180 to
  210 ms instead of 141. Harder parts and busy sibling cores both do that, and I did not separate them. Eight were also
  queued for 9 to 43 ms, behind other processes or each other. A p99 of 50 needs
  about a tenth less.
- **Blocks that cannot pause.** Samples of the stacks found NumPy's sorts and searches over all row IDs at a compaction,
  the deletion of an old base, and an approval's write to SQLite. Each takes one core from one or two parts.
- The slowest part of the syncs neither ran nor was queued for a third of its threads' time. I did not find out why.

**Around the search,** on 20,000 rows, in median ms: the check of the values 0.18, the whole-part check 0.27, the audit record
0.28, the removal guard 0.04, 100 known defects 0.28, and 0.9 spread over everything else. Channels add no step to a verdict.
The guard, the defects and the record are thus 1.6% of a verdict on 2M rows, but 9% on that small bank.

## The interfaces

[The table](runs-before-0.6.md#interfaces) has the gaps to the bare search.

| Gap | Cause | Outcome |
| --- | --- | --- |
| HTTP with 19 MB parts: 49 ms | The body exceeded glibc's limit for reused buffers, so the node zeroed new pages for 13 ms of each request | The limit is 24 MiB. The gap was 21 ms in a later run, and the node's page faults fell from 110 a part to 3 |
| `Client` with those parts: 30 and 42 ms in two runs | Copies, TLS and the check of the values explain about 10 ms. Plain HTTP is now faster | Open |
| A node with a short search: 10 ms | It gives an idle worker only to every 15 ms of a search | Left: that keeps the CPU time of a part low |
| `refbank score`: 0.5 to 0.7 s | Imports, of which four fifths are other libraries' | Left. One call scores a whole batch |
| Rows on disk, with cached files: 1.54 times | The kernel takes 1.15 times as long, and then 15,000 rows are read in 17 to 19 ms | Open. One kernel for lookup, read and checksum should give about 1.35 |

With `resnet50` on four threads, a tile's JPEG took a median of 14 ms in the extractor alone, 21 through `Station`, 27 with the
heat map and 16 through the service, one after the other on a noisy machine. A camera's 5 megapixels add 8 to 43 ms of
decoding for JPEG and PNG, 6 to 13 of resizing, and 59 to 77 for a heat map, half of which is PNG's row filters. No bank
of 10M rows fitted the machine's share.

## Not built

| Option | Why |
| --- | --- |
| `SCHED_IDLE`, which the scheduler treats as an idle core | Such a thread may hold the GIL while another program takes its core, and it cannot return without a privilege |
| Pinning each search thread before it wakes | Measured: beside a busy process the median went from 54 to 50 ms, no better than moving after a collision. It also keeps threads from idle cores on a larger PC |
| Swapping first, and loading the rows between two parts | A shard's 1 GB takes 1.2 to 1.6 s on four threads, half of it in page faults. The gap is 0.45 s |
| Swapping first, with a faster search from disk | With cached files it takes 1.5 times as long, and its kernel alone 1.15 times. That misses the target whatever the reads cost |
