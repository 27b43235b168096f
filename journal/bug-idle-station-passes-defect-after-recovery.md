# An idle station passed a retracted defect just after a recovery

**Found by** an independent tester of restores.

**How it showed.** A station that scores on the cluster stored a signed retraction, but judged no part
on that version. After a recovery from an earlier snapshot, it passed the defect for about 14 s.

**Cause.** Its floor allowed the snapshot's version, and only a check by a quorum stopped its passes.

**Fix.** While its last request for the head has failed or returned an earlier one, no score from the
cluster passes on a version below the stored head's last removal.

**Alternatives.** Raising the floor to each stored head would stop a station whose replica or plant's
node has not loaded that version when an outage begins.

**Cost.** A station that is cut off with a node that has not even heard of such a removal passes
nothing, as if it had judged a part on that version.

**Test.** `test_an_idle_station_passes_no_retracted_defect_after_a_recovery` in
tests/station/test_restores.py.

**A recovery between two polls,** 10 s apart, still let the defect pass, as that tester saw. A pass on a
version below the last removal now asks for the current head, which must have that removal. The new test
also showed a pass on the recovery's first new version, whose number is above the lost head's. A head whose
last removal is earlier than a stored head's now stops passes until the cluster has checked the stored one.
That costs one request for each pass on a node that has not loaded a removal yet. A new version that has
another removal, or whose head takes over 0.25 s to arrive, is still judged until that check, which starts at once.
Test: `test_a_recovery_between_two_polls_lets_no_retracted_defect_pass`.
