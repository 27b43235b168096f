# A station that was once waived was not awaited in a later restore (X5)

**Found by.** An independent tester, on real processes.

**How it showed.** The station returned after the next backup, and was off after a second restore. The line's list
named it, but the line passed the defect whose retraction it had.

**Cause.** The waiver's record, which has no value, counted as a listing. A record from a list had the sequence 0,
so it could not have replaced it either.

**Fix.** A list's station gets a record of the current epoch unless it is listed, or the current wait is waived.

**Cost.** A station that has stored its list before a waiver, and has been closed since, makes a later restore await
the waived station again.

**Tests.** `test_a_waived_station_that_has_returned_is_awaited_again` in tests/station/test_added_holders.py.
