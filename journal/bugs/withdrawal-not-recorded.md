# A withdrawal on a full disk looked like one that a sync completes

**Found by.** An independent tester of contributions.

**How it showed.** `withdraw_batch` raised `UnavailableError`, and all 800 rows stayed after three
syncs.

**Cause.** The database reports a failed write with that type too.

**Fix.** Any such failure before the intent is stored raises `NotRecordedError`, which the service
returns with status 507. The tester's script expects `UnavailableError`, so it now ends with the new
error; the test below replaces it.

**Cost.** A new error type.

**Tests.** `test_withdrawal_that_the_disk_refuses_raises_another_error_than_an_outage` in
tests/station/test_removals.py.

**Second reading,** by a reviewer who wrote neither the fix nor the test: as strict as the script.
The test requires that the error is no `UnavailableError`, repeats the call, and counts the bank's rows.

**Release audit.** The script ends with the intended `NotRecordedError` from a real failed write, and the test is as strict.
