# Stations resent a deleted part type's rows after a restore

**Found by.** The developers had listed it as known.

**How it showed.** A part type was created and deleted after the backup. Once the restored cluster had
a new one of that name, the old stations resent the deleted rows to it.

**Cause.** Without the tombstone, the name's first ID is issued again.

**Fix.** A station that has met the deletion, while it ran or when it opened, records its last head.
It then neither opens, syncs nor judges on that ID, unless the ledger starts at or below that head, as after
restoring a backup from before the deletion. `restore --old-data-directory` keeps a surviving disk's
tombstones, so that the new part type gets another ID.

**What remains.** If the station has not met the deletion and no old disk is passed, all inputs equal
those of a run without it. There, the manual tells the operator to create the lost part type again, and
the stations must resend, so no fix exists.

**A station without a signed head** recorded nothing. The error for a deleted or replaced part type now
has the field `max_deleted_version`, which that station records instead. Nodes of 0.4.0 omit it.
Test: `test_a_station_that_adopted_no_version_resends_no_deleted_rows`.

**A backup that has the part type without a version** gives a station that met the deletion no evidence
that this is its part type. It refuses, names the cause, and needs a new state directory. Only rows that
an administrator had deleted stay unsent. A mark on restored part types would not do: after a second
restore, a new part type of that name has it too. The part type would need a random ID in its record,
which no existing backup has. Expected failure:
`test_a_station_that_met_a_deletion_resends_to_a_restored_part_type_without_a_version`.

**Alternatives.** A random ID for each new part type would stop those resends in both runs, until
every station is opened with `adopt_cluster_id`.

**Cost.** One small file, and two reads for each sync of a station whose deletion was undone.

**Tests.** `test_a_lost_deletion_with_a_surviving_copy_prevents_resends` and
`test_an_open_station_gives_no_verdict_after_a_lost_deletion` in
tests/station/test_restores.py, and the expected failure
`test_a_station_of_a_part_type_deleted_after_the_backup_resends_nothing` in
tests/cli/test_backup_commands.py.
