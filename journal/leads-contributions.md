# Leads on the life of a contribution

An independent tester of contributions read these in the code. Tests are in `tests/station/`.

| Lead | Result |
| --- | --- |
| A replacement PC completes the quarantine of a retracted contribution that is still unpublished, without its rows | Fixed: nodes now serve those rows from the ledger's tail, and with older nodes the sync waits. `test_replacement_disk_waits_for_the_rows_of_a_retraction` |
| An administrator's withdrawal after a PC was replaced searches no copies | [Fixed](bug-evicted-batch-copy-search.md) |
| An old disk misses a withdrawal that waits on a held upload | [Fixed](bug-old-disk-misses-removals.md) |
| A batch that becomes unconfirmed during a summary is sent | Fixed: the summary's transaction checks again. `test_a_batch_that_becomes_unconfirmed_during_a_summary_is_not_sent` |
| A sync raises `NotFoundError` if a retraction empties the bank meanwhile | Fixed. `test_a_sync_survives_a_retraction_that_empties_the_bank` |
| A withdrawal reads the deleted blob of a rejected upload | Ruled out: it never read the rejected key. But the upload then counted as unknown, which failed the whole request. Fixed. `test_withdrawal_from_a_rejected_upload_removes_the_other_rows` |
| `trace_vector` omits pending removals | No bug: it describes a row of the published bank, which still has that row, and works without a quorum. `get_contribution` has the pending state |
