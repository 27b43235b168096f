# Vector IDs could jump between two rounds of one version

**Found by** an independent tester of restores, by reading. A test of the publication showed it; it was not
reproduced on real processes.

**Cause.** Each round of a merge decided anew whether to skip the IDs of lost versions, which it does unless a
storage node of 0.4.0 is live. If that node stopped between two rounds, the gap lay among the version's own
contributions. The manifest cannot describe that, so `verify` would fail for all later versions.

**Fix.** The publication decides once. It costs nothing.

**Test.** `test_all_rounds_of_a_version_skip_the_same_vector_ids`.
