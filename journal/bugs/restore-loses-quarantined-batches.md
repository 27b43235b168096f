# One retraction cost healthy contributions in a later restore

**Found by.** The developers had listed it as known; an independent tester of the clients reproduced
it.

**How it showed.** After a retraction and a restore, all 1,500 rows of another acknowledged
contribution were missing.

**Cause.** The retraction quarantined every batch behind it, and a resend omitted all rows of
quarantined batches.

**Fix.** A resend of acknowledged rows omits only withdrawn rows and copies of retracted ones. A
quarantine leaves sent patches marked as sent, so an expired entry can still be rebuilt. A batch
whose rows cannot be rebuilt is listed in `incomplete_batch_ids`.

**Attempts and alternatives.** Sparing those batches, as after a rejection, would also send the
unsent rest of a defective part.

**Cost.** None. An entry that 0.4.0 has both expired and quarantined stays lost, and its batches are
listed.

**Tests.** `test_a_restore_keeps_healthy_rows_of_a_quarantined_batch` in
tests/station/test_restores.py.
