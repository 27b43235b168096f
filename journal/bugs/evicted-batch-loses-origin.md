# A withdrawal removed another part's rows

**Found by.** An independent tester of contributions, and one of stations.

**How it showed.** Rows that were sent at the disk budget traced to no part. After a PC was
replaced, withdrawing one part of 800 rows removed 1,600.

**Cause.** Origins were built at the upload, from approval records that eviction had deleted. An
origin without a time then matched every batch with its number.

**Fix.** Approval records are never evicted, and an outbox entry stores each row's batch and patch
index when it is created. Across contributions, `find_approval` requires equal, known times. Within
one upload a batch ID is unique, so batches of 0.3.0 still match there.

**Attempts and alternatives.** Keeping the segments until their upload would exceed the budget by a
whole summary.

A tester of the fix showed that requiring times split the withdrawal of a batch from 0.3.0, and that an
old disk withdrew nothing of one. The migration now gives each such batch a digest as its identity. In
a station's upload without origins, an old disk withdraws the bank rows that equal the batch's patches
(`test_administrator_withdraws_all_uploads_of_a_batch_without_a_time`,
`test_old_disk_withdraws_a_batch_without_a_time`).

**Cost.** Format 5 of `station.sqlite`: 24 bytes for each sent row while it can be resent, and one
approval record for each batch for good. For an origin that 0.4.0 stored without a time, an
administrator's withdrawal covers one contribution, and the station's next sync the others.

**Tests.** `test_rows_keep_their_origin_when_their_batch_is_evicted_before_the_upload` and
`test_an_origin_without_a_time_matches_no_other_contribution` in tests/station/test_removals.py.
