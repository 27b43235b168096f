# A plant's node did not bring back a lost revocation or deletion (T7, K20)

**Found by** an independent tester, and listed as known. The revoked token uploaded again, and the status
advised creating the deleted part type.

**Cause.** Only a running recovery read a scoring-only node's sealed catalogs, and a restore made it discard
them.

**Fix.** Every node stores one sealed catalog with all revocations and tombstones that it knows, outside its
cache. It presents that when the current catalog lacks one. A part type that exists again is retired once, not
deleted.

**Still open.** Stations keep no signed tombstone, so without a surviving node or disk the deletion is lost. A
station that has met it refuses to resend; one that was off follows the operator's decision.

**Cost.** A second copy of the catalog on each node, rewritten at most every 2 s while revocations or
deletions arrive. A scoring-only node may call one more endpoint. Until it connects, the token is valid.

**Test.** `test_a_plant_node_repeats_lost_revocations_and_deletions`,
`test_it_cannot_forge_a_lost_revocation`, and the expected failure
`test_a_deletion_that_only_clients_have_seen_survives_a_restore`.
