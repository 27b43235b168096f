# No verdict could be listed after a restart on a full disk

**Found by** an independent tester of the clients.

**How it showed.** `GET /v1/verdicts` gave 503, also for verdicts that were stored earlier.

**Cause.** SQLite could not create the index of its write-ahead log.

**Fix.** The file is then read as on a read-only disk. A running station also lists the verdicts that
wait in its memory, which a full disk keeps out of the crash log.

**Cost.** After a crash, such a read copies the file to the temporary directory, and fails if that is
full too.

**Test.** `test_stored_and_queued_verdicts_are_listed_on_a_full_disk`.
