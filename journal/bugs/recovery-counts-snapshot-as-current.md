# A recovery from an old disk lost a retraction without a warning

**Found by** the developers; an independent tester of upgrades and backups reproduced it.

**Cause.** A disk from a snapshot counted as readable, so its group seemed complete.

**Fix.** Unless a lost store or an outdated SQLite file explains the failure, old disks are a
possible cause, and the report names every part type.

**Rejected or wrong.** Comparing the disks' progress: in the reproduction, no survivor saw the
snapshot's disk in a later state.

**Cost.** The warning can name a group that lost nothing.

**Test.** `test_a_recovery_from_a_snapshot_warns_and_keeps_a_scoring_nodes_revocations`.

A node that returns with such a retraction [repeats it](orphaned-removals-stay-unapplied.md).
