# `stable` skipped a passing version (K53)

**Listed as known.** With a healthy and then a blocked version waiting, `stable` moved to neither.

**Cause.** The gate judged only the head.

**Fix.** It searches backwards: past the covering contributions, or with a doubling step if there are none.
It skips versions that add rows which have been removed since.

**Cost.** Each attempt may load an old version. The doubling step can miss a passing version between two
blocked ones; a person can promote that. Approvals after the covering contribution still wait for a person.

**Test.** `test_stable_moves_to_the_newest_passing_version` and
`test_no_earlier_version_brings_removed_rows_to_stable`.
