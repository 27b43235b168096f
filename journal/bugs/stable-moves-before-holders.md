# After a disaster, an import reached `stable` before a station had shown the lost protection (K6)

**Found by.** Listed as known; an independent tester reproduced it on processes.

**How it showed.** The backup lacked the policy `manual` or a protected defect. `refbank contribute` was repeated
before the line's station connected, `stable` moved for good, and the line passed the defect.

**Cause.** A restore started unsuspended. After a recovery, the first station that knew nothing ended the
suspension, and uploads did not wait for the first version then.

**Fix.** A suspension begins with each restore, and ends no earlier than [the wait for copies](../copy-waits.md).
Uploads always wait for the first version, and for the whole wait if no version has survived.

**Cost.** After each incomplete recovery, uploads are retried until the first version, up to 25 s after a cold start.

**Tests.** `test_an_import_reaches_no_stable_before_a_station_shows_the_lost_policy` and
`test_the_first_station_after_a_recovery_ends_no_suspension` in tests/station/test_copy_waits.py.
