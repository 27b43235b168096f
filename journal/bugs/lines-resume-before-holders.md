# After a restore, a line passed a retracted defect before its witness had connected (K1, K5)

**Found by.** Listed as known; an independent tester reproduced K5 on processes.

**How it showed.** A station that had been off during a retraction connected first, and passed the defect with
score 0. The status listed nothing, and the restore had printed only its usual warning.

**Cause.** The restored cluster took the decisions that it lacked for none. It did not know who held copies.

**Fix.** [The wait for copies](../copy-waits.md). That entry has the costs, and what remains of K1: a decision
that nothing outside the lost cluster has stored.

**Tests.** In tests/station/test_copy_waits.py: `test_a_line_waits_for_the_station_that_knows_a_lost_retraction`,
`test_a_follower_that_was_current_is_no_proof`, `test_a_restore_waits_for_the_data_directory_of_a_plant_node`,
`test_a_station_whose_copies_cannot_be_verified_stays_awaited` and
`test_a_waiver_resumes_the_lines_and_unlists_the_station`. The rest of K1 is the expected failure
`test_a_retraction_that_no_holder_has_stored_survives_a_restore` in tests/station/test_lost_state.py.
