# A resend under another ID escaped a repeated withdrawal

**Found by** an independent tester of restores.

**How it showed.** A station withdrew one batch of an upload and closed, and an administrator withdrew
another. A restore lost the upload and repeated both withdrawals, yet the second defect scored 0.

**Cause.** The cluster keeps such a withdrawal under the lost contribution's ID. The station left out
the batch that it knew to be withdrawn, so its resend had another ID.

**Fix.** The station asks for the lost upload's withdrawals before it resends a subset, and in later
syncs while it keeps that entry, since another station may present them afterwards.

**Alternatives.** A withdrawal does not name its station, so the cluster cannot record its approval as
withdrawn. Matching approvals of any station could remove another station's rows.

**Cost.** One query parameter, and one request in each sync for each such resend.

**Test.** `test_a_lost_withdrawal_applies_to_a_resend_under_another_id` in
tests/station/test_restores.py.

**A withdrawal that names only rows** still escaped if it was presented after the resend, as a tester read. The station
now finds those rows in the resend by their fingerprints, and withdraws them there. Test:
`test_a_lost_row_withdrawal_applies_to_an_earlier_resend_under_another_id`.

**A withdrawal from a held upload** still escaped, as another tester showed with a recovery on real processes: the
station asked only for the withdrawals of acknowledged uploads. It now asks for those of lost held ones too. It also
repeats row withdrawals in an upload that is still held, because the approval may precede its next sync. Test:
`test_a_withdrawal_from_a_lost_held_upload_applies_to_a_resend_under_another_id`.

**Limit.** If the withdrawal is presented after the resend, only the station can relate the two, at its next sync.
