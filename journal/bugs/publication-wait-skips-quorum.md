# `wait_until_published` answered without a quorum

**Found by** an independent tester of storage, from the code. On real nodes, one without a quorum
answered, although the manual says that the call needs one.

**Cause.** The long poll returned from the local history. Equal vectors have the same contribution ID in
a deleted part type and in its successor, so a cut-off node could name a version of the deleted one.

**Fix.** Before it answers, the node reads the head from a quorum, which also checks the part type's ID.

**Cost.** One quorum read for each finished wait, also of `wait_until_retracted`.

**Test.** `test_calls_for_the_newest_state_fail_without_a_quorum`.
