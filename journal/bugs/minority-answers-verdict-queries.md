# A cut-off node gave partial verdict answers as complete (R6)

**Found by:** an independent tester.

**How it showed.** Counts had 0 of 50 verdicts in 15 of 45 calls, without a warning.

**Cause.** The node ignored unreachable peers, and no result could say so.

**Fix.** A result that covers no majority of the group has `is_partial`. The client then asks its other
endpoints, and the commands exit with 1 if none does better.

**Cost.** Up to seven further requests in an outage.

**Test.** The first and the third test in `tests/server/test_verdict_durability.py`.
