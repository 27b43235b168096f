# A backup could delete files that a running restore needed

**Found by** the developers, in the code.

**How it showed.** A restore began while a backup held the directory. A backup deletes superseded shards,
and with `--prune-deleted` whole part types.

**Cause.** Only `backup` locked the directory.

**Fix.** `restore` holds a shared lock on the same file, opened for reading, so it also excludes the
command of 0.4.0. Where no lock is available, as on a read-only medium without that file, it proceeds.

**Rejected.** An exclusive lock, which needs write access on NFS, and excludes a second restore.

**Cost.** A scheduled backup fails during a restore, and a restore is refused while a backup runs.

**Tests.** `test_a_backup_is_refused_during_a_restore` and the tests after it.
