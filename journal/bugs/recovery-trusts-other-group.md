# A recovery did not check other storage groups

**Found by** an independent tester of upgrades and backups. It reported an upload as recovered that
no disk had, and the group never caught up.

**Cause.** It checked only its own group's blobs, and trusted the others' tails.

**Fix.** The survivors of each other group are asked for every permanent blob, and unpublished
uploads are verified as in the own group. The rule that trusted a tail is gone.

**Cost.** A new internal endpoint. The command fetches the other groups' manifests, ledger chunks
and unpublished uploads, and refuses while a whole group is unreachable.

**Test.** `test_recovery_checks_the_blobs_of_another_storage_group`.

**A bug of that fix,** found by an independent tester of the operator's tools: if two groups' snapshots
were seconds apart, the later catalog named a version that the other group lacked, and every voter refused.
If blobs are missing, a part type now goes back to the newest head in its own group's catalogs, with the
warning. For another group, all of its nodes must answer. If a node of the group knows the newer head, the
command still refuses. The cost: a stopped survivor of the own group is not waited for, and its data become
orphans. Test: `test_recovery_from_snapshots_of_two_groups_at_different_times`.
