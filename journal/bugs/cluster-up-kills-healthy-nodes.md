# `cluster up` killed the healthy nodes after `recover --lost`

**Found by** an independent tester of the operator's commands.

**Cause.** It waited for a node that was no longer a member, and then killed all that it had
started.

**Fix.** It omits nodes that the newest stored catalog lacks, and leaves the others running if one
fails.

**Cost.** After a failure, `cluster down` stops the rest.

**Test.** `test_a_lost_scoring_node_is_revoked_and_not_started`,
`test_up_leaves_the_other_nodes_running_if_one_exits`.
