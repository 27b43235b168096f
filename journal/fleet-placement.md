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

## A restart of all nodes ran them out of memory

To upgrade the fleet between two runs, I restarted all 28 scoring nodes together, and the storage
nodes a minute later. Within minutes each had begun to fetch 12 to 25 of the 30 banks, disks were
full, and the kernel had killed 19 nodes. No local test had shown it, because there every bank fits
on every node.

I had assumed that a plan within the memory budget keeps a node within it. But the nodes finished
compiling one by one, each changed the plan, and a node keeps a bank until its new replicas have it.
It therefore held the union of many plans. The changes:

- A node that is still starting counts in the plan, so the first ready one gets only its own share.
- A node starts no load that would take it above 1.25 times its budget. I tried 1.6 first, and two
  nodes still died, though a programming error in that attempt disabled the next rule.
- A node that is blocked drops surplus banks at once, if a node that ranks before it serves them.
- At most 4 added replicas are pending. In a simulation of overload with loads of 5 to 25 s, that
  took 84 loads instead of 96 to reach 81 replicas from empty nodes, and 108 instead of 135 from
  random ones. At normal load it took 69 instead of 68, and 117 instead of 99.
- Caches of part types that a restarted node never opened are now deleted too.

With all of them, a restart of every node had two replicas of each bank after about 30 s, and the
largest node that I sampled used 11 GB. The kernels were cached in that restart, so it was milder
than the first; `tests/server/test_shard_host.py` covers the slow start.

That was not enough. In the failure run, a node with four banks loaded rewritten versions beside the
old ones, ran down to 0.2 GB and died; two others came within 0.5 GB. The estimate counts neither
drafts nor superseded versions. Rather than estimate those too, each load now checks the machine's
available memory, unloads superseded versions if it is short, and otherwise fails and is retried.
On a machine where another process left 5 GB free, a node with three assigned banks loaded two shards,
postponed the others with 2.4 GB left, and stayed up.

## A faster search left a busy part type with two replicas

In a rehearsal with 180 stations and 6 scoring machines, I destroyed one. 31 parts were refused, and
the worst 10 s had a p99 of 834 ms, although the node's queue had just been made longer. The busiest
part type had 157 parts/s and two replicas. Load counted only search time, which had fallen, but the
survivor's limit was its single event loop, at about 165 parts/s. On machines with more cores it would
have been worse. I had blamed the two refusals of the first failure run on the client's retries.

Load is now the larger of the share of the cores and the share of the event loop. That adds more
replicas, and exposed how unstable their choice was. I simulated the fleet on 28 nodes with three
sets of names, and removed one node at a time until the plan converged:

| Planner | Most parts/s on a survivor | Banks copied after one loss |
| --- | --- | --- |
| Load includes the request rate (4 shards, 10 losses each) | 81 to 88 | 5 to 50, typically 28 |
| Also: loaded replicas that are still worth having come first (2 shards, 28 losses) | 84 to 111 | 0 to 12, typically 4 |
| **Also: no replica for less than 8% of a node, instead of 5%** | 92 to 111 | 0 to 14, typically 3; up to 3 fewer replicas |

In the full fleet, the busiest part types then had 8, 4 and 3 replicas. Destroying a machine refused no
part, and the worst 10 s had a p99 of 98 ms instead of 205. That run also had the longer queues.

## A rolling restart copied every bank

A stopping node left the plan, so others began to download its banks, 2.5 GB each, while it needed
5 s to return. It now stays in the plan for 30 s if others serve its shards.

One bank then had a single replica for 70 s. My explanation: the plan depends on what is loaded. The
other nodes remembered what the restarted node had held, but that node did not, so each side waited
for the other. A node now saves its last state. Restarting 7 local nodes with tight memory copied 3 of
18 replicas and took 62 s without that file, and copied none and took 33 s with it.

## With rows on disk, each finished load changed the plan

Once nodes could exceed their budgets, a simulation needed 56 loads to add 13 replicas. I suspected the
utilization threshold, but the larger cause was that the plan was recomputed from the hash order. A new holder changed which
replicas kept their memory, the freed room attracted another bank, and a node's arrival changed the
overcommit factor of all nodes. A load in progress counted for nothing. Now:

- A bank stays where it is loaded, loading, staged, or stored on a restarted node's disk. The fullest holder drops a surplus replica.
- A missing replica goes to the first node in hash order with room in its budget, and otherwise to the emptiest. That replaces the
  cluster-wide factor.
- An idle bank moves only to a node that stays clearly emptier, with at most 4 loads pending.
- The threshold was 0.25 for the table below; [on real machines](fleet-smaller-replicas.md#run-g-two-replicas-on-slow-machines) it became 0.125.
- A surplus replica no longer waits for those that are added for load.

`experiments/placement_convergence.py` gives these means of five sets of names, as loads (replicas gained), before and after.
Its nodes plan on states that are up to 2 s old.

| Nodes | 1,440 parts/s arrive | A node is lost | A node joins | Most banks on a node |
| --- | --- | --- | --- | --- |
| 16 of 4 cores | 18 (15); 15 (14) | 22 (12); 7 (6) | 28 (0); 5 (3) | 6.6; 5.6 |
| 12 of 5 | 19 (16); 13 (11) | 7 (7); 8 (8) | 73 (3); 7 (2) | 8.2; 7.0 |
| 8 of 8 | 7 (7); 9 (8) | 8 (8); 7 (7) | 32 (2); 8 (1) | 11.0; 10.2 |
| 12 of 4 | 24 (19); 13 (11) | 6 (3); 11 (10) | 96 (9); 6 (2) | 7.6; 7.2 |

## A paused node took itself for the only survivor

Found by reading, after a run that never recovered from a pause. When a process resumes, every peer's state has expired, and it plans
before the first heartbeat returns. It assigned every bank to itself, and started as many downloads as its disk allowed. A node whose
parents were late for 5 s did the same. A node now keeps its last assignment for 2.5 s after such a pause, and for the first 10 s without a voter.
