# A node returned from isolation with no bank

**Found by** the developers: 30 s after an isolation of 90 s, a node held none.

**Cause.** Alone, it planned banks that it could not fetch. Those failures marked it as unable to
load, so after its return every plan omitted it for longer than a handover.

On a real cluster, release 0.4.0 withdrew all 3 banks of that node from 15 to 25 s after its return,
and showed `node_replica_stuck`. With the fix it kept them. Each was run once.
In a later run with the fix, the node advertised its 3 banks 1 s after its return, and kept them.

**Fix.** A failed load counts only if a node of the storage group is live, or if the node holds an
older version of that bank.

**Cost.** An isolated node no longer reports `node_replica_stuck` for banks that it never held.

**Test.** `test_isolated_node_is_not_failing_for_banks_that_it_planned_alone`.
