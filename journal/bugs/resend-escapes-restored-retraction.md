# A resend under another ID escaped the retraction of a restored original

**Found by** an independent tester of [the fix for lost retractions](resend-escapes-lost-retraction.md).

**How it showed.** A station withdrew one batch of an upload. After the restore of an older backup, it resent
the other rows under a new ID. A newer backup, which had the original, was then restored, so the ledger had
both. The original's retraction exited with 0, and its defect still scored 0. The station only listed a suspect.

**Cause.** The station applied only an unmatched retraction of the original to its resend.

**Fix.** It also applies one in the ledger. If the resend is later than the restore or recovery, as when the
original is a restored orphan, the cluster permits that retraction if the original is earlier and someone
other than the station has retracted it.

**Cost.** The defect passes until that station's next sync. The cluster cannot check that the rows are a
subset, so such a station can retract any of its contributions; it could already withdraw their rows.

**Tests.** The last two in `tests/station/test_lost_retractions.py`.
