# A lagging replica made every fan-out fail

**Found by** an independent tester of scoring, from the code; two real runs showed nothing. With mock
nodes, each attempt was refused although current replicas had all shards.

**Cause.** A fan-out uses the lowest version of its replicas, and prefers a replica at its site, or with
more shards, to a newer one. If the other shards' nodes had unloaded that version, only they counted as
refusing, so the lagging replica was chosen again.

**Fix.** After such a failure, the fan-out prefers replicas above that version.

**Cost.** After one failure, a shard may be scored at another site until its local replica has the next
version.

**Test.** `test_lagging_replica_is_avoided_once_the_other_shards_lack_its_version`.
