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
That costs one request for each pass on a node that has not loaded a removal yet.
Test: `test_a_recovery_between_two_polls_lets_no_retracted_defect_pass`.

**A new version with another removal, or with a late head,** was still judged until that check. An independent tester
of the fix paused a station service during a recovery, and delayed its head checks by 1.2 s. The defect passed for
about 1.2 s, on the cluster and on a replica. The version number itself shows a recovery, whose first one is the time in
milliseconds. No part now passes on a version that is 100,000 or more above a stored head with a removal, until the
cluster has checked the stored heads. Test: `test_no_retracted_defect_passes_on_a_new_version_before_the_check`.

A first attempt waited until the check had deleted that head. By the code, a stale node that keeps naming it would then
have stopped a healthy line: `test_parts_pass_after_a_lossless_recovery_although_a_node_names_the_old_head`.

After a recovery that lost nothing, a station gives `not_inspected` instead of `pass` for as long as its check takes
beyond 0.25 s, or beyond 1 s with a replica. So does one that has missed 100,000 versions. A recovery within 100 s of
another one or of a restore is recognized only by its head.
