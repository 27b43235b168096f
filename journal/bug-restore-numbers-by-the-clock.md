# A restore on a slow clock reused version numbers

**Found by** the developers; an independent tester of upgrades and backups reproduced it, and the
reuse of vector IDs.

**Cause.** The first new number came from one node's clock alone.

**Fix.** It also exceeds the command's clock, the backup's time, and each known version plus the
milliseconds since its publication. A recovery uses the same rule for its heads.

**Rejected or wrong.** A large fixed gap: two restores of one backup would then choose the same
number. Vector IDs of lost versions are still reused. Two clusters that differ only after the backup
give the same backup, so a restore cannot know those IDs, and it reuses none that the backup has. A
gap that covers any loss was not attempted: IDs are indices into the stored coverage state, and
`verify` of every release requires them to be contiguous. `station explain` refuses to trace a lost
version.

**Cost.** An optional query parameter.

**Test.** `test_restore_numbers_above_a_backup_from_a_later_clock`,
`test_a_clock_behind_the_head_reuses_no_version_number`.
`test_restore_gives_no_lost_vector_id_to_another_row` is expected to fail.

**Second reading,** by a reviewer who wrote neither the fix nor the test: the clock test is stricter than
the script. It has the same condition, a head above the lost version, but the command's clock is behind
too, and it also checks a part type that the backup lacks.
