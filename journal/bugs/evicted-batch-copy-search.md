# Withdrawn rows returned through a copy of an evicted batch

**Found by.** An independent tester of contributions.

**How it showed.** The defect's 6 rows left the bank, and the next sync sent them again from a
second approval.

**Cause.** The copy search took its rows only from the stored batch, and counted as complete without
them.

**Fix.** It takes missing rows from the outbox, or downloads them from the cluster. Such rows have
no stored distance and hide each other in the bank, so the search is repeated once the withdrawal is
published. This also covers an administrator's withdrawal of a replaced PC's part.

**Cost.** A new endpoint lets a station read its own withdrawn rows.

**Tests.** `test_withdrawal_of_an_evicted_batch_quarantines_its_copy` and
`test_replacement_disk_quarantines_the_copy_of_a_withdrawn_part` in tests/station/test_removals.py.
