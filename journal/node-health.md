# One table of node health

**Problem.** The client had six failure detectors, each with its own state and constants: penalties
that doubled, the silence watcher of HTTP calls, the circuit breaker, unresponsive queue probes,
lagging replicas, and a latency estimate that late hedges inflated. None told the others. A gateway
kept a set for each caller, for good, so each caller waited anew for a paused node.

## Design

One record for each node holds its last outcome, and the age of its oldest unanswered probe. Its
status is a function of those and the time. Every request and probe updates it.

| Decision | Before | Now |
| --- | --- | --- |
| A failed node's return | A part tested it when its penalty ended | A probe tests it; no part goes there first |
| Hedges | Every replica in turn, each after 4 times the delay | Two responsive nodes at most; a third only if one is silent |
| A lagging local replica | Avoided for 2 s | No state: a request that it has refused may leave the site |
| An overload | Penalized the node, separately for each caller | No failure; that caller probes first for 2 s |
| A sole replica | Probed before each slow part | Probed only after a refusal |
| HTTP calls | A random endpoint each | A connected one, so a station opens with fewer handshakes |

## Not done

I planned to probe the node that holds a late part at once, to see a pause sooner. Its connection
carries one request at a time, so that probe costs a TLS handshake, exactly when a busy node can least
afford one. The two-replica probe finds a paused node before a part is sent, and cheap searches are
hedged after 70 ms anyway.

## The two-replica probe stays

`experiments/client_in_virtual_time.py` runs the real client on five simulated nodes, with lines of 6.
p99 in ms before a pause of one node, and in the 10 s after it; means of five seeds.

| Search on a whole node; load | 0.3.0 | One table | One table, no probes |
| --- | --- | --- | --- |
| 5 ms; 60% | 53, 119 | 54, 118 | 56, 138 |
| 12 ms; 50% | 90, 114 | 85, 111 | 100, 202 |
| 25 ms; 30% | 142, 142 | 149, 139 | 155, 264 |
| 25 ms; 50% | 145, 179 | 143, 177 | 172, 345 |

A station sends 20 parts in 10 s, so the one part with which it finds a paused node decides the p99.
A probe finds it for 3 ms. The table itself gains nothing here; it does the same with less.

`benchmarks/client_faults.py` on three real one-core nodes, 200,000 `overlapping` rows, 24 parts/s.
The host's load was 20 to 78 on 32 cores, and quiet runs alone varied from 169 to 443 ms. Worst 10 s
with a node paused, alternating: 0.3.0 224, 321, 281; one table 297, 209, 240; no probes 294, 277,
584. No run refused a part.

## A restart of all stations

I expected the table to settle this. It made it worse: 25 connections for each of 378 stations
instead of 20. Every sign of slowness opened a connection: a probe of the slow node, a hedge, a probe
of all nodes, and a second stream for the next part. Each made the nodes slower.

Now a handshake that takes over 0.1 s starts a cooldown of 10 times the excess, at most 5 s, in which
the client opens only connections that a request cannot do without. An unfinished handshake counts as
the probe of its node. The first part goes to the node that sent the route, whose connection it
upgrades. The three were not measured apart.

`benchmarks/client_restart.py --station-count 196`: three one-core nodes of 0.3.0's design, a host load
of 50 to 60, alternating, 4,704 parts each.

| | Refused | Slowest answer, s | Connections a station |
| --- | --- | --- | --- |
| 0.3.0 | 1,299, 129, 1,511 | 10.2, 6.0, 10.8 | 19.6, 14.9, 18.6 |
| With the cooldown, then at most 10 s | 0, 0, 51 | 2.2, 1.5, 6.9 | 5.8, 5.5, 5.4 |

With 378 stations, the parts alone nearly saturate those three cores: 6,068 refusals with 0.3.0, and
4,347 and 270 with the cooldown.

The limit of 5 s, at a host load of 50 to 72: 0, 0, 2,024 and 720 refusals. With 96 stations on two
nodes at a load of 88 to 130: 2,009, 0 and 0 of 2,304, against 1,987, 2,304 and 1,755. In the bad runs
the stations' own processes overran their timeout by seconds, so I take a starved host for the cause,
but have not shown it. One weakness remains: a handshake that needs over 3 s is abandoned and repeated.

## The client's CPU time

`benchmarks/client_cost.py`, TLS, on the same busy host. One blocking TLS write of the frame costs 1.2
to 1.3 ms, which is the floor. The profile beyond it is flat: about 380 Python calls with cold caches,
two copies through the TLS buffers (0.4 ms), and the check of the values (0.2 ms), which a station ran
twice and now runs once. Writing the frame in pieces of 64 to 256 kB saved no CPU time (3.7 against
3.6 ms), and 0.3 to 0.7 ms of latency; I left it out, since a node then wakes for each piece.

| CPU ms a part, one run each at a host load of 150 | Floor | AsyncClient | Client | Station |
| --- | --- | --- | --- | --- |
| 0.3.0 | 1.4 | 3.0 | 3.2 | 3.5 |
| Now | 1.4 | 2.9 | 3.0 | 5.3 |

So the client stays at 2.2 times the floor. The station's rise is new work: 0.9 ms on the audit trail's
thread, and about a third of the calling thread's 1.4 ms for the check of the whole part.
