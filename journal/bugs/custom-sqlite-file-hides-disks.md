# With a custom `sqlite_file`, a recovery read no other disk

**Found by** an independent tester of the operator's tools, by reading. A recovery on a node that had
been stopped earlier gave up a version that the other nodes' disks had.

**Cause.** The other bundles were looked for only in `nodes/` beside the SQLite file.

**Fix.** They are also looked for beside the node's own bundle. Bundles in neither directory are still
unread, which the report says.

**Cost.** None.

**Test.** `test_a_recovery_reads_the_other_disks_with_a_custom_sqlite_file`.
