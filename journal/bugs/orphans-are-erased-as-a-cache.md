# A returning node erased its orphans as a scoring cache

**Found by** an independent tester of the operator's tools, on real processes. A lost part type was created
again in another storage group. Its only holder started without a quorum, and deleted all of its blobs.

**Cause.** A directory of another group's part type counted as a cache if it had no entry copies. Published
entries have none until the node finds their versions lost.

**Fix.** A directory that last read a ledger in an earlier epoch is no cache. It costs disk space until the
node's next search for orphans.

**Test.** `test_a_former_archive_is_no_cache_before_its_search_for_orphans`.
