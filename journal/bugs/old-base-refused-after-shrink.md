# After a large shrink, a new replica refused the old base

**Found by** an independent tester of storage, from the code. With a mock node, the download failed as
wrong bytes.

**Cause.** The limit on a blob's size followed the current capacity. A base is larger while a shrink is
pending or written as deltas, and in a pinned version.

**Fix.** The limit also allows as many rows as the head's manifest counts vectors, up to the largest
capacity. The head's own base sizes would be tighter, but miss pinned versions.

**Cost.** A faulty node can send more before its bytes are discarded.

**Test.** `test_a_base_from_before_a_shrink_may_exceed_the_capacity`.
