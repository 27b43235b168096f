# The counts lacked a station's verdicts without a warning (V1, V2)

**Found by:** an independent tester.

**How it showed.** `verdicts counts` had 0 of 40 passes and named no station: after a PC had inspected in an outage
and was replaced, and for a dead station whose clock had once been an hour ahead.

**Cause.** Only a station's last session was checked. A report stamps all its sessions with one time, so the
station's own clock decided which was the last.

**Fix.** A session marks the earlier ones of its state directory with `has_successor`, since it reports their
tallies. Every other session that has not closed is named: once it is silent, or, if another PC has opened under
its ID since its last report, for the hours up to that opening. Still open: a replaced PC whose last reported
session had closed, and a killed session whose next four never reported, which is named although nothing is missing.
A named station is a warning, and the exit status stays 0.

**Cost.** One field in a report. A PC that is replaced without closing is named for ranges that include those hours.

**Test.** `test_the_counts_name_a_replaced_pc_for_the_hours_before_its_replacement` and the next one in
`tests/station/test_verdict_gaps.py`.
