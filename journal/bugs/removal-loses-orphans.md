# Removing a running node lost its orphans without a message

**Found by.** Reading the code, after [the same fault of spares](spare-strands-orphans.md).

**Symptom.** `remove-node` or `replace-node` succeeded for the only holder of acknowledged data, which
then vanished from `orphans list`.

**Cause.** A removal checked only the blobs of the current history.

**Fix.** If the node's marker says that it may hold orphans, the removal asks it for them, and is
refused unless another node of its group reports each one. Refusing on the marker alone was rejected:
a node whose disk was lost before a recovery keeps that marker, and must be removable.

**Cost.** One search for orphans on a marked node, and on its group if it has any.

**A node that is down** was still removed without a message. The status now shows
`orphans_unreachable` for it, and the removal and `orphans list` print that. A removal deletes no file, so
it is not refused. The manual has a procedure that gives the removed node's `part-types` directory to a
member, which then reports the orphans.

**Test.** `test_returning_node_keeps_and_reports_what_the_cluster_lacks`,
`test_orphans_of_a_node_that_was_removed_while_down_can_be_restored`.
