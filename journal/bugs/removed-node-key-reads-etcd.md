# etcd admitted a removed node's key

**Found by** an independent tester of permissions.

**How it showed.** After `remove-node`, that node's key read etcd on every voter until the voter restarted.

**Cause.** The digests of former members' keys stayed in memory, and open connections were never checked
again.

**Fix.** Only the current members' keys count, and the client port closes the connections of any other.
On the peer port, etcd itself ends the streams of a removed member.

**Cost.** Each voter checks the certificates of its open client connections once a second.

**Test.** `test_removed_node_loses_new_and_open_connections`.
