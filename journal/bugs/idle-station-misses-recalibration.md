# An idle station did not report that it needs a recalibration

**Found by** an independent tester of the status page: it showed only after the first good part had
failed.

**Cause.** A station without a replica or known defects learned of versions only from its verdicts
and syncs.

**Fix.** Before a report, at most every 30 s, a calibrated station scores one patch, and
recalibrates on a new version.

**Cost.** One patch a minute for each station. An idle station recalibrates as often as a busy one,
at background priority.

**Test.** `test_an_idle_station_reports_the_need_for_a_recalibration`.
