# After a restore, a station passed a defect whose retraction it had seen

**Found.** An independent tester of upgrades saw it once, for 2 and 6 s.

**Cause.** The station repeated the retraction, but judged on the restored version until that was
published.

**Fix.** A station with retracted or withdrawn rows passes nothing in a restored cluster until it
has checked the ledger, and then nothing below the version that has applied them. It keeps its old
signed head until then, so a restart waits too. After a recovery, the wait starts when the cluster
calls that head obsolete.

**Rejected and left.** Other stations do not know of that retraction, and pass the defect until it
is published.

**Cost.** Such a station resumes one publication later.

**Test.** `test_a_retracted_defect_never_passes_at_its_station_after_a_restore` in
tests/station/test_restores.py.
