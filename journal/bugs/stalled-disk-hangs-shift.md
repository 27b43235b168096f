# On a stalled disk, the start of a shift blocked all verdicts

**Found.** An independent tester of the clients: after eight blank frames, no part got a response.

**Cause.** The shift file was written on the verdict's thread, under a lock that every verdict
takes.

**Fix.** A background thread writes and logs it. `close()` waits for that thread.

**Cost.** A crash within milliseconds of a shift's start forgets the shift, until the next parts
show it again.

**Test.** `test_shift_delays_no_verdict_and_is_stored_afterwards` in
tests/station/test_stalled_disks.py.
