# A repeated `rotate-secret` listed no credential to reissue

**Found by** an independent tester of upgrades and backups. A station was locked out after the
rotation.

**Cause.** Only the run that created the new secret computed the list.

**Fix.** The list is stored before the secret, and every run prints it.

**Cost.** The file `authority/ending-credentials`.

**Test.** `test_a_rotation_lists_the_ending_credentials_and_revokes_a_removed_node`.
