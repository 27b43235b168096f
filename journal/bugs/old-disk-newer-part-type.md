# `--old-data-directory` dropped a newer part type's policy and records (O9)

**Found by** an independent tester. A second run was refused as "not empty", and so was the disk once the
restored cluster had been backed up.

**Cause.** Only an entry with removals was kept, and each kind of run had its own checks.

**Fix.** Every part type with any decision is kept. A restored cluster accepts further runs, and an ancestor's
disk, which is read from its first version. A corrupt ledger chunk on all disks gives exit status 1, and the
status asks for a backup of what the disks have added.

**Cost.** A disk of another epoch is read whole.

**Test.** `test_an_old_disk_adds_its_deletions_and_its_newer_part_types`,
`test_an_old_disk_is_accepted_after_the_restored_cluster_has_been_backed_up` and
`test_a_corrupt_ledger_chunk_of_an_old_disk_is_an_error`.
