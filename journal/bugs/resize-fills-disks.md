# A resize that did not fit filled every disk

**Found by** an independent tester of storage. Each node in turn ran the merge, failed, and kept the
draft's blobs. Uploads were unpublished after 920 s, and other part types' uploads failed.

**Cause.** The merge saw that new bases did not fit, and wrote the same rows as deltas, unchecked.

**Fix.** A capacity whose bank does not fit beside the disks' reserve is refused, with the nodes and
sizes. The space can be gone by the time of the merge, as after two resizes. The merge therefore checks
again, and publishes with the old capacity until the bank fits.

Keeping the resize pending and retrying it by itself was rejected: the age of pending work makes
admission refuse uploads. The next upload, or repeating the resize, completes it.

**Cost.** One live node without the space prevents the growth. A head has one more field.

**Tests.** The last two of `tests/server/test_compaction_space.py`.
