# The disk budget deleted patches that waited for their upload

**Found by.** The developers had listed it as known; an independent tester of the clients reproduced
it.

**How it showed.** 3,321 of 15,360 approved patches never reached a bank that had room.

**Cause.** Eviction took summarized segments with waiting patches once no others were left.

**Fix.** It takes only segments without waiting patches, and a recheck that uncovers a patch counts
it at once. The new approval gets `OverloadedError`. While the budget is exceeded and a summary is
unsent, no further one is made.

The same holds for a patch whose cover a restore has lost, or a retraction from a bank that is not
full. In an outage, an equal row covers no new patch once the station knows of any removal.

**Cost.** A station that approves more uncovered patches than its upload budget sends eventually
refuses approvals. If nothing can be evicted, summaries come on top of the budget.

**Tests.** `test_disk_budget_refuses_approvals_and_keeps_the_waiting_patches` in
tests/station/test_removals.py.
