# A resend under another ID escaped a retraction that was repeated later

**Found by** an independent tester of the fix for [withdrawals](resend-escapes-lost-withdrawal.md).

**How it showed.** A station withdrew one batch of an upload and closed, and an administrator retracted the
upload. After a restore, the station resent the other rows under a new ID. Another station then presented
the signed retraction. It stayed unmatched, and the defect scored 0.

**Cause.** The station looked for the original ID's retraction only before it created the resend.

**Fix.** Each sync looks for it. An unsent resend is quarantined, and an acknowledged one is retracted. The
cluster permits that if the station names the digest of an upload of its own with an unmatched retraction.

**Rejected.** Withdrawing all rows needs no new right, but the quarantine reads evicted rows only from a
retracted contribution.

**Cost.** One query parameter. The defect passes until that station's next sync. The cluster cannot check that
the rows are a subset, so such a station can retract any of its contributions; it could already withdraw their rows.

**Test.** `tests/station/test_lost_retractions.py`.
