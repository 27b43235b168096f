# `mark-stale` could not mark an abandoned recovery

**Found by.** An independent tester of the operator's tools, by reading.

**Symptom.** After `recover` on one node and then on another, the first could not be marked, so it
could start its own history. Nor could a snapshot taken right after `recover`.

**Cause.** The command refuses the result of a recovery, so that marking every node does not undo
it. The disk alone does not show whether that recovery is still the intended one.

**Fix.** `--abandon-recovery` states that it is not, and the refusal names the option.

**Cost.** One option.

**Test.** `test_an_unstarted_recovery_is_marked_stale_only_on_request`.
