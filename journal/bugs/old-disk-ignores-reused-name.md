# A restore ignored an old disk's removals from a part type that had reused a name

**Found by** an independent tester of the fix for [newer part types](old-disk-ignores-newer-part-type.md).

**How it showed.** After the backup, a part type was deleted and its name reused. The operator restored with
`--skip` and `--old-data-directory`, and created the successor with its ID. A station resent a retracted defect,
and it scored 0.

**Cause.** `--skip` names a part type of the backup, but excluded every part type of that name on the disk.

**Fix.** It excludes only that ID. Without `--skip`, a first fix only warned, so the script of an independent
tester of the operator's tools still lost the retraction. If the successor has removals, the command now refuses
before any change, until `--skip` names one of the two part types.

**Cost.** None.

**Test.** `test_an_old_disk_keeps_the_removals_of_a_part_type_that_reused_a_skipped_name`.
