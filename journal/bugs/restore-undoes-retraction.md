# A restore undid a retraction

**Found by.** The developers had listed it as known; an independent tester of upgrades reproduced
it.

**How it showed.** After a restore from a backup that predates a retraction, the defect passed
again.

**Cause.** Only the contributing station repeated a lost retraction, and only one that it had seen.
Another station's replica lacked the rows, but had no record of why, and no right to remove them.

**Fix.**

- The cluster signs its published retractions and withdrawals. Each station and scoring-only node
  stores them, and presents them after a restore or a recovery. The backup has the public key, so
  the holder needs no right of its own. A removal whose contribution is lost applies to its resend.
- `restore --old-data-directory` reads them from a storage node's surviving disk, unpublished ones too.
- An unmatched retraction also stops a resend that has lost some rows, and so has another ID. An old
  disk that has seen a retraction quarantines its batches even if the restored cluster lacks that
  contribution.

**What remains has no fix.** Let no station or scoring-only node run between the retraction's
publication and the loss, and let the restore get no old disk. The backup and every disk that reaches
the new cluster are then byte for byte those of a run without the retraction, in which the rows must
be restored or resent. Both of the tester's cases are of this kind: their only station is closed. They
pass if the restore gets the old disk.

Likewise, a cluster with new keys cannot verify a page whose key is newer than the backup, as in a
second restore of one backup: it looks like a forgery. Nor does a backup have a key that a rotation
has replaced. The contributor or an old disk still repeats such a removal.

**Attempts and alternatives.** Holding all resends breaks the promise that stations resend
unattended. Inferring a retraction from a replica's missing rows confuses it with an eviction. Signed
ledger chunks would expose all uploads' metadata, and grow with them. Letting a station retract by its
own word would let one stolen token empty a bank.

**Cost.** Three endpoints. One request from each station and scoring-only node for each version with
removals, and up to 1,024 pages of about 16 KiB on its disk for each part type. After a restore, a
station with pages passes nothing until a quorum has checked them, and one publication longer if a
removal was lost. Whoever has both the old cluster's secret and a new station's credential can
retract. If the cluster has neither the rows nor the approvals of a retracted upload, an old disk
quarantines all batches that it had when it opened.

**Tests.** In tests/station/test_restores.py: `test_any_surviving_copy_repeats_lost_removals`,
`test_a_station_repeats_the_lost_retraction_of_an_import`,
`test_a_plant_node_repeats_a_lost_retraction`,
`test_unsigned_removals_and_those_of_another_part_type_are_ignored`,
`test_an_unmatched_retraction_stops_a_resend_under_another_id`,
`test_an_old_disk_keeps_a_retraction_that_it_has_only_seen`, and the expected failure
`test_a_retraction_that_no_station_has_seen_survives_a_restore`.

**Release audit.** The proof covers both failing scripts: their station is closed before the retraction, and they have no scoring-only node and pass no old disk.
