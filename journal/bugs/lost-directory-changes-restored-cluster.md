# A lost cluster's directory changed the restored cluster

**Found by** an independent tester of the operator's tools.

**How it showed.** With `REFBANK_CONFIG` of the new cluster and the old default directory,
`replace-node` removed a healthy voter, and printed a bundle that could not join.

**Cause.** One equal URL made a configuration count as the directory's.

**Fix.** It must also trust the directory's authority.

**Cost.** None.

**Test.** `test_the_directory_of_a_lost_cluster_does_not_change_its_successor`.
