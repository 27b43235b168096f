# Backups and several reads trusted one node's view

**Found by** two independent testers. With a node cut off, 7 of 91 backups omitted a part type, and
`list_manifests` and `trace_vector` returned old state.

**Cause.** These calls read the answering node's catalog.

**Fix.** `list_part_types` has `from_quorum`, which backup, restore and the commands for all part
types use. `list_manifests`, `list_stations`, `trace_vector` and `list_orphans` read from a quorum,
and a trace shows pending retractions. `part-type configure`, `pin` and `unpin` no longer write back
stale settings.

**Cost.** One or two metadata reads for each call, which fails without a quorum. A node of 0.4.0
ignores `from_quorum` in the list.

**Test.** `tests/cli/test_quorum_reads.py`.

**A bug of this fix.** An independent tester of the fixes found that `station explain` and the reasons
of known defects then needed a quorum too. They want only a row's origin, which never changes, so they
trace with `from_quorum=False` (`test_one_node_explains_a_verdict`).
