# A station that was opened with a revoked token kept its replica

**Found.** The developers' list of known bugs: it could then judge offline.

**Cause.** Opening raised before the replica had polled. Deleting on every refusal would punish a
mistyped token.

**Fix.** Opening deletes the replica if a majority of the endpoints say that the credential is revoked.
All releases use the same message for that. A refusal by a node that the token names as scoring-only
makes the client ask another node.

**Wrong first.** The first fix believed one node, so a plant's node could make a station delete its
replica. A reviewer saw that by reading, and a server that refuses every token reproduced it.

**Cost.** A revoked station keeps its replica while it reaches only a minority. Its opening takes up
to 2 s longer.

**Test.** `test_opening_deletes_the_replica_only_for_a_revoked_token` in
tests/station/test_replicas.py, and `test_one_nodes_claim_of_a_revocation_deletes_no_replica`.
