# A rejection retracted a later upload that a reviewer had approved

**Found by.** An independent tester (R12, and a case of T2).

**How it showed.** `review reject --retract-recent` retracted the repaired station's approved upload. After a step back of
the clock, it retracted nothing.

**Cause.** The range of recent uploads ended at the time of the rejection.

**Fix.** It ends at the hold, which stores the head's version. Times decide only within the version that was then due.
It costs nothing.

**Tests.** `test_an_upload_that_was_approved_after_the_hold_is_not_recent` and
`test_the_ledger_orders_a_hold_after_a_step_of_the_clock`, in tests/server/test_reviews.py.
