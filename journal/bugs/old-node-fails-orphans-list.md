# A returning node of 0.4.0 made every `orphans` command fail

**Found by** the developers, and reproduced on node processes with etcd. A storage node of 0.4.0 was down
during a recovery. Afterwards it never caught up, and `orphans list` printed "the ledger chunk has
format_version=3", without naming a node.

**Cause.** The first version after a recovery skips the lost vector IDs, which 0.4.0 cannot read. One
node's failed search failed the whole request.

**Fix.** The commands omit a node of an earlier release until it is admitted. The status, `orphans list`
and a removal name it, and the first two say to upgrade it. In the reproduction, the upgraded node caught up,
repeated its lost retraction, and its orphan was restored.

**Open.** It cannot catch up before the upgrade. Release 0.4.0 takes the next vector ID from a count, so as
a merger it would break any history with a gap, whatever the chunk's format. Omitting the gap while such a
node is down would give lost vector IDs to new rows, which is a wrong answer that no upgrade undoes.

**Cost.** The problem `orphans_unreachable`.

**Tests.** `test_a_node_that_needs_an_upgrade_is_reported_and_hides_no_other_orphans`, and the expected
failure `test_an_absent_node_of_release_0_4_can_read_the_recovered_ledger`.
