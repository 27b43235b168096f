# Restores dropped the withdrawals of lost contributions

**Found by** an independent tester of backups, in two forms. In both, a resend published withdrawn rows.

1. After a recovery, the cluster had recorded a withdrawal from a lost contribution, but its backup lacked it.
2. `restore --old-data-directory` failed on a lost contribution with 70 withdrawals.

**Cause.** The backup read only the tail, and not the deferred or staged withdrawals. The restore applied a
held upload's limit of 64 withdrawals.

**Fix.** `pending-removals` lists all three kinds. Beyond 64, lost withdrawals are merged, as for orphans.

**Cost.** Merged withdrawals lose their batch IDs and all reasons but one. Beyond 100,000 withdrawn rows of one
lost contribution, a restore stops until an administrator retracts that contribution, and says so.

**Tests.** `test_withdrawals_of_a_lost_contribution_survive_two_restores`,
`test_too_many_withdrawn_rows_are_refused_until_their_contribution_is_retracted`.
