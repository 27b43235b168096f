# A plant node needed a writable disk to serve a manifest

**Found by** an independent tester of the scoring path: `get_manifest` timed out once beside a plant
node that could not write.

**Cause.** The node had the manifest in memory, but downloaded its blob to answer. That this caused
the timeout was read, not shown.

**Fix.** It encodes the manifest, and answers with that if the digest matches.

**Cost.** None.

**Test.** `test_a_node_that_cannot_store_a_manifest_serves_it`.
