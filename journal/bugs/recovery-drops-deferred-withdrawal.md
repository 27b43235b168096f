# A recovery dropped a withdrawal that awaited its contribution

**Found by** an independent tester of the operator's tools. A restore deferred the withdrawal of a lost
contribution, and then the SQLite file was lost. The recovery reported nothing, and the resend published
the defect. A second restore with only the newer disk lost the withdrawal too.

**Cause.** A deferred withdrawal was only in the metadata store: in no catalog and no entry copy.

**Fix.** The restore also stores it as an entry copy on a majority. After a recovery, a node repeats it
like any orphaned removal, and `--old-data-directory` reads it.

**Rejected.** A catalog record: a withdrawal can have 100,000 rows, and each change sends the whole
catalog. Copies of the withdrawals that stations present: the stations keep those.

**Cost.** It is listed as an orphan, with the problem `orphaned_data`, until its contribution is resent
or it is discarded.

**Test.** `test_a_deferred_withdrawal_outlives_the_metadata_store`.
