# A station's wrong clock hid its verdicts (T3)

**Found by:** an independent tester.

**How it showed.** With a clock two hours behind, `verdicts list --since` had none of 40 passes, and was called
complete. With one a year behind, the counts lacked them.

**Cause.** The filter and the counts both used the station's clock, which nothing compared with the cluster's.

**Fix.** The station measures its offset with each report, and counts in the cluster's hours. Lists and counts
name it where the offset matters. See [numbered verdicts](../numbered-verdicts.md).

**Cost.** None measured.

**Test.** `test_a_wrong_clock_is_named_where_it_hides_verdicts` in `tests/station/test_verdict_gaps.py`.
