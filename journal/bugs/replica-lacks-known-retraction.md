# A station passed parts on a replica that it knew to lack a retraction

**Found.** The developers' list of known bugs: `"auto"` stayed on such a replica for up to 15
minutes, although the cluster could answer.

**Cause.** The choice of the path looked only at overdue retractions.

**Fix.** A part first waits for the replica, for at most half of its timeout, and until 2 s after
the notice, or 10 s with `"local"`. Then `"auto"` uses the cluster. If the cluster rejects the part
but the floor cannot be stored, the replica may not pass it. `"local"` keeps judging on its replica,
but first has the cluster score a part that would pass, for at most 2 s, and refuses it if that score
exceeds the threshold. Good parts still pass.

**Rejected and left.** Without the wait, each retraction would send all stations to nodes that are
not sized for them. Refusing at once where the cluster cannot answer, as in an
outage, would stop a line for every slow download and every failover of a relay, against the promise
that a replica bridges those. The limit of 15 minutes stays there.

**Cost.** A part that arrives while a retraction loads is delayed. If an outage begins after a
verdict on the cluster and before the replica has that version, the line stops.

**Test.** `test_retracted_defect_stops_passing_after_15_minutes` and
`test_replica_passes_nothing_that_the_cluster_rejects_on_a_full_disk` in
tests/station/test_stuck_replicas.py.

**A failed attempt.** The first rule refused every part that the cluster had not passed, without a
score. The fault `fill_line_disk` then lost 3 parts. The rule now needs a missing retraction, and a
score on the cluster above the replica's threshold. That still contradicts the checker's rule that a
usable replica judges every part, since the only judgment would be a known wrong pass. The checker
now accepts this one refusal, if its own scan of the newer version confirms the score.

**An empty bank.** An independent tester of the calibration retracted every contribution. A `"local"` station
took the cluster's answer that the bank is empty for an outage, and passed the defect again. Only
`UnavailableError` now counts as one (`test_a_stuck_local_replica_passes_nothing_once_every_row_is_retracted`).

**Overload.** The same tester read that an overloaded cluster counted as an outage, and a test showed it for
`"auto"` too (`test_an_overloaded_cluster_is_no_outage_for_a_failing_replica`). A replica whose updates fail
now passes no part that the cluster has refused to score, at the cost of good parts. One that is still
loading keeps judging: a large retraction sends all stations to the nodes at once, and would otherwise stop
healthy lines. No answer within 2 s still counts as an outage, within the limit of 15 minutes.
