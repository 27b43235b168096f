# A lossy recovery undid revocations that other nodes knew

**Found by** the developers, who had documented it.

**Cause.** A node replaced its set of revoked IDs with that of the recovered catalog.

**Fix.** The set only grows, and is saved in the catalog file. A storage node commits the IDs that
the cluster lacks. The recovery also takes the signed revocations of running scoring-only nodes and
spares. A revocation that no surviving node saw is lost with its disks.

**Rejected or wrong.** Letting scoring-only nodes submit IDs, with which one could revoke anybody.

**Cost.** One optional field in the catalog file.

**Test.** `test_a_returning_node_repeats_a_revocation_that_the_recovery_lost`,
`test_a_recovery_from_a_snapshot_warns_and_keeps_a_scoring_nodes_revocations`.

**A remaining case,** found by an independent tester of the operator's tools: a scoring-only node had
adopted a rolled-back catalog before the recovery, and so had no signature for the revocation that it
still enforced. A node now keeps each sealed catalog with a revocation that its current one lacks, and the
recovery verifies those too. That costs one optional field. Test:
`test_a_recovery_keeps_a_revocation_from_a_scoring_nodes_superseded_catalog`.
