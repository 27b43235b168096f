# A spare replaced the only holder of acknowledged data

**Found by.** An independent tester of the operator's tools, on real processes.

**Symptom.** A node was down during a lossy recovery, and a spare then replaced it. When it
returned, no orphan was listed, and the manual said to erase its files.

**Cause.** A replacement checked only the blobs of the current history, and only members report
orphans. The same applied to a node that had reported its orphans and then went down.

**Fix.** The metadata store has a marker for each storage node that says whether it holds orphans. A
recovered store has none, which counts as yes until the node is admitted and has searched its disk.
A replacement by a spare is refused for such a node, and the spare logs why. A list of unread nodes
from the recovery was rejected, since it misses the second case.

**Cost.** Such a node is not replaced automatically, so its group lacks a copy until the operator
acts. That includes a node of release 0.4.0 in a cluster that was ever recovered, until it is
upgraded. One new key prefix, `orphan-markers/`. An explicit `remove-node` or `replace-node` has
[its own check](removal-loses-orphans.md).

**Test.** `test_a_spare_replaces_only_a_node_without_orphans`. The tester's script requires the
replacement as a precondition, so it now stops there. The test requires the same result: the returning
node's orphans are listed.

**Second reader.** The test is as strict as the script about the result. It requires the exact IDs,
where the script accepts any orphan, and it fails with the refusal disabled. It differs in two ways:
its timeout is 240 s instead of 45 s, and it stops the spare before the node returns. A variant that
keeps the spare running, as the script does, passed too.
