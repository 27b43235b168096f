# A reopened station was taken for two PCs

**Found by** an independent tester of the cluster under load: one station logged "another PC uses
station_id" 6 times in 3 runs.

**Cause.** Late reports of closed sessions counted as returns of a second PC. This was shown on the
table, not in those runs.

**Fix.** A late closing report, and any later one of that session, no longer count or replace the
newest session's report.

**Second fix.** A tester of recorded histories still got the problem from three quick restarts behind a
plant's node, which relays ordinary reports up to 5 s late. A state directory now stores its last
session IDs, each report lists them, and the collector ignores those sessions for a minute. Ignoring
them for good would hide a directory that was copied while open. Relying on the closing report would
miss crashes, and stations without a replica, which send none.

**Cost.** One small file, written at each opening, and one optional field of up to 180 bytes. A station of
an earlier release sends no such list.

**Test.** `test_late_reports_of_closed_sessions_are_not_concurrent`,
`test_reports_that_arrive_after_several_restarts_are_not_a_shared_id`.
