# The fleet's bottleneck as it moved

The current figures and the machines are in [the fleet's page](runs-fleet.md). Separate machines
were scarce, so each figure is from one run, and several changes often share a run.

| Full fleet | p50 | p99 | Server cores | Freshness p99 |
| --- | --- | --- | --- | --- |
| First run: 45 storage machines of 4 cores, 12 load machines | 48 ms | 240 ms | 28.7 | 422 s |
| Second run: 30 storage machines of 5 or 8 cores, 20 load machines | 25 ms | 78 ms | 20.9 | 181 s |
| Third run: groups of 5 instead of 3, and the changes of sections 6 and 7 | 27 ms | 62 ms | 20.3 | 169 s |

No run refused a part. In the second, search changes cut the scoring nodes from 20.8 to 15.8 cores; the rest
came from cheaper merges and fewer storage nodes, which use about 0.05 cores each when idle.

## 1. Placement

Rising load moved banks between busy nodes. See [placement](fleet-placement.md).

## 2. The simulator

Even idle part types had a p99 above 100 ms, while their nodes reported about 30. I suspected the
hosts' stolen time, then TCP's pacing. `benchmarks/network_floor.py` sends the same schedule with
plain TCP and no search. Its p99, over 12 load machines:

| | p99 |
| --- | --- |
| The 6 stations of a line on one load machine | 113 to 341 ms |
| A line spread over 6 machines | 28 to 66 ms |
| The same, at a third of the rate | 28 to 52 ms |
| The same at the full rate, with CUBIC instead of BBR | 35 to 71 ms |

So the tail was 5 MB leaving one machine at once. Real stations have a link each, and the simulator
now spreads a line. This changed the measurement, not the product; the nodes see the same bursts.

## 3. The root of the busiest merge

180 uploads to one part type took 290 s at the root, on 1.3 of 4 cores. Each repair round ran the
greedy selection over all uncovered vectors and then discarded most of it. With that fixed, and on 8
cores, the root takes 102 s. The tree takes 16 s, and the two copies of the rewritten bank, to the
group and then to the replicas, 25 s each. I did not overlap those two: the replicas would then all
fetch from the merging node alone.

## 4. Hedges past the peak

Eight 2-core nodes served 479 of 479 parts/s, 523 of 575, and then 13% of what was offered. An
attempt that timed out never raised the client's latency estimate, so each part went to every
replica. I made further hedges back off, and thought that this was the whole cause. It was not: on
4-core nodes, 864 stations then got no answer at all.

## 5. TLS handshakes

In that state the nodes received 8 MB/s in all, and each event loop used a full core. Every hedge and
timeout closed a connection, and a new one cost the node 3.6 ms. Stations also connected to all 8
replicas in their first seconds, and asked a random node for each route.

| 8 nodes, all stations starting together | 384 stations: p99 | 528: served, p99 | 672: served | 864: served |
| --- | --- | --- | --- | --- |
| Hedges back off | 643 ms | 98.5%, a miss | 72% | 0% |
| Also: cancelled requests keep their connections; routes come from one node | 858 ms | 99.4%, 4.0 s | 86% | 19% |
| Also: a client prefers replicas that it has used | 109 ms | all but 3, 644 ms | 97% | 86% |

The last two figures for 864 stations lack one of the six load machines. I expected the most from the
second row, but the two lines of the third did more: they avoid handshakes instead of saving them.

## 6. Handshakes again, at a shift change

That was not enough. A new client paid two handshakes within its first part, one for the route and one
for the replica. So the part was late, the hedge paid another, probing began and paid more, and a busy
replica's low weight made unconnected ones look attractive. 384 stations of one part type restarted on
8 machines, alternating the first two clients against the same nodes:

| Worst p99 of 10 s; parts refused | First part 5 s after the start | First part at once |
| --- | --- | --- |
| 0.1.0, which connects with its first part | over 5 s, 1.9 s, 1.7 s; 845, 1, 0 | The same code path |
| A station connects to 3 replicas when it opens | 250, 154, 241 ms; 0 | 4.6 s and worse; 34, 124, 104 |
| Also: parts prefer connected replicas, other handshakes run in the background, a first request is hedged 0.5 s later, and route requests are shared and jittered | 167, 172 ms; 0 | 1.1 s, 2.9 s; 0, 11 |

The last row also cut the p99 before the restart from 78-95 ms to 60-73 ms in the runs that I broke
down: one part in 100 had been going to an unconnected replica. I took its remaining 170 ms for an
effect of the restart, but those seconds are also the slowest when the stations resume 5 s earlier.
The schedule's lines probably coincide there. That row still had a bug, which a test of hedging found:
a client without any connection opened a second one in the background.

Not done: forcing X25519 would make a handshake 9 times cheaper on these machines, whose OpenSSL
configuration prefers P-384. That choice belongs to the administrator, and a fixed group would also
exclude post-quantum ones. Session tickets do not survive a station's restart, and TLS 1.3 repeats
the key exchange anyway; disabling them saved only 3%.

## 7. The event loop, and copies

A faster search made a node's event loop its limit, which placement did not count; see
[placement](fleet-placement.md). The busiest part type now has 8 replicas instead of 5. Its burst took
169 s: 22 s until the last uploads were in the tree, 57 s at the root instead of 102, 37 s to copy the
rewritten bank to four nodes instead of two, and 53 s to the replicas. So copying is now the larger half.

## 8. The simulator again

With 8 load machines, 8 scoring machines served 1,354 and 1,535 of 1,633 parts/s, and 945 of 1,919:
3.2 times the rate of two machines at best. The simulator's own delay had a p99 of 0.6 to 1 s. With 17
load machines it was 5 to 13 ms, and the same nodes served 1,633 and 1,791. The host also took a third
of one scoring machine's time in the first of those runs, and almost none in the last.

The first 200-node run with early connections failed likewise. Half of the load machines were not ready
in time. On the others, 360 stations in each process connected as the measurement began, and 51 parts
timed out. The simulator now spaces those first connections, and the scenario warms up for 60 s.

## What is left

- At the peak, a 4-core machine spends about 8 ms on a part in refbank and 4 ms in the network.
- Hundreds of stations that send their first part without a pause still get refusals.
- `overlapping` fell from 10.4 to 3.0 cores for 48 parts/s with the new search. That is still 56 ms a
  part on the scoring nodes, well above its figure on one idle core.
- A compaction does not check for disk space first. Three at once filled a group's disks; it backs off
  and tries again.
