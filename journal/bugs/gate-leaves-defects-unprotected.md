# The gate left defects unprotected, and did not say so (K12)

**Listed as known.** One stained good part raised the threshold above a defect that the lines rejected. A
set without a good part protected nothing. A known defect waited for the next sync.

**Cause.** The threshold set no outliers aside, `_has_both_labels` turned the gate off, and only a sync
registered.

**Fix.** The evaluation and the gate use the station's rule for outlying scores. Without a good part, a
version that lowers a defect's score by 10% is blocked. The status lists `defects_unprotected`.
`add_known_defect` registers, and each report repeats a failed attempt.

**Cost.** More protected defects block more healthy versions ([the figures](../stored-protections.md)). In
an outage, `add_known_defect` waits 10 s for the cluster. A set with missed defects has a lasting problem in
the status.

**Test.** `test_a_stained_good_part_is_set_aside`,
`test_without_a_good_part_only_a_covering_version_is_blocked`,
`test_the_status_lists_a_defect_that_the_gate_cannot_protect` and
`test_a_known_defect_is_registered_without_a_sync`.
