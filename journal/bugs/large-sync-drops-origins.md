# A large sync sent its rows without origins

**Found by.** An independent tester (N9).

**How it showed.** After a sync of 14,400 approvals with long image links, no row named its part. A reviewer's withdrawal
removed one row of the defect.

**Cause.** The client silently dropped origins above 16 MiB.

**Fix.** The station limits each upload to the rows whose origins fit, and the client refuses larger ones. An upload that
0.6.0 has queued omits its links instead, and keeps the batches' identities.

**Cost.** A sync reads each of its batches' approvals once more.

**Tests.** tests/station/test_large_origins.py.
