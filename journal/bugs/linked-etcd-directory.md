# A node whose `data/etcd` was a symbolic link never rejoined

**Found by** an independent tester of dependencies, as a lead; reproduced in the release audit.

**How it showed.** After a corrupt log, the node left etcd, and kept logging "Cannot call rmtree on a symbolic link".

**Cause.** It deleted the directory itself.

**Fix.** It empties a link's target or a mount point, except `lost+found`. Only the link was run. A bind
mount within one file system is not recognized.

**Cost.** None.

**Test.** `test_a_node_with_a_linked_etcd_directory_rejoins`.
