# A refused large withdrawal blocked later ones

**Found by.** An independent tester of contributions.

**How it showed.** A batch of 100,800 rows was refused but listed as withdrawn, and no sync
completed another withdrawal.

**Cause.** The station recorded the batch before the cluster checked the limit, and its loop ended
at the first error.

**Fix.** It counts the uploaded rows first, and refuses without a change. Each withdrawal of a sync
fails on its own, also those that are repeated after a restore. If the cluster still refuses a
recorded one, the call raises `ConflictError`, and `last_sync_error` shows it until those
contributions are retracted.

**Attempts and alternatives.** Splitting the request would spread one withdrawal over several
versions.

**Cost.** None.

**Tests.** `test_batch_beyond_the_withdrawal_limit_is_refused_without_a_change` and
`test_refused_withdrawal_delays_no_other` in tests/station/test_removals.py.

**Overload.** A tester read that the `OverloadedError` of a large withdrawal counted as an outage, so
each sync skipped the small ones that the cluster would accept. The second test shows it. Only the
refused request now waits for the next sync. Each such request can take one timeout per sync.
