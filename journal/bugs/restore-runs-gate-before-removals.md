# A restore ran the gate before it had added the removals (O3)

**Found by** an independent tester. The defect passed on `stable` for a moment, so the gate promoted a version
that it had blocked.

**Cause.** The head and `auto` were set first, and the removals came after all heads.

**Fix.** Every run suspends `stable` before its first change, and resumes it as its last step.

**Cost.** Two catalog writes for each part type under `auto`. An interrupted `--decisions-only` leaves
`stable` suspended until it is repeated.

**Test.** `test_the_gate_judges_no_restored_version_before_the_removals`.
