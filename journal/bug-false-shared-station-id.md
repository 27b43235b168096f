# A reopened station was taken for two PCs

**Found by** an independent tester of the cluster under load: one station logged "another PC uses
station_id" 6 times in 3 runs.

**Cause.** Late reports of closed sessions counted as returns of a second PC. This was shown on the
table, not in those runs.

**Fix.** A late closing report, and any later one of that session, no longer count or replace the
newest session's report.

**Cost.** None.

**Test.** `test_late_reports_of_closed_sessions_are_not_concurrent`.
