# The status said that a dead node answers heartbeats

**Found by** an independent tester of the status page: for 10 s after a kill, it advised to check
the load.

**Cause.** The message stated a guess as a fact.

**Fix.** It calls the cause unknown, and is omitted once the node counts as down.

**Cost.** None.

**Test.** `test_a_missing_report_claims_no_cause_and_is_omitted_for_a_node_that_is_down`, and
`test_no_cause_is_claimed_for_a_node_that_has_just_failed` in a browser.
