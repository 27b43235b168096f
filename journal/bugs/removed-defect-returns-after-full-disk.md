# A known defect that was removed on a full disk stopped the line after a restart

**Found by** an independent tester of the clients.

**How it showed.** It came back as corrupt, and exports failed meanwhile.

**Cause.** The index could not be rewritten, which was only logged.

**Fix.** The defect's file is renamed to a tombstone, which needs no space, and stays until the
index is rewritten.

**Cost.** None.

**Test.** `test_a_defect_is_removed_on_a_full_disk`.
