# `backup --verify` skipped deleted part types

**Found by** an independent tester of upgrades and backups. A corrupt only copy passed, and `restore
--undelete` then failed.

**Cause.** The command visited only the cluster's current part types.

**Fix.** It checks every permanent blob of the deleted ones, and fails after it has completed the
backup of the others.

**Cost.** It reads those copies too.

**Test.** `test_verify_reports_a_corrupt_copy_of_a_deleted_part_type`.
