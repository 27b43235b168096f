# On a stalled disk, one export or calibration blocked the whole service

**Found.** An independent tester of the clients: `/v1/inspect` gave no response after such a
request.

**Cause.** Temporary files were created, flushed, mapped and deleted on the event loop. The log was
written there too.

**Fix.** All of that runs on other threads, and the log goes through a bounded queue.

**Cost.** A killed service can lose its last log lines, and a stalled log drops those beyond 10,000.

**Test.** `test_stalled_temporary_file_blocks_no_verdict` and `test_stalled_log_blocks_no_caller` in
tests/station/test_service_threads.py.
