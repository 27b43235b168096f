# A clock that was wrong only during an outage hides verdicts from a list (V6)

**Found by:** an independent tester.

**How it showed.** A station's clock was two hours behind during an outage, and right after its next start.
`verdicts list --since` had 0 of 40 passes, and said that the station had answered in full.

**Cause.** A session that never connected gets its successor's offset, which is a guess. A session whose clock steps
while it runs knows its offsets, but stores them only when it closes or reports, so a crash loses them.

**Fix.** None; I designed one, and did not build it so close to the release. It needs:

- The sessions file written whenever a verdict's offset leaves the stored bounds, off the scoring path.
- For a session without a reply, bounds instead of a guess. Its true times lie between its predecessor's last known
  cluster time and its successor's opening. With an unchanged boot ID, the monotonic clock gives them exactly.

Only testing whether a session starts before its predecessor's end misses each error that is shorter than the pause
between them. Calling every such session unknown would name a station in each list by time after each offline start.

**Test.** `test_a_clock_that_was_wrong_only_during_an_outage_is_named` in `tests/station/test_verdict_gaps.py` is
expected to fail. It has the start with a wrong clock; the step before a crash has no test.
