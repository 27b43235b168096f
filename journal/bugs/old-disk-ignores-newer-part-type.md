# A restore ignored an old disk's removals from a part type newer than the backup

**Found by** an independent tester of restores.

**How it showed.** `restore --old-data-directory` reported that it had repeated the disk's removals.
The operator created the newer part type again, a station resent a retracted defect, and it scored 0.

**Cause.** The command read the disk only for the backup's part types.

**Fix.** It creates each newer part type that has removals, with its ID and settings, and records them
before any station can resend. `--skip`, or a tombstone on any of the disks, prevents that. It warns
about a part type whose ledger is on none of the disks.

**Cost.** None for a restore without the option.

**Test.** `test_an_old_disk_keeps_the_removals_of_a_part_type_newer_than_the_backup` in
tests/station/test_restores.py.
