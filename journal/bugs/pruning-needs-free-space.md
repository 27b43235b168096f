# `backup --prune-deleted` freed nothing on a full disk

**Found by** two independent testers. Every run failed with ENOSPC.

**Cause.** It pruned after copying.

**Fix.** It prunes first. Copies that the previous index still needs go only after an index without
them is stored.

**Cost.** None.

**Test.** `test_pruning_precedes_the_copying`.
