# Removing a running node lost its orphans without a message

**Found by.** Reading the code, after [the same fault of spares](bug-spare-strands-orphans.md).

**Symptom.** `remove-node` or `replace-node` succeeded for the only holder of acknowledged data, which
then vanished from `orphans list`.

**Cause.** A removal checked only the blobs of the current history.

**Fix.** If the node's marker says that it may hold orphans, the removal asks it for them, and is
refused unless another node of its group reports each one. Refusing on the marker alone was rejected:
a node whose disk was lost before a recovery keeps that marker, and must be removable.

**Cost.** One search for orphans on a marked node, and on its group if it has any. A node that is down
or cannot answer the search is removed as before.

**Test.** `test_returning_node_keeps_and_reports_what_the_cluster_lacks`.
