# Spread shards had only one replica

**Found by** an independent tester of the core. Three healthy nodes with three shards and
`max_shards_per_node=1` kept one replica of each, so one crash refused scores.

**Cause.** Placement is greedy. For the second replica, two nodes took each other's shard, which left
the third node only its own. An incomplete replica is dropped.

**Fix.** A node that has room but holds all remaining shards swaps with a node that was served earlier.
A replica that could be placed before is placed as before.

**Cost.** Such part types now take the memory of their configured replicas.

**Test.** `test_spread_shards_get_all_of_their_replicas`.
