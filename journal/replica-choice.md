# Which replica gets a part

**Problem.** At 70% of the peak with one node paused, the worst 10 s had a p99 of 277 to 300 ms
against a target of 250. A client chose a replica at random, weighted by the utilization in its last
reply. A station sends 2 parts a second, so that figure says nothing about a queue that fills and
drains in 50 ms. In an overload, a node also had to receive 819 kB in order to refuse it.

## Simulation

`python experiments/dispatch_policies.py`: p99 in ms, with lines of 6 cameras that trigger together.
87.5% is what 70% becomes when one of five nodes fails.

| Nodes x threads | Search ms | Load | Random | **Probe 2** | Probe 3 | Probe 2, counted | One shared queue |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5 x 2 | 4 | 70% | 29 | 19 | 20 | 19 | 18 |
| 4 x 2 | 4 | 87.5% | 54 | 35 | 36 | 35 | 34 |
| 5 x 2 | 45 | 70% | 223 | 156 | 166 | 148 | 133 |
| 4 x 2 | 45 | 87.5% | 385 | 207 | 220 | 200 | 183 |
| 5 x 4 | 45 | 70% | 152 | 113 | 116 | 111 | 104 |
| 4 x 4 | 45 | 87.5% | 232 | 153 | 157 | 151 | 145 |

I expected the six cameras to see the same idle node and all go there, and planned late binding,
where a node grants a waiting client its next free thread. That is at best the shared queue, and two
plain probes already give 75 to 95% of its gain. Three probes are worse than two for exactly that
reason. Having a node count the other cameras' probes gains at most 5%.

## Probes, measured

`benchmarks/cluster_scoring.py`, clustered, 5 nodes of 2 cores, on an otherwise idle machine,
alternating a4089fa and 8b9d7ac, which adds only the probes. The first run of a4089fa also built the
banks and timed out.

| p99 in ms | Random | Probe 2 |
| --- | --- | --- |
| At 70% of the peak | 225, 132 | 70, 77, 67 |
| A node paused, worst 10 s | 183, 1,177 (41 refusals) | 110, 108, 111 |
| A node killed, worst 10 s | 251, 252 | 138, 87, 94 |
| Share of the peak served at twice the peak | 73%, 68% | 58%, 59%, 53% |

A client probes only while its requests spend over 20 ms on the nodes, and longer there than on the
network. So a lightly loaded cluster pays nothing, and a WAN pays no second round trip.

## The overload got worse

I had expected probes to settle the overload, since a refusal no longer moves a part. The steps
below ran on 3 nodes that share 2 cores, with 400,000 rows, a peak of about 340 parts/s, and 700
offered by 350 stations that all start at once. One run each, and each row includes those above.

| Change | Served /s | Timeouts of 5 s | Median refusal | Route requests |
| --- | --- | --- | --- | --- |
| Probes | 289 | 7,075 | 5.7 s | 2,312 |
| A hedge or failover probes first; a refusal requests no route | 330 | 5,577 | 5.0 s | 5,529 |
| The backlog includes the event loop's lag; a late request waits 2 s, not 0.5 s, to request a route | 302 | 2,361 | 1.0 s | 2,951 |
| **16 listeners on the one socket**, and abandoned connections return to the pool | 362 | 0 | 0.05 s | 1,118 |

The first two changes treated symptoms. `ss -ltn` showed the cause: 500 to 1,000 connections in each
node's accept queue. The event loop accepts one connection an iteration, and an iteration of a busy
node takes tens of milliseconds. A client with a waiting connection saw a silent node, and opened
another. The two parts of the last row were not measured apart.

The lag stays in the backlog because a fast search leaves the event loop as the bottleneck. The
search queue is then never full, and parts wait in the sockets, where nothing counts them.

On the idle machine, with 1M rows, alternating c0b1f03 (which already pools connections) and cb091c5
(the other changes):

| | Before | After |
| --- | --- | --- |
| Peak, parts/s | 774, 1,139, 1,146 | 1,214, 1,200, 1,220 |
| Served at twice the peak | 801, 848, 778 | 1,193, 1,303, 1,255 |
| Median refusal, ms | 828, 1,594, 1,754 | 9, 8, 8 |

## Open at 0.1.0

[scoring-queue.md](scoring-queue.md) follows these up.

- One of three final `clustered` runs missed 100 ms, and refused 138 parts with a node paused. Its
  parts per core-second fell from 104 at the peak to 86, so 70% of the peak was probably 85% of what
  the shared host then gave. I did not confirm that.
- On `overlapping`, a paused node gives a p99 of 830 ms. The likely cause is the hedge delay, which
  is 2.5 times a latency that includes queueing. A probe of the node that holds the part would show
  a pause much sooner.
- I lowered the slice for splitting a search over threads from 25 to 15 ms, expecting a 45 ms search.
  It takes 60 to 90 ms, so it now uses four threads, at 15 to 25% more CPU time. The two values were
  not compared.
- `benchmarks/interfaces.py` now gives 1.2 ms for one patch and 0.9 s for a command, against 0.6 ms
  and 0.3 s before. Library imports dominate the command, so the host may be the cause. The two
  commits were not timed alternately.

## A machine that is slow outside of its workers

In [the fleet's runs](fleet-smaller-replicas.md), the banks with a p99 above 150 ms were on machines that lost 1 to 2 cores to their host. Such a
node reports an ordinary utilization, so it kept its share of the parts. A client now remembers each node's recent peak of latency over
its usual latency, and divides the node's weight by the fourth power of that. The peak decays within about 15 s, so a node that gets no parts is tried again.

Half of 24 load machines ran each client at the same time, at 1,440 parts/s for 60 s. Their p99 was 69 to 86 ms without this, and 59 to 72 ms
with it, except for 106 ms on one load machine that itself lost 0.8 cores. No other exponent or half-life was tried.
