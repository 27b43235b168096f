# A voter that returned after an old majority cost the cluster its quorum

**Found by** the developers, when `test_majority_of_old_etcd_disks_loses_nothing_that_a_returning_node_has`
timed out under load.

**How it showed.** An old disk and a lagging node had resumed without the third voter. When that one returned,
it proved the old disk stale. Neither of the two was then admitted again, and nothing reported the lost writes.

**Cause.** The returning log had committed entries at indexes that the others had reused. Raft acknowledges such
entries without applying them, so it skipped the stale member's removal, and each new member took the removed ID
from its list. Past those indexes it could append nothing.

**Fix.** A voter that is proved stale after it has voted first removes the members of the returning nodes, and
then its own. All of them catch up from the rest, and report what the cluster lacks.

**Failed attempt:** the returning node compared its member list with the others'. Its etcd never gets far enough
to answer.

**Cost.** Of three voters, one holds the metadata alone until the other two have caught up.

**Test.** `test_member_whose_log_an_old_majority_has_overwritten_is_replaced`.
