# A recovery from snapshots depended on the start order

**Found by** an independent tester of upgrades and snapshots.

**How it showed.** After snapshots of all nodes and `cluster recover` on one, the other two started first. They
resumed the old history, reused a version number, and acknowledged writes that left the ledger when the
recovered node started.

**Cause.** The recovery wrote to one disk. To the others, their start looked like the end of a power loss.

**Fix.** `refbank cluster mark-stale` clears a stopped node's progress record, so that it catches up before it
votes. The procedure runs it on every other node, and the recovery marks those in its own cluster directory.

**Rejected:** a recovery on every node, since two of them would again form a majority under a lower epoch.
Emptying the other disks deletes other groups' blobs and possible orphans.

**Cost.** One more command for each machine.

**Test.** `test_recovery_from_snapshots_holds_if_the_recovered_node_starts_last`.

**Second reading,** by a reviewer who wrote neither the fix nor the test: as strict as the script,
which waits for the two old nodes to serve. Each of its three violations needs their admission, and the
test requires that they try to catch up instead, and that the next version has a new number.

**Release audit.** The script waits for two marked nodes to serve, which was the bug; the test forbids that, and is as strict.
