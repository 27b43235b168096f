# A sync did not withdraw from a held upload whose reply was lost

**Found by.** An independent tester of contributions.

**How it showed.** After the review, all 800 withdrawn rows were published, and 241 good rows were
in the ledger twice.

**Cause.** The sync skipped an entry that was neither in the ledger nor known to be held, and
replaced it unasked.

**Fix.** Each sync lists the station's held uploads, and
[settles](withdrawal-misses-delayed-upload.md) an entry before it replaces it.

**Cost.** None beyond that fix.

**Tests.** `test_interrupted_withdrawal_covers_a_held_upload_whose_reply_was_lost` in
tests/station/test_removals.py.
