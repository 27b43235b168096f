# A held upload blocked the repetition of lost removals

**Found by** an independent tester of recoveries. An upload was approved and retracted while a node was down,
and a recovery on that node made it held again. The returning holder then recorded neither that retraction
nor the withdrawals of lost contributions, and a resend published a withdrawn row.

**Cause.** An unmatched retraction is conditional on the upload's held and rejected keys, which the snapshot
did not include. The transaction failed, and was retried without end.

**Fix.** The snapshot includes them.

**Cost.** A node with lost removals reads the part type's held and rejected records once for each version.

**Test.** `test_a_lost_retraction_of_a_held_or_rejected_upload_is_recorded`.
