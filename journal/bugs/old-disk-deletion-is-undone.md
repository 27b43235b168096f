# `--old-data-directory` undid a deletion that the disk had (O7)

**Found by** an independent tester. The deleted part type served its retracted defect again.

**Cause.** The tombstones of all restored IDs were dropped.

**Fix.** A disk's tombstones join the union, and only `--undelete` or the successor's `--skip` removes one.

**Cost.** Such a restore now leaves the part type out; the backup still has it. A reused name no longer needs
`--skip`.

**Test.** `test_an_old_disk_adds_its_deletions_and_its_newer_part_types`.
