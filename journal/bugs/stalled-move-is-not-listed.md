# A move to a group without a majority was not listed as stalled

**Found.** An independent tester (H6): after two of three target nodes crashed, the status had no `move_stalled`.

**Cause.** Only a target node reported it, and only for an error of its own copy.

**Fix.** Voters report each unfinished move of which a group has no live majority. The move's age is no criterion,
since a large copy is slow without being stalled.

**Also.** The check of the target's space waited 5 s for a paused node before the move could start. After 0.5 s, that
node's heartbeat now stands in; only a refusal waits for the exact figure.

A faulty source node (H4) no longer stopped a move in any of the tester's three variants, since the counts already need only a
majority. `confirm_missing_blobs` still needs every live node, because it proves an absence.

**Cost.** A refused move asks the nodes twice.

**Test.** `test_a_move_to_a_group_without_a_majority_is_reported`.
