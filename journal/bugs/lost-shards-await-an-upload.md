# A head whose shards were lost stayed unscoreable

**Found by** an independent tester of storage. With its base deleted on every node, the bank could not be
loaded until the next upload, and no command started a merge.

**Cause.** Only a merge recomputes shards, and only a pending change starts one.

**Fix.** After a repair, a node that still lacks a recomputable blob of the head asks each admitted node
of the group. If they are a majority and all lack it, it marks the part type as pending. A failed
transfer alone does not, since it could publish versions without end.

**Cost.** None unless the blob is missing. Nodes of 0.4.0 cannot answer, so the whole group must be
upgraded.

**Test.** `test_bank_whose_shard_is_lost_on_every_node_is_published_again`.
