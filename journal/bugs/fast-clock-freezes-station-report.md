# A clock that was briefly ahead froze a station's report

**Found by** an independent tester of the scoring and status fixes, before the release.

**How it showed.** The collector's clock was two hours ahead for 15 s. Afterwards the status kept
the report from that time: it showed `station_lags_retraction` for a station that had the
retraction, and would have hidden any new problem of that station.

**Cause.** Storage nodes copy replica stations' reports from each other, and kept the one with the
largest `received_at`. Every 10 s, the copy from the future replaced the station's current report.

**Fix.** A node sends its time with the request, and gets each `received_at` converted to its own
clock. The request's delay only makes a copy older. A report that is dated after its node's current
time is not exported, and any copy replaces it.

**Cost.** One more parameter in an internal request that no release has. No format changed.

**Test.** `test_a_report_dated_by_a_fast_clock_does_not_replace_later_ones`.
