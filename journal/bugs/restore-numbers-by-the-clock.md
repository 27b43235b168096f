# A restore on a slow clock reused version numbers

**Found by** the developers; an independent tester of upgrades and backups reproduced it, and the
reuse of vector IDs.

**Cause.** The first new number came from one node's clock alone.

**Fix.** It also exceeds the command's clock, the backup's time, and each known version plus the
milliseconds since its publication. A recovery uses the same rule for its heads.

**Rejected or wrong.** A large fixed gap: two restores of one backup would then choose the same
number. Vector IDs have [their own entry](restore-reuses-vector-ids.md).

**Cost.** An optional query parameter.

**Test.** `test_restore_numbers_above_a_backup_from_a_later_clock`,
`test_a_clock_behind_the_head_reuses_no_version_number`.

**Second reading,** by a reviewer who wrote neither the fix nor the test: the clock test is stricter than
the script. It has the same condition, a head above the lost version, but the command's clock is behind
too, and it also checks a part type that the backup lacks.
