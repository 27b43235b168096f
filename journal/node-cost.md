# What a real part costs in a node

**Problem.** A node spent 1.3 to 1.7 times the CPU of a bare index, and its p99 on real features was 250 to 335 ms
even when idle. Release 0.5.0 also seemed slower than 0.4.0 on `clustered`.

## Where the factor goes

`benchmarks.scoring.node_cost` on 16 virtual Zen 3 cores with AVX2, two rounds. The bank has 500,000 real rows, so
that a part costs about what 2M rows cost with AVX-512.

| CPU ms a part | | Step |
| --- | --- | --- |
| One index, one thread | 95, 102 | |
| One index, separate searches on all cores | 130, 123 | Busy neighboring cores: 1.28 |
| Two shards, likewise | 141, 131 | Shards: 1.07 |
| Two shards, the workers, a line at a time | 152, 149 | Shared searches: 1.11 |
| A whole node at 24 parts/s, on other parts | 162 | Receiving takes 1.8 ms |

So the workers take 1.19 times one index at equal load, for a target of 1.15. On 8 shared Xeon cores with 2M rows
and the search of 0.5.0, that ratio was 1.04. Most of the old factor is the machine's: its virtual cores share physical ones.

A line takes 68 ms, where separate searches on 16 cores would allow 48. The workers are 83% busy meanwhile; the
likely cause is their sleeps between a search's steps. The p99 is then arithmetic: two lines that overlap need
135 ms. The node had a p99 of 127 ms at 24 parts/s, and 157 at 48.

## Tried and dropped

In one process at 36 parts/s, two rounds of 5 s. No default changed.

| A search gets one worker for this much of its time: before later parts; from idle workers | Mean, ms | p99, ms |
| --- | --- | --- |
| **25; 15 ms** | 63, 61 | 119, 108 |
| 25; 4 ms | 61, 58 | 109, 113 |
| 8; 4 ms, which gives all 16 workers to one part | 76, 71 | 146, 135 |

Wrong guess: that one part at a time on all cores shortens the tail, as it does in an ideal queue. A cluster with
that setting on Python 3.11 had a p50 of 87 ms, and a free-threaded one without it 59. A search would first
need fewer steps at which its threads wait for each other.

## Release 0.5.0 against 0.4.0

`clustered` on 8 Zen 3 cores, on copies of one bank, in two alternating pairs:

| | CPU ms at 600 parts/s | At 800 | p99 at 600 | At 800 |
| --- | --- | --- | --- | --- |
| 0.4.0 | 8.9, 8.0 | 7.6, 7.3 | 165, 114 | 271, 114 |
| 0.5.0 | 8.8, 8.7 | 7.3, 7.6 | 128, 91 | 272, 263 |

The differences are within those of one release's runs, and the diff adds only a few lookups to a part's path. At
800 parts/s, these cores are 75% busy, and one stall decides a trial. The later code on Python 3.11 took the same CPU as
0.5.0 (7.8 and 7.1 ms), but had the worse p99 in the one pair that was run: 109 and 468 against 81 and 303. In another run
it refused 12% at 800. Both were the first start on a directory of 0.5.0. [It was one](time-in-a-node.md#the-p99-against-release-050), at the start only.

## Failures at the peak

Three free-threaded nodes of 8 cores, on the same real bank, at 25 parts/s. No rate held 100 ms there, so that is 70% of
the highest tried rate, whose p99 was 138 ms. No part was refused. The worst 10 s had a p99 of 193 ms with a paused node,
164 with a killed one, and 172 during a compaction. Nothing had to change for that.
