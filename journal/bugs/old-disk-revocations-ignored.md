# A restore revived a token whose revocation was on the old disk

**Found by** an independent tester of the operator's tools. After `restore --keep-credentials
--old-data-directory`, an administrator's token that was revoked after the backup worked again.

**Cause.** The command took removals and tombstones from the disk's catalog, but not its revoked IDs.

**Fix.** It adds them to the backup's credentials, and records revocations on a repeated run too.

**Wrong guess.** "No fix exists" holds only if no disk survives.

**Cost.** The restore refuses its own token if the disk has revoked it, as it does for `--revoke`.

**Test.** `test_an_old_disk_keeps_its_revocations`.
