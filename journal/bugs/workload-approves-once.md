# The fault campaign failed when an approval had to be repeated

**Found by:** two runs of `tests/faults/test_short_campaign.py` on a loaded machine.

**How it showed.** The promise `errors` listed `ConflictError: … stays held for a new reason`. No other promise broke.

**Cause.** The workload was wrong. An approval is refused once if the upload resembles a row that was removed after its
hold, and the workload removes rows all the time, but treated each refusal as a failure.

**Fix.** The fault and upgrade workloads approve again, as the message asks. Any other conflict, and a fifth such
refusal in a row, is still a failure. Seeds, timeouts and checkers are unchanged.

**Test.** `tests/faults/test_repeated_approval.py`.
