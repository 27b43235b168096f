# A retraction or a resize ended a defect's protection (R1, U2)

**Found by** an independent tester. A retraction of a variant's good rows, or a smaller capacity, raised the
evaluation's threshold above a protected defect. That version became `stable`. The defect then counted as
passing there, so a later approval of it reached the lines.

**Cause.** The gate searched only added rows, assuming that fewer rows cannot make a defect pass. That holds
for its score, but not for the threshold. Protection was inferred from `stable` in each run.

**Fix.** A record stores the failure, and the set is scored on the candidate itself ([the
design](../stored-protections.md)).

**Cost.** Such a retraction or resize now waits for a person. A candidate that no replica holds is loaded on
the gate's node. A new record value, from feature level 4.

**Test.** `test_a_version_whose_threshold_rises_above_a_defect_is_blocked` in
tests/server/test_stored_protections.py, and tests/server/test_gate_invariant.py.
