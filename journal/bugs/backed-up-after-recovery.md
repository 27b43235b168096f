# After a recovery, decisions counted as backed up although no backup had them (O6, T8)

**Found by** an independent tester. `is_backed_up` was True for a retraction and for the policy `manual`, and
a restore undid both.

**Cause.** The recovery kept `has_backup` from a store without the later pending records. A restarted follower
confirmed subjects before a pass had accepted the cluster, and the restore compared revisions of two epochs.

**Fix.** A recovery clears `has_backup` until the next complete pass, and the status asks for a backup.
`catalog/has-backup` tells it of a backup when the store is lost. Policies are ordered by epoch first.

**Cost.** One catalog key. A cluster whose snapshot precedes its first backup, or whose last complete pass was
by 0.6.0 and whose store is lost, answers None.

**Test.** `test_nothing_counts_as_backed_up_after_a_recovery` and
`test_changes_after_a_recovery_outrank_the_lost_ones`.
