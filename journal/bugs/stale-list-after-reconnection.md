# S2, S3: a removed defect passed when an outage ended

**Found.** By an independent tester, under the policy `manual`. A station on the cluster passed the defect
for a second after its link had returned (S2). A station with a replica passed it 1 to 4 times, on a version
that had just been confirmed (S3).

**Cause.** Scores and heads resumed before the poll for the list did. A score named no removal position, and
a head's removal got a second of grace, whatever its age.

**Fix.** Scores, routes and confirmations name their removal position, and a pass needs the rows up to it.
The grace is gone. See [the design and its costs](../removal-positions.md).

**Test.** `test_a_pass_on_the_cluster_needs_the_removals_that_its_node_knows` and
`test_no_verdict_after_a_head_passes_its_removed_defect` in tests/station/test_removal_guard.py.
