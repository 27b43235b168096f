# `remove-node --config` changed another cluster

**Found by.** An independent tester (P7).

**How it showed.** With a staging cluster's configuration, the command removed the node of that ID from the cluster in
`./refbank-cluster`, and exited 0.

**Cause.** A configuration of another cluster was replaced by the directory's own, even for the default directory.

**Fix.** The membership commands and `rotate-secret` refuse that, unless `--directory` names another directory.

**Test.** `test_the_configuration_of_another_cluster_is_refused`.
