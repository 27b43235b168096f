# A scoring-only node that a recovery dropped was never revoked

**Found by** an independent tester of upgrades and backups. After `recover --lost` and
`remove-node`, it still received new versions.

**Cause.** The removal revoked only current members.

**Fix.** The recovery revokes it. After a restore or a recovery, removing a non-member also revokes.
During a secret rotation, the command revokes the bundle's new credential, which the nodes cannot
derive yet.

**Cost.** Removing a lost storage node lists a revoked `scorer` of its ID, which has no effect.

**Test.** `test_a_lost_scoring_node_is_revoked_and_not_started`,
`test_a_rotation_lists_the_ending_credentials_and_revokes_a_removed_node`.
