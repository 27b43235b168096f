# Nodes and recoveries trusted corrupt SQLite records

**Found by** an independent tester of recoveries, by reading. Tests reproduced it: the store returned a
changed catalog record, and a recovery dropped an acknowledged contribution because it preferred a corrupt
tail entry to the intact copy.

**Cause.** SQLite has no checksums.

**Fix.** Each write records a checksum in a second table, and each read checks it. Nodes refuse a corrupt
file as they refuse an old one, and a recovery uses the nodes' checksummed files instead.

**Rejected.** Comparing records with a node's catalog or entry copies, which covers only some reads. A new
column, which would fail the writes of 0.4.0 during an upgrade.

**Cost.** One more row for each write, and one more lookup for each record read; neither was timed. After one
corrupt record, a recovery loses the list of credentials and the held uploads, and says so. Records from
earlier releases are unchecked until they are written again.

**A first fix missed keys.** An independent tester flipped one bit of a part type's key in the file. The key left
the range of every read, and the part type vanished without a problem. Each read now also compares its keys with
those of the checksums, which costs a second range scan (not timed).

**Tests.** `test_a_corrupt_record_is_refused`, `test_a_key_that_corruption_moves_out_of_the_read_range_is_refused`,
`test_a_corrupt_tail_entry_in_sqlite_does_not_replace_its_copy`.
