# An emptied node was admitted without a confirmed evaluation part

**Found by.** An independent tester (C3).

**How it showed.** The part's only copy was on a node that was switched off. An emptied node counted as caught up, and
`replace-node` then dropped that copy, with an empty status.

**Cause.** The repair took a record's blob for lost once the admitted nodes lacked it.

**Fix.** A complete repair needs that answer from every node of the group, as it does for a contribution.

**Cost.** With a blob that is lost for good, a node catches up only while the whole group answers.

**Test.** `test_a_repair_waits_for_a_stopped_node_that_may_have_the_last_patches`.
