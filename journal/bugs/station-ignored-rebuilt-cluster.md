# T12: a station ignored the cluster that had replaced its own

**Found.** By an independent tester. The old cluster had been created under a clock a year ahead, and the
station listed one storage node and its plant's node.

**Cause.** One endpoint's foreign identity counted only if it had the later start time, since any node can
replay an earlier one.

**Fix.** If the time does not decide, the station sends a nonce, which a voter with a quorum signs together with
its cluster's ID. A scoring-only node relays that. A later time still suffices, since its error only stops passes.

**Cost.** One endpoint, and one request for each poll while a foreign node answers and the own cluster does not.

**Test.** `test_a_live_cluster_replaces_one_that_was_created_under_a_fast_clock` in
tests/security/test_scoring_nodes.py.
