# Pinning a version whose shards were collected loaded nothing

**Found by** an independent tester of the cluster under load: the pin succeeded, and nodes only
logged failed fetches.

**Cause.** The missing blobs were ignored.

**Fix.** The storage node that gateways ask for that version rebuilds it, and keeps it.

**Cost.** That node holds the whole index, outside `shard_memory_bytes`, as it did after the first
score. Other replicas still ask for the shards every 10 s.

**Test.** `test_a_pinned_version_without_shards_is_rebuilt`.
