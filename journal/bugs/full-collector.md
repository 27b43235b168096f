# A collector with a full disk stopped verdict queries and near copies (C6)

**Found by:** an independent tester.

**How it showed.** With one of three disks full, the counts and the list lacked a station that the other two
nodes had, and the status listed no near copy.

**Cause.** The collector was the first live node, whether or not it could write, and a failed write of fetched
counts was ignored.

**Fix.** A node that cannot write comes last. Counts that a node cannot store make its answer partial.

**Cost.** The stations' reports are missing from the status for up to a minute after the collector changes, as
after its failure.

**Test.** `test_a_node_that_cannot_write_collects_only_if_no_other_can` in
`tests/server/test_verdict_durability.py`.
