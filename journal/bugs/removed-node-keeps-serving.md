# A node that missed its removal kept serving

**Found by** an independent tester of permissions.

**How it showed.** A plant's node was down during `remove-node`. After its restart it scored on an old
version, in which a retracted defect passed, and accepted a revoked token.

**Cause.** It could learn its revocation only from a catalog, and peers refuse a revoked node's heartbeat.
It took the refusal for an outage.

**Fix.** `server/cluster/own_removal.py` takes the refusal itself, and records it in the file `revoked`.
Other refusals, as during a rotation of the secret, do not count. A node that is missing from its own
catalog is not ready either. A catalog that a quorum confirms later lifts the mark, since a restore can
undo a removal. A node that knows no current member gets no refusal, so the catalog also lists removed members,
and each voter tells them until they answer.

**Rejected:** answering with the signed catalog, which would let a stolen node follow the members and
heads for good. The refusal also comes from nodes of earlier releases.

**Cost.** A scoring-only node can stop another one of its site while that reaches no voter. Voters keep
connecting to the address of a node that was dead at its removal, every 3 s.

**Tests.** `test_node_that_missed_its_removal_serves_nothing`,
`test_removed_node_that_knows_no_member_serves_nothing`.
