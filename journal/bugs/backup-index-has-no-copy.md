# One damaged file made a whole backup unusable

**Found by** an independent tester of the operator's tools, in the code.

**How it showed.** With a truncated `backup-index`, `restore` and `backup` both failed, although every blob was intact.

**Cause.** Only that file held the heads, the settings, the credentials and the tombstones.

**Fix.** `backup-index.copy` is written first, and read if the index is missing, corrupt or unreadable.
A directory with only the copy also counts as a backup, so another cluster cannot overwrite it.

**Rejected.** Rebuilding the index from the manifests, which lack revocations and pending removals.
Two copies in one file, which 0.4.0 could not read.

**Cost.** One more small file. The command of 0.4.0 does not update it, so if that ran last, the fallback
is an earlier backup. The warning gives its time.

**Test.** `test_a_backup_with_a_damaged_index_is_restored_and_repaired`.
