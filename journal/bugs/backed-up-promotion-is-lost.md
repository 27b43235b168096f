# A restore lost a promotion that was reported as backed up (O8)

**Found by** an independent tester. A second promotion, of a version that the backup lacked, hid the first.

**Cause.** `select_channel` looked only at the newest state.

**Fix.** The union takes the highest `stable` of all states that is in the chain.

**Cost.** None.

**Test.** `test_the_highest_promotion_of_a_version_that_the_backup_has_is_kept`.
