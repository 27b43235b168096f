# Member changes counted a node with a full disk

**Found by** an independent tester of the core. In a group of three non-voters with one full disk,
`add-node` and `replace-node` succeeded, and the group's uploads then failed.

**Cause.** The majority checks counted admitted nodes. Only an etcd voter loses its admission when its
disk fills.

**Fix.** The progress exchange carries `can_write`, and the checks omit a node without it. They still
count it if its group, or the voters, have no writable majority anyway: no writes can be stopped then,
and the operator must be able to replace full disks.

**Cost.** One optional field in an internal message. A node before 0.5.0 counts as writable.

**Test.** `test_member_changes_keep_a_writable_majority` in `tests/server/test_unwritable_nodes.py`.
