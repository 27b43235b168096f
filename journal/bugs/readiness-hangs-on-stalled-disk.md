# The readiness probe ignored its timeout on a stalled disk

**Found by** an independent tester of [the fix for a full disk](ready-on-full-disk.md).

**How it showed.** With the state directory's file system frozen, `/v1/ready` with `timeout_seconds=2` gave no
response in 120 s, once the service had begun a sync.

**Cause.** Each probe compared the part type's dimension with the database's, whose lock the stalled sync held.

**Fix.** The station remembers the dimension that it has stored, usually when it opens.

**Test.** `test_readiness_does_not_wait_for_a_stalled_transaction`.
