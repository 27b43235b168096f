# Retried syncs made approvals, the state and the metrics hang

**Found.** An independent tester of the station, with 40 abandoned `POST /v1/sync` in an outage.

**Cause.** All calls but inspections shared one thread pool. Waiting withdrawals and readiness
checks could fill it too.

**Fix.** Each function has its own pool. Sync requests share one queued run.

**Rejected and left.** Joining the running sync would miss approvals that were stored after its
start.

**Cost.** More threads, started on demand.

**Test.** `test_retried_requests_block_no_approval` in tests/station/test_service_threads.py.
