# Leads on the life of a contribution

An independent tester of contributions read these in the code. Tests are in `tests/station/`.

| Lead | Result |
| --- | --- |
| A replacement PC completes the quarantine of a retracted contribution that is still unpublished, without its rows | Fixed: nodes now serve those rows from the ledger's tail, and with older nodes the sync waits. `test_replacement_disk_waits_for_the_rows_of_a_retraction` |
| An administrator's withdrawal after a PC was replaced searches no copies | [Fixed](bugs/evicted-batch-copy-search.md) |
| An old disk misses a withdrawal that waits on a held upload | [Fixed](bugs/old-disk-misses-removals.md) |
| A batch that becomes unconfirmed during a summary is sent | Fixed: the summary's transaction checks again. `test_a_batch_that_becomes_unconfirmed_during_a_summary_is_not_sent` |
| A sync raises `NotFoundError` if a retraction empties the bank meanwhile | Fixed. `test_a_sync_survives_a_retraction_that_empties_the_bank` |
| A withdrawal reads the deleted blob of a rejected upload | Ruled out: it never read the rejected key. But the upload then counted as unknown, which failed the whole request. Fixed. `test_withdrawal_from_a_rejected_upload_removes_the_other_rows` |
| `trace_vector` omits pending removals | [Fixed](bugs/stale-node-answers-for-the-cluster.md) for a trace from a quorum |

A tester of the fixes added these:

| Lead | Result |
| --- | --- |
| In an outage, a later approval is covered by an unsent copy, and evicted before that is quarantined | Fixed, and a withdrawn batch also stays until its copy search. `test_later_approval_is_not_evicted_while_a_copy_covers_it_in_an_outage` |
| An old disk's withdrawal ignores an upload that a node of 0.4.0 has held | By the code, an upgraded node withdraws the rows when it acknowledges that upload, and otherwise the next sync does |
| A replacement PC reorders rows that were withdrawn from a held upload | By the code, [the same rule](bugs/reapproved-parts-dropped.md) as for a rejection prevents it |
| Uploads proceed after a provisional copy search | First judged harmless, wrongly. [Fixed](bugs/unscored-batch-finds-no-copy.md) |
| `withdraw_batch` ignores an orphan | Fixed: restoring it appends the withdrawal too. `test_an_orphan_is_restored_without_a_batch_that_was_withdrawn_meanwhile` |
| The screen for copies holds a healthy upload if its search of the bank fails | Not changed. `benchmarks/removed_copies.py` omits that search, so [its rates](bugs/removed-defect-returns-through-a-copy.md) are those of a failed one: 3 of 300, all with at most 4 live images. A copy of removed rows that an administrator approved long ago may also be held again. A hold is listed and loses nothing, while accepting unchecked would publish defects |
