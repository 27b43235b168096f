# A wait for a version ended before its timeout

**Found by** one of four full test runs, in `TestConnectionRegressions`.

**How it showed.** During `block_replica_connections`, on a saturated machine, a probe whose calls all had a timeout of
180 s failed with "no quorum ... (timeout_seconds=30)".

**Cause.** After `wait_until_published` and `wait_until_retracted` had seen their version, they read its manifest with
the default timeout, whatever the caller's. No other call of that probe has a timeout of 30 s. Why the quorum was absent
for that long is not established: the run's logs were not kept. Its majority needed all three remaining nodes, at an I/O
pressure of 95%, which is the condition of K45.

**Fix.** The read gets the caller's timeout. A scan of the client's methods found no other call that drops one.

**Test.** `test_a_wait_outlasts_an_outage_that_begins_after_its_version`. The campaign is unchanged.
