# A hung node behind a load balancer

**Problem.** With nginx's round robin as the only endpoint and one paused node of three, a tester's station
left 34 of 57 parts uninspected. The client took the proxy for one node. If a probe was answered, it waited
for the lost part as for a busy node. If the probe was lost, it declared an outage.

| Option | Verdict |
| --- | --- |
| Require one URL for each node | No fix for a plant that has one address |
| Repeat every late request | Not built. It would multiply slow searches and storms |
| Name the node in each response | Not built. It shows a balancer but no loss, and 0.5.0 sends no name |
| **Repeat probes, and requests only after a probe was lost** | Chosen |

An endpoint may be a balancer until a route or a storage group names it as a node. Its probes are repeated
every 0.25 s. One that stays unanswered for 0.7 s after a later one's answer shows a loss. For a minute, late
requests are then repeated at growing intervals: a live part after 2.5 times its usual latency, at least
0.25 s. An unfinished handshake does not count as such an endpoint's probe, since a TCP balancer passes it to
the hung node.

**Results**, with real nginx and a pause of 100 s: 0 of 132 and 0 of 150 parts uninspected; 0 of 198 with
`scoring="auto"`. TCP balancers were tested only in virtual time. One that pins a client to the hung node
cannot be helped.

**Wrong guess:** that a probe beside each repeat is harmless. Part, probe and repeat made a cycle of three,
so that every part of a sole station reached the hung node first. A probe now renews the evidence only after 30 s.
