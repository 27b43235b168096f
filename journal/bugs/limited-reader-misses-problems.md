# A limited reader missed problems

**Found by** an independent tester of permissions: "Problems: none" while the merges of its part
type were killed.

**Cause.** The filter took the start of every subject for a part type.

**Fix.** It knows the kinds that concern a node, and the one that names its part type last.
`blob_unreadable` is shown without its path. A new field of `Problem` would have been missing from
older nodes' reports.

**Cost.** None.

**Test.** `test_a_limited_reader_sees_the_problems_of_nodes_and_of_its_part_types`.
