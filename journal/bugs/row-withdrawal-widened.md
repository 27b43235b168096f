# Withdrawing three rows removed their whole batches

**Found by.** An independent tester of contributions.

**How it showed.** `withdraw_rows` of 3 rows ended with 2,400 withdrawn after the station's next
sync.

**Cause.** The station read every withdrawal without an approval as one from an upload without
origins, for which it withdraws the rest of the batch.

**Fix.** It asks the cluster whether the row has an origin, and widens only if not. Otherwise it
records the rows themselves: they are kept out of resends, their copies are quarantined, and the
withdrawal is repeated after a restore.

**Cost.** One request for each such withdrawal, and a table in format 5.

**Tests.** `test_withdrawal_of_single_rows_leaves_the_rest_of_their_batch` in
tests/station/test_removals.py.
