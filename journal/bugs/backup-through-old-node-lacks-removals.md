# A backup through a node of 0.4.0 lacked acknowledged removals

**Found by** an independent tester of merging, in a cluster with one node of 0.4.0. A backup during a
split retraction had its first part, but not the retraction. After the restore, 1.1 of its 1.2 million
rows stayed in the input for good, and the warning named only retractions after the backup.

**Cause.** That release has no endpoint for pending removals, and its 404 was read as "none".

**Fix.** The backup then reads each station's changes, which every release answers from a quorum.

**Left.** Through such a node, it misses the removals of a station with no published contribution. The
backup has none of that station's rows.

**Cost.** One request for each station and part type, until every node is upgraded.

**Test.** `test_a_backup_holds_unpublished_removals` in `tests/cli/test_restore_checks.py`.
