# Moves filled their target group (H5, C5)

**Found by:** two independent testers.

**How it showed.** Two moves were accepted where one fit, and so was one whose evaluation set did not fit. The
target's own part type then refused uploads.

**Cause.** The check estimated the published vectors and one bank, ignored running moves, and kept nothing free.

**Fix.** The source measures the part type's files, and the target keeps that much free until it has copied them. A
start is conditional on all other starts. A copy stops when it no longer fits ([the account](../disk-account.md)).

**Cost.** A start asks both groups, and waits up to 5 s for a paused node. `Move` has a new field, `byte_count`, which
0.6.0 ignores.

**Test.** `test_a_move_keeps_the_space_that_it_has_yet_to_fill` and
`test_a_move_needs_room_for_all_files_of_its_source` in `tests/server/test_disk_account.py`.
