# A restore as root left a lock file that the backup's owner could not open

**Found by** an independent tester of backups, in the code.

**Cause.** A restore created a missing lock file with mode 0600, so the owner's later backups could not lock it.

**Fix.** Only the directory's owner creates that file. Another user restores without a lock, as from a read-only medium.

**Cost.** A backup that starts during such a restore is not refused, and can make the restore fail.

**Test.** `test_another_user_creates_no_lock_file_in_a_backup`.
