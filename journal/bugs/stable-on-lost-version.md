# A recovery left `stable` on a version that it gave up (O1)

**Found by** an independent tester. After a recovery from snapshots of two groups, a station passed a
retracted defect, no promotion worked, and a new backup could not be restored.

**Cause.** The recovery took the head from the part type's own group, and the pointers from the newest
catalog.

**Fix.** `recover_channel` checks each pointer against the surviving chain, and takes the highest `stable` of
all catalogs within it. The lost number becomes `presented_version`. A restore replaces such a `stable` in a
backup of 0.6.0 by the first version.

**Cost.** A restore walks the chain from the head to `stable`. The repaired `stable` of an old backup needs a
promotion.

**Test.** `test_stable_goes_back_with_the_head_of_its_own_group` and
`test_a_backup_whose_stable_is_outside_its_chain_is_restored`.
