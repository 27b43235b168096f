# A restart erased the warning that a station may pass defects

**Found by** an independent tester of the status page: after `cluster down` and `up`, a paused
station that lacked a retraction was gone.

**Cause.** Reports were only in the collector's memory, and a cut-off station cannot report again. A
failover had the same effect.

**Fix.** Each storage node stores the last reports of stations on replicas in `replica-reports-1`,
and merges those of its group every 10 s. A closing report is kept as long as the one that it
replaces, so that a returning node revives no warning. The metadata store was not used, because each
version would cost a write for each station.

**Cost.** A new file, which older releases ignore. Every 10 s, each storage node writes it at most
once more, and sends one request for each part type to each node of its group. After a crash, a
station's entry can be 20 s old until it reports again.

**Test.** `test_a_cut_off_station_stays_a_problem_through_restarts_and_a_failover`, in a browser.
