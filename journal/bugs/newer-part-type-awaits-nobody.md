# A part type that was newer than the backup awaited no plant node (X2)

**Found by.** An independent tester, on real processes.

**How it showed.** After a restore, the operator created the part type with its old ID and repeated the imports. A
new station passed a retracted defect while the backup's plant node, which had the retraction, was off.

**Cause.** Only `refbank restore` started a wait when it created a part type.

**Fix.** A creation with an old ID awaits all listed scoring-only nodes again, in the same transaction, and the
command names them. Those nodes store no evidence of a policy, so a wait for them alone refuses no upload and
suspends nothing. A station's list that names a further station does both, as before.

**Cost.** Such a part type passes nothing until the plant nodes have connected, or are waived.

**Tests.** `test_a_part_type_that_is_newer_than_the_backup_awaits_its_plant_node` in
tests/station/test_added_holders.py.
