# How a query reaches every shard

**Problem.** A part is 819 kB, and its clustered search takes about 4 ms. Between machines, each
copy costs about as much CPU time as that search, so the number of copies decides the result.

Measured with `benchmarks/fan_out.py --row-count 1000000`: 4 shards, loopback, closed loop, half of
the parts defective, equal answers asserted. One run each on a shared machine, so allow 30%. Server
time is that of all nodes, less their idle rate.

| Clustered | Server CPU ms | Client CPU ms | Sent by the client / part size | p50 ms |
| --- | --- | --- | --- | --- |
| **Shards on one node, client picks the replica** | 4.7 | 0.5 | 1.00 | 4.9 |
| Shards on one node, through a gateway | 6.4 | 0.7 | 1.00 | 6.3 |
| One shard a node, client routes in two rounds | 8.3 | 6.0 | 1.08 | 8.0 |
| One shard a node, gateway routes | 13.3 | 0.6 | 1.00 | 9.1 |
| One shard a node, client broadcasts | 90.7 | 1.1 | 4.00 | 15.6 |

## Decision

All shards of a replica go on one node when they fit, and one call searches them with shared bounds.
Two-round routing remains for banks that exceed a node's memory. Broadcast stays in the benchmark.

## What surprised me

- I expected broadcast to lose on bytes. It loses far more on search: without an upper bound, a shard
  must find the exact nearest of rows that are all far away, and then little can be pruned.
- Routing moves only 1.08 copies on clustered data, but the router's matrix product takes longer
  than the search of the bank. That is why routing is not the default even though its bytes are few.
- The first router made co-located shards 2.7 times slower than one index, because its boundaries cut
  clusters into fragments. With the index's own partition as pivots, that fell to 1.1.
- A first run on `overlapping` never reached the spread layout, probably because the load raised the
  replica count until 8 nodes could not hold one shard each. In the second, the client's bytes and CPU
  time suggest that it still used a node with all shards, so only two of its figures count: 54 ms on one node, 101 ms for broadcast.

## Batching across requests: measured, not built

Milliseconds a part when k parts share one search of a 2M-row bank, three runs:

| k | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| clustered | 3.45-3.63 | 3.73-3.86 | 3.35-3.42 | 2.97-3.09 |
| overlapping | 82.6-87.7 | 79.8-82.7 | 76.5-79.5 | 73.9-77.3 |

One part is already a batch of 800 queries. The gain reaches 10 to 15% only with 8 parts of one part
type queued for one thread, which is an overload, and each of them would then wait for all 8.

## Overload

At first, a refused part went to every replica, then to all of them again. At twice the peak the
nodes served 36% of the peak, and a refusal took 6 s: receiving refused parts had taken the cores.
Now a part tries two replicas, a full node discards the body without allocating it, and retries draw
on a budget of 20 that each answer refills by 0.05. I kept a budget rather than no retries because
the first searches after a load are slow, and a burst right then should not fail.
