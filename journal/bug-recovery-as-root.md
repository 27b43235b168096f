# `cluster recover` as root left a node that could not start

**Found by** an independent tester of etcd and file systems.

**Cause.** The new files belonged to root.

**Fix.** The command, and `station import-calibration`, refuse any user but the owner of the state.

**Cost.** None.

**Test.** `test_another_user_than_the_nodes_is_refused`.
