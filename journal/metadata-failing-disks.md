# Nodes that answer heartbeats but cannot work

## Problem

The fault campaign found three ways in which 2 of 5 nodes stopped a part type for its whole 180 s
limit while three healthy nodes idled: full disks on a shard's replicas, frozen disks, and replicas
that accept connections but cannot open any. Heartbeats need no disk and no outgoing connection, and
a lease is renewed through any etcd member, so these nodes kept their shards and leases.

## Options

- **Withdraw the node's admission.** Rejected by reasoning: with SQLite, every transaction needs a
  majority of admitted nodes, so full disks would stop the garbage collection that frees them.
  Scoring nodes also have disks, but no admission.
- **Advertise `can_write` and `can_load`.** Chosen. They only steer work: placement, the choice of a
  merger, forwarding, and the order of blob sources. If no node can load, the plan ignores the flag.

## Steps, with two frozen disks

| Change | Result |
| --- | --- |
| Flags, and all running work abandoned after a 45 s stall | Still failed. Hung writes had occupied the node's 64 I/O threads, so by my reading its reads hung too, and healthy nodes waited 60 s for each blob from it. |
| Blob reads and ledger requests abandoned after 8 s; such nodes asked last | Publishing resumed, but a client call still hung for its 30 s timeout. |
| Every public request watched, not only ledger requests | Passed: 47 to 52 s to the first publication (4 faults, both stores), 1 to 2 s to the next. |

With full disks on the replicas, the first publication took 4.5 s (etcd) and 10.1 s (SQLite).
A disk probe did not cover replicas without outgoing connections, so `can_load` is also false once a
head has failed to load for 5 s. A probe contribution was then published and scored after 15 to 55 s
(4 faults), and the next one after 5 to 13 s.

The 45 s are a guess on the safe side: a merge that writes 2 GB may delay the probe's fsync itself,
and abandoning it for that would repeat forever.
