# A node's restart dropped the last reports of closed stations (R8)

**Found by:** an independent tester.

**How it showed.** After a rolling restart, the counts lacked 2 to 4 of 6 stations, and a list did not name them.

**Cause.** The collector kept reports in memory for up to 20 s, and a closed station repeats nothing. A plant's
node likewise kept them for 5 s, and dropped them after a failure.

**Fix.** A session's first and last reports go to a majority before the reply, in writes that concurrent reports
share. A plant's node passes a last report on at once, and repeats it after a failure. If the report is lost
anyway, the session stays open in the cluster, and the counts name the station.

**Cost.** Those two reports wait for a majority, for at most 0.8 s.

**Test.** `test_a_last_report_outlasts_a_kill_and_a_minority_says_that_it_is_one` in
`tests/server/test_verdict_durability.py`.
