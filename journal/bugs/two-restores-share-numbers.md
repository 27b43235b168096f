# Two restores of one backup could issue the same version numbers and vector IDs (K28)

**Listed as known.**

**Cause.** Each took its first number from its own clock.

**Fix.** A restore records that number under `restores/` in the backup, and the next one starts at least
3,600,000 above it.

**Still open** for a read-only backup, and for two copies of one: nothing links those restores until a station
connects.

**Cost.** A restore writes one small file if it may. A second one within an hour numbers ahead of the clock.

**Test.** `test_two_restores_of_a_backup_use_distant_version_numbers`, and the expected failure
`test_restores_of_two_copies_of_a_backup_avoid_each_other`.
