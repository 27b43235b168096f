# A restore with a corrupt evaluation part exited with 0 (P6)

**Found by** an independent tester. The gate and later backups then failed.

**Cause.** That blob gave only a warning, and `backup --verify` skipped those of deleted part types.

**Fix.** The restore finishes, and exits with 1 while such a record is current. An old disk's copy replaces a
corrupt one. `--verify` checks those blobs.

**Cost.** Each record's blob is read twice.

**Test.** `test_corrupt_patches_of_an_evaluation_part_are_an_error`.
