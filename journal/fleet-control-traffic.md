# Keeping control traffic flat

**Problem.** On 200 idle machines, a scoring node and a storage node had the traffic that they have
in a small cluster, but each of the 5 voters moved 480 kB/s and used 0.26 to 0.49 cores. (That run's
records are lost, and its heartbeats were more frequent than today's.) Three loads grew with the
cluster: every node sent heartbeats to every voter, every storage node polled etcd twice a second
and reread the whole catalog after each commit, and one voter asked all replicas for their load.

## Options

| Option | Requests that the busiest node answers in one interval, 200 nodes | |
| --- | --- | --- |
| Every node to every voter | 199 | The starting point |
| Every node to 2 of the 5 voters | 80 | Calculated. Still linear |
| A longer interval | 199 | Delays failure detection by the same factor |
| Gossip between random pairs | About 3 | Not built. States need an order across restarts, and random peers mean a TLS handshake for each heartbeat, also over WAN links |
| **A tree: 2 parents, at most 16 children** | 16, plus its group and the voters | Built |

The tree needs no sequence numbers: states go up, the full view comes down, and no edge forms a
cycle, so a stale value always expires. With at most 16 non-voting nodes it is the old star.

The other loads got one change each. Storage nodes without pending work share a budget of 20 polls a
second, and an upload ends the wait on the node that receives it. A poll reads only the keys of the
node's own group. Only voters reread the catalog. Load reports are limited to 10 a second. I measured
these four only together with the tree; the figures are in [the fleet's page](runs-fleet.md).

## The last load that grew

A voter still sent 41 kB/s among 40 nodes and 59 among 200. Each copy of each part type ran a complete
repair once a minute, with two etcd transactions: 3 a second, then 17. The copies now share a budget of
1.5 repairs a second, and the figures are 49 and 51 kB/s; I did not find out why the first rose. The
cost: in the large cluster, a deleted blob can go unnoticed for 6 minutes instead of 1.

## What I got wrong

- **A voter's failure hid the cluster.** A node dropped all relayed states when its relay timed out,
  and chose the next relay only at its next heartbeat. For that moment a scoring node was the only
  host in its own placement. Relayed states now outlast the change of relay.
- **Storage nodes are poor parents.** I first put them at the top of the tree. In the burst of 720
  uploads, the three nodes of the busiest group missed each other's heartbeats for several seconds,
  and two adjacent parents would usually share a group. Central scoring nodes now come first.

## What is not flat

- etcd's work in a burst grows with the uploads: 0.86 cores on all voters together for 1,440 uploads,
  and 2.55 cores for 7,200, over the same 45 s.
- Every node learns every change of state, once.
- A node that reaches no voter contacts all nodes of its site.
