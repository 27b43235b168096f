# `cluster recover` as root left a node that could not start

**Found by** an independent tester of etcd and file systems.

**Cause.** The new files belonged to root.

**Fix.** The command, and `station import-calibration`, refuse any user but the owner of the state.

**Cost.** None.

**Test.** `test_another_user_than_the_nodes_is_refused`.

**Release audit.** The test was weaker than the script, and now also requires unchanged files. On another user's real files, root's `recover` and `mark-stale` were refused and changed nothing; the script could not start its unprivileged nodes.
