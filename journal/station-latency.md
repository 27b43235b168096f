# A station's time around the search

## Problem

A station of 4 cores had a p99 of 77 to 89 ms on 2M real rows. The target is 50 ms, also during updates and its own sync.
This entry covers all but the search kernel. **The target was measured only [later](time-in-a-station.md).** The four cores were shared, at a load average
of 12 to 130 on 32, so only CPU times and ratios within one run mean anything. The kernel was that of release 0.5.0.

## The overhead

`benchmarks.replicas.station --features-directory BANK` alternates the station with the bare search, part by part.

| Rows | Release | CPU ms: station; bare | Median ms: station; bare |
| --- | --- | --- | --- |
| 480,000, three runs | 0.5.0 | 117; 114, and 114; 111, and 123; 121 | 33; 31, and 33; 30, and 36; 34 |
| 192,000 | 0.5.0 | 75; 71 | |
| 192,000 | Now | 66; 64 | |

The station adds 2 to 4 ms, and keeps 3.4 to 3.5 of 4 cores busy. So it was left alone: the steady p99 is the search's.

## The sync

A live part pauses a sync's searches of the replica, but not its selection, whose four threads had only a lower priority.
Their searches now run in slices of 2 ms, and wait up to 20 ms for a live part between two. Beside a selection of 16,384
of 56,000 real rows, in three alternating runs:

| CPU ms of the selection | Before | Now |
| --- | --- | --- |
| In 40 ms with a live part | 35 to 45 | 12 |
| In all | 2,900 to 3,500 | 3,000 to 3,600 |

Two more changes come from reading, and were not measured by themselves. SQLite copied each stored array, of up to 128 MiB,
while it held the GIL; `blobopen` releases it. And the risks of all covered patches were ranked in a Python loop.

**The whole sync shows no gain yet.** While it ran, the process used 20 ms more CPU during a part, against 18 ms in release
0.5.0, in one run each. A part then took 70 to 90 ms, so it outlasted several waits. Approvals, index builds and the
polling of paused searches are the other suspects. The next step is that run on four quiet cores.

Replica updates were not changed. The known cause of their slow parts is that rows come from disk after a compaction.

## Exact distances above a floor

`exact_above_share` passes a share of the threshold as the search's sufficient distance, and keeps the bounds.

| Choice | Reason |
| --- | --- |
| A share, not a distance | The threshold changes with each version |
| A part with no patch above the floor gets a second search, for its largest distance | The score and the audit record then equal the full search's. The other bounds are clipped to that score |
| The search is repeated if its version's threshold is lower than assumed | The removal guard takes a named row as proof of a cover, which needs a floor within the threshold |
| With a node of release 0.5.0, the client asks for all distances | That node refuses the parameter, and an exact distance is a bound too |

On 192,000 real rows, with the modes taking turns on 60 good parts, a share of 0.7 was 4.2 times as fast as all distances
in the median. `top_count=1` was 5.6 times as fast, and `above_threshold_only` 23 times.
