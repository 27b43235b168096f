# A second recovery published a retracted orphan

**Found by** an independent tester of the operator's tools, on real processes. The retracted defect scored 0.

**Cause.** A recovery puts every surviving entry copy into the tail, orphans included. Unlike an upload or
`orphans restore`, it ignored the removals that were recorded while the ledger lacked the contribution.

**Fix.** It adds each recovered contribution's unmatched retraction, deferred withdrawals and withdrawn
approvals. That costs one read of each contribution's origins.

It also leaves undecided orphans out. Omitting the IDs in `orphan-ids` would be wrong: a node that runs against an
outdated store also lists the entries that the recovery must keep. The epoch separates the two cases. At its first
search in a new epoch, a node records its orphaned contributions in `entries/undecided`, and later searches only
shorten that list. A recovery omits exactly those entries, so it keeps a restored or resent one. Entries of a node that
has not searched since the first recovery were never listed as orphans, and are recovered.

**Tests.** `test_a_second_recovery_keeps_the_recorded_removals_of_an_orphan`,
`test_a_second_recovery_keeps_restored_and_undecided_orphans_apart`, and
`test_a_second_recovery_leaves_an_undecided_orphan_out_of_the_ledger`. As an expected failure, the last one lacked the
first recovery's epoch, so it described the outdated store; that case now has its own test.
