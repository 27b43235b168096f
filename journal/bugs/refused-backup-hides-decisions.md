# A refused backup before a restore turned off `decisions_not_backed_up` (P5)

**Found by** an independent tester. A retraction after the restore had `is_backed_up=None`.

**Cause.** The refused run had stored an empty state, and the restore wrote its own only if there was none.

**Fix.** The restore updates that state.

**Cost.** None.

**Test.** `test_a_refused_backup_does_not_hide_the_decisions_after_a_restore`.
