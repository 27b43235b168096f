# A second recovery published a retracted orphan

**Found by** an independent tester of the operator's tools, on real processes. The retracted defect scored 0.

**Cause.** A recovery puts every surviving entry copy into the tail, orphans included. Unlike an upload or
`orphans restore`, it ignored the removals that were recorded while the ledger lacked the contribution.

**Fix.** It adds each recovered contribution's unmatched retraction, deferred withdrawals and withdrawn
approvals. That costs one read of each contribution's origins.

**Open.** It still restores undecided orphans, and lists them as recovered. Omitting the IDs in `orphan-ids` was
rejected by reading: a node that runs against an outdated store also lists the entries that the recovery must keep.

**Tests.** `test_a_second_recovery_keeps_the_recorded_removals_of_an_orphan`, and the expected failure
`test_a_second_recovery_leaves_an_undecided_orphan_out_of_the_ledger`.
