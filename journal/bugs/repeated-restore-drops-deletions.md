# A repeated restore dropped the deletions of an old disk

**Found by.** An independent tester of the operator's tools.

**How it showed.** A part type was created and deleted after the backup. The operator restored, and
then ran the restore again with `--old-data-directory`, as its warning suggests. It exited with 0, but a
new part type of that name got the deleted one's ID, and an old station resent the deleted rows to it.

**Cause.** Tombstones were written only together with part types that were still to be loaded.

**Fix.** Every run writes them.

**Cost.** A repeated run sends one request for each deleted part type.

**Test.** `test_a_repeated_restore_keeps_the_deletions_of_an_old_disk` in
tests/cli/test_repeated_restore.py.
