# P8: a connected station did not notice that its part type was retired

**Found.** By an independent tester, after a drained group's nodes had been removed, and with two of four
endpoints down. The station passed parts of a retired, and then deleted, part type.

**Cause.** A refusal counted only from a majority of the configured endpoints, because a plant's node is not
trusted. Silent endpoints counted against it.

**Fix.** Unless a node confirms a head, one refusal is enough if the token or a signed list shows a storage node,
and that node has a quorum. That covers revocations too. It costs nothing.

**Test.** `test_a_storage_node_with_a_quorum_ends_a_replica_while_other_endpoints_are_silent` in
tests/security/test_scoring_nodes.py.
