# A restore undoes a retraction (partly open)

**Found by.** The developers had listed it as known; an independent tester of upgrades reproduced
it.

**How it showed.** After a restore from a backup that predates a retraction, the defect passes
again.

**Cause.** The retraction was only in the lost cluster. In three further cases a copy survived, but
was not used.

**Fix.** Those three are fixed. An unmatched retraction now also stops a resend that has lost some
rows, and so has another ID. An old disk that has seen a retraction quarantines its batches even if
the restored cluster lacks that contribution. Withdrawals of single rows that a sync has seen are
repeated.

**Attempts and alternatives.** No fix is possible where no copy survives, as in both of the tester's
cases: the backup and every station's disk are byte for byte what they would be without the
retraction, and then the rows must be restored or resent. Holding all resends would break that
promise. Another station's replica lacks the rows, but holds no record of why, and its credential
may not remove another station's rows.

**Cost.** If the cluster has neither the rows nor the approvals of such a retracted upload, the old
disk quarantines all batches that it had when it opened.

**Tests.** In tests/station/test_restores.py:
`test_an_unmatched_retraction_stops_a_resend_under_another_id`,
`test_an_old_disk_keeps_a_retraction_that_it_has_only_seen`, and the expected failure
`test_a_retraction_that_no_station_has_seen_survives_a_restore`.
