# Placement under load

**Problem.** 20 s into the first full-fleet run, one of 28 scoring machines was 75% busy while
another held nothing, and at least six were downloading a bank of 2.5 GB. The client's p99 was 432 ms
in the first 30 measured seconds, twice its later value.

Two causes. Load decided the order in which all replicas were placed, so each new load figure moved
banks that were not busy. And load counts only the searches' time, but a machine spent twice that:
8 ms a part in the scoring threads, 3 ms in the event loop with TLS, and 7 ms in the virtual network.

## Options

Each planner ran on 28 nodes with room for 3 banks each, and 30 part types whose Zipf load rose in
four steps, with 15% noise. Then each node in turn was removed.

| Planner | Banks copied as the load rises | Busiest node's search share | Most copies after one node's loss |
| --- | --- | --- | --- |
| Rendezvous hashing, bounded by load and memory | 26, for 3 more replicas | 0.27 | 9 |
| Configured replicas ignore load; load only adds replicas | 8, for 6 more | 0.20 | 12 |
| Also: loaded replicas keep their memory | 8 | 0.20 | 4 |
| **Also: a node that holds an added replica stays eligible** | 8 | 0.20 | 9; at most 4 for 25 of 28 nodes |

The second row surprised me: with memory tight, a lost node's replicas took the room of other banks,
which displaced others in turn. The last row copies more after a few losses, but without it, rising
load moved added replicas from one node to another.

A new node still takes over the banks that rank it first, because it has free memory.

## Cost

The plan runs on the event loop. Skipping the sort when the first candidate fits, and recomputing
utilizations only after a change, cut a plan from 13 to 4 ms at today's size, and from 280 to 140 ms
for 150 nodes and 100 part types. At that size it belongs in a thread.
