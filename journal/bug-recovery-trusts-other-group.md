# A recovery did not check other storage groups

**Found by** an independent tester of upgrades and backups. It reported an upload as recovered that
no disk had, and the group never caught up.

**Cause.** It checked only its own group's blobs, and trusted the others' tails.

**Fix.** The survivors of each other group are asked for every permanent blob, and unpublished
uploads are verified as in the own group. The rule that trusted a tail is gone.

**Cost.** A new internal endpoint. The command fetches the other groups' manifests, ledger chunks
and unpublished uploads, and refuses while a whole group is unreachable.

**Test.** `test_recovery_checks_the_blobs_of_another_storage_group`.
