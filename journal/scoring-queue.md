# A node's scoring queue

Release 0.4.0 replaced this mechanism; see [node-workers.md](node-workers.md).

**Problems at 0.1.0.** The full fleet refused 2 parts just after a machine was destroyed, although
the surviving replica had spare cores. An idle cluster refused a part after all its nodes had been
paused for 5 s. On `overlapping`, a paused node gave a p99 of 830 ms, and a killed one 355 ms.

**Method.** To compare policies on 5 busy cores, I replaced the search with a sleep of 40 or 80 ms,
plus 6% for each further slice. The nodes (5 of 4 threads), clients and phases were those of
`benchmarks/cluster_scoring.py`. One run each; each row includes those above.

| | p99 at 70% | Paused, worst 10 s | Killed, worst 10 s | Served at twice the peak | Refusal p50, p99 |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 120 | 306 | 257 | 95% | 631, 1,856 ms |
| Bursts queued, slices in order of arrival, retries for 1 s (86d4b24) | 117 | 340 | 377 | 95% | 310, 3,119 |
| A failed node is not probed | 110 | 175 | 191 | 89% | 1,290, 4,180 |
| A hedge waits for its target's backlog; retries for 0.5 s again (b8ac267) | 117 | 175 | 174 | 98% | 3, 1,118 |

The last run also had a third load process, which explains part of its faster refusals.

## A burst is not an overload

The backlog is an estimate: patches times a moving average of the seconds per patch. One stall of
300 ms on four threads raised a 5 ms estimate to 180 ms, after which 8 parts filled the queue. A
sample now counts as at most 3 times the estimate, and the estimate falls at once to 3 times a
sample.

A single limit cannot both absorb a burst and keep an overload's queue short. A node now queues
0.8 s of work until its backlog has exceeded 0.15 s for about 1.5 s, and 0.3 s from then on.

Longer retries in the client were the obvious fix. They only made an overload's refusals slower.

## The paused node

I had blamed the hedge delay, and planned keep-alive frames so that a client would see a pause at
once. That was wrong: only the few parts in flight wait for a hedge, under 1% of a 10 s window.

The cause was the choice of the two nodes to probe. A utilization older than 5 s counts as 0.3, so
the silent node had 150 times the weight of a survivor at 87%. It took one probe of nearly every
part, and the survivors were in effect chosen at random. A failed probe now penalizes its node, and a
node with an unanswered probe goes last.

The longer queue also accepted hedges that the short one had refused, which doubled the work at the
start of an overload. A hedge now first waits as long as its target's backlog.

## With a real, fast search

`cluster_scoring.py` on 1M `clustered` rows and an otherwise idle AMD EPYC Zen 3, alternately:

| | 0.1.0 | 372bf44 |
| --- | --- | --- |
| Peak, parts/s | 1,178, 1,239, 1,188 | 1,358, 1,195, 1,437 |
| p99 at 70% of that peak | 52, 56, 49 | 58, 67, 70 |
| Paused, worst 10 s | 116, 278, 105 | 320, 113, 159 |
| Killed, worst 10 s | 85, 209, 232 | 561 (5 refused), 63, 83 |
| Served at twice the peak | 104%, 95%, 101% | 88%, 94%, 97% |

The host's speed varies more than the two commits differ. In the worst run, 951 parts/s at 124 for
each core-second needed 96% of the 8 surviving cores.

## Splitting a slow search

`python experiments/split_policies.py`, for a 60 ms search: p50 and p99 in ms, and relative CPU time.

| Slices | 5 nodes at 70% | 4 nodes at 87.5% |
| --- | --- | --- |
| Never split | 72, 152, 1.00 | 86, 197, 1.00 |
| One for each idle thread (0.1.0) | 66, 151, 1.03 | 89, 198, 1.01 |
| Always 2 | 48, 131, 1.06 | 76, 187, 1.06 |
| Always 4 | 50, 142, 1.18 | 2,207, 4,042, 1.18 |
| 2 while the backlog is under one search | 49, 154, 1.05 | 77, 199, 1.04 |
| **One for each idle thread, at least 2** | 51, 131, 1.08 | 77, 188, 1.06 |

Splitting only over idle threads does nothing for the tail, since the slowest parts are those that
found none. Slices now wait in the same queue as whole searches. The real nodes gained less than the
simulated 13%: 120 to between 110 and 117 ms.

I also simulated clients that split a part over 2 or all 5 nodes (p99 121 and 131 ms), and a perfect
choice of the shortest queue (120 ms). Even with a quarter of the splitting overhead, the best
policy gave 93 ms. So with lines of 6 cameras on 20 cores at 70%, the p99 is at least 1.5 searches,
and about 2 in practice. Only a search of under 50 ms can hold 100 ms there.

## With a real, slow search

`cluster_scoring.py` on 2M `overlapping` rows and 20 server cores of that Zen 3 (AVX2), alternately.
The newer commit also has a faster search, so compare each failure with the p99 above it.

| | 0.1.0 | 1da685b |
| --- | --- | --- |
| One thread, parts/s | 7.2, 7.4, 6.7 | 16.8, 19.9, 18.9 |
| Parts per core-second at 70%, and at the peak | 4.1, 4.2, 4.3; 4.6, 4.3, 4.2 | 10.0, 10.5, 9.4; 11.1, 12.7, 11.6 |
| p99 at 70% | 602, 549, 556 | 216, 224, 231 |
| Paused, worst 10 s | 1,422, 1,398, 1,414 | 329, 289, 316 |
| Killed, worst 10 s | 701, 681, 930 (1 refused) | 273, 525 (2 refused), 211 |

Those runs cut a search into slices of at most 30 ms, mostly four, and a part cost 15% more at 70%
than at the peak, where it has one or two. A third slice now needs a search of 120 ms.

## Limits

These explain the misses in [runs-scoring.md](runs-scoring.md).

- **`overlapping` misses 100 ms.** With 20 busy virtual cores, a part costs 48 to 51 ms of CPU time,
  against 28 to 34 ms for one thread on one index. Two shards, two slices and the shared host all add
  to that; I did not measure them apart. The p99 is 3 such parts, where the simulation gives 2 at 70%
  utilization. But 70% of the peak used 85% of the cores: an overloaded node stops splitting, and
  serves 24 to 26 parts per core-second instead of 20 or 21. After a failure, the survivors ran at 96%,
  so any slowdown of the host refuses parts. One of the two runs did; a fault campaign was running on
  the machine's other cores around then. Not splitting a 40 ms search at all was not tried.
- **Its memory is 1.35x.** The index takes 1.21x. The other 0.3 GB includes the interpreter with
  Numba, each thread's workspace and the retained versions.
- **Publication raises the `clustered` p99 by up to 1.83x**, to 97 ms. Merges run at the lowest
  priority, but each replica indexes the delta on one of its two cores, and all do so at once. That
  cause is inferred; staggering the replicas was not tried.
