# A restore ignored an old disk's removals from a part type that had reused a name

**Found by** an independent tester of the fix for [newer part types](bug-old-disk-ignores-newer-part-type.md).

**How it showed.** After the backup, a part type was deleted and its name reused. The operator restored with
`--skip` and `--old-data-directory`, and created the successor with its ID. A station resent a retracted defect,
and it scored 0.

**Cause.** `--skip` names a part type of the backup, but excluded every part type of that name on the disk.

**Fix.** It excludes only that ID. Without `--skip`, the backup's part type keeps the name, and the command
warns that the successor's removals are not kept.

**Cost.** None.

**Test.** `test_an_old_disk_keeps_the_removals_of_a_part_type_that_reused_a_skipped_name`.
