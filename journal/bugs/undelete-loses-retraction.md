# `--undelete` brought back a defect that was retracted before the deletion (K15)

**Listed as known.** The follower was down during both, and the status was clean once it had caught up.

**Cause.** The deletion destroyed the removal before a backup had it.

**Fix.** If a backup lacks removals, the audit entries that outlive the part type hold them whole, and the
union adds them to the deleted entry. The tombstone names what was destroyed nevertheless: `--undelete` then
exits with 1 for removals, and suspends `stable` for a policy or records.

**Rejected.** Refusing the deletion would need a backup before each one, and would keep a part type whose
group is lost. Putting each removal into its pending record would double every such transaction, and those
records are combined above 1,000.

**Cost.** The metadata store keeps those removals for good, as many as it keeps audit entries. Unsaved
evaluation parts are still lost, but no longer silently.

**Test.** `test_an_undeleted_part_type_has_the_removals_that_no_backup_had_at_its_deletion`.
