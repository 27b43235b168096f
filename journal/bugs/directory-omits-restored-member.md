# The cluster directory omitted a member that a restore had revived

**Found by.** An independent tester of the operator's tools, by reading.

**Symptom.** After a restore on the original bundles, a node that had been replaced is a member
again, but `renew-certificates` skipped it.

**Cause.** The replacement had removed it from `cluster.toml`, and the member commands updated only
the entries that the file had.

**Fix.** They also add each current member whose bundle is in the directory. The restore procedure
runs one, to remove the later node.

**Cost.** None. `renew-certificates` works offline, so it still skips the node until a member
command has run.

**Test.** `test_a_member_that_a_restore_brought_back_returns_to_the_directory`.
