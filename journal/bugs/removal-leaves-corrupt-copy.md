# Removing one of two storage nodes could leave only a corrupt copy

**Found by** an independent tester of storage, from the code. On real nodes, the removal succeeded
although the removed node had the only intact copy of a permanent blob.

**Cause.** The repair before a removal checks only that each file exists.

**Fix.** In a group of two, the remaining node first verifies every blob, and fetches the corrupt ones.
The pass outlasts a request that times out, so repeating the command ends. Larger groups keep at least
two copies, so a loss there needs a corrupt majority.

**Cost.** That removal reads the whole disk once.

**Test.** `test_removal_does_not_leave_only_a_corrupt_copy`.
