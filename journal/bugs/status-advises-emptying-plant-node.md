# During a restore, the status advised emptying a scoring-only node's directory

**Found by.** An independent tester of the operator's tools.

**How it showed.** Until the restore ended, `refbank status` showed `foreign_node` for the plant's node,
with "restart it with an empty data directory". Doing so deleted the only copy of a retraction from
after the backup, and the defect stayed in the restored bank.

**Cause.** The problem had one message for all roles, although a scoring-only node keeps signed
removals and joins a restored cluster by itself. The manual gave the same advice in three places.

**Fix.** For a scoring-only node, the message and the manual say to keep the directory during a
restore. A new cluster cannot know that a restore will follow, so the message names both cases.

**Cost.** None.

**Test.** `test_running_scoring_node_client_and_station_follow_siblings_and_a_chain` in
tests/faults/test_cluster_identity.py.
