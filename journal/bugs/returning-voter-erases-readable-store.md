# A returning voter erased an old store that it could have read

**Found by** an independent tester of recoveries, who saw it and had no time to follow it up.

**How it showed.** A voter that had missed a recovery lost all rejections and removals of its old etcd directory
if one unrelated value was corrupt, if the node lacked file descriptors, or if etcd took over 60 s to start.

**Cause.** The node read the store once, as a whole, and took every failure for corruption.

**Fix.**

- That read skips each value that fails its checksum. A missing epoch counts as old. A missing cluster ID is taken
  from the identity record, and a missing part type's ID from the name's generation.
- A lack of resources, a killed etcd and a wrong etcd release are retried until they end. They also no longer make
  the read fall back to the database without its log.
- Any other failure gets four attempts, each with twice the timeout.

**Rejected.** Waiting without a limit unless etcd reports corruption: a corrupt database can also hang etcd, and a
corrupt disk must need no operator. Skipping values in `cluster recover`: it would drop a tail entry unnoticed.

**Cost.** In a recovered cluster, a directory on which etcd hangs delays its node's return by up to 30 minutes
instead of 2.

**Test.** `tests/metadata/test_old_store_reads.py`.
