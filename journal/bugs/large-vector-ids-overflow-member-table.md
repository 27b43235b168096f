# Large vector IDs overflowed the merge's member table

**Found by** an independent tester of restores, before the change that makes vector IDs jump was released.
After a restore, a bank of 40,000 rows stopped publishing.

**Cause.** The table sorted each vector ID and its slot as one int64. IDs after a restore have 49 bits or
more, so from 16,384 slots on the keys overflowed, and the table no longer found its new members. The tests
of restores used smaller banks.

**Fix.** The table uses `argsort` if both do not fit. At 2 million rows, that takes about 0.15 s more CPU time
in each merge round.

**Test.** `test_a_large_table_finds_the_vector_ids_that_follow_a_restore`.
