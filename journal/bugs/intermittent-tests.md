# Tests that failed now and then

CI and repeated runs of the suite on overloaded cores found these.

| Test | Cause | Change |
| --- | --- | --- |
| `test_client_without_reviews_waits_instead_of_resending` saw 10 uploads, and allowed 6 | A client draws nodes at random for the admission and again for the upload, so the one node that does not know an upload can admit it any number of times | It checks the rule itself: each resend follows an admission by a node that has not seen the upload. It fails if nodes forget their refusals |
| `test_spread_shards_give_the_newest_version_after_a_pause` failed in 3 of 20 runs with catalog announcements delayed by 0.4 s | Its new client has no floor, and took its first route from a node that did not yet know version 2 | It waits until every node's route has each version, and asserts the numbers 2 and 3. It then passed 24 of 24 such runs |
| `test_a_credential_ends_with_its_deleted_part_type` got "is limited to part_types" instead of "issued for the deleted" when nodes were drawn uniformly | A fault of the product: a scoring connection that opened after the deletion got a credential from which the name was already removed. It refused, but named the wrong cause | The session keeps the whole credential, and checks each frame and probe against the deletions. The test now always opens such a connection, and fails without the change |
| `test_scrubbing_reports_a_corrupt_blob_but_no_collected_one` and `test_a_calibration_on_approved_parts_logs_a_warning`, found by reading | They asserted on the log records of the whole process, which include those of other tests' threads and finalizers. An injected record failed the first | They read only the loggers of the code under test |
| `tests/station/test_service.py`, found by reading and never seen to fail | It released an ephemeral port seconds before the service bound it | It reserves the port, as local nodes do |
| `test_a_late_attempt_undoes_no_later_member_change`, found by reading and never seen to fail | Its client also listed the unstarted member, so a failover from a slow node added a request to those that it replays by index | The client lists only the running node |
| `test_hung_disk_ends_a_search_and_fails_later_ones_at_once` counted one read, not two | The reader thread had not yet run | It counts after that read has ended |
| `test_a_tls_handshake_may_outlast_the_connect_timeout` lost its connection | Its 50 ms timer fired before the TCP connect | The timer's action runs once the connection is accepted |
| `test_station_cannot_contribute_as_another` got 503 once, at a load of 60 on 32 cores | The forwarding node reached no storage node; missed heartbeats are the inferred cause | The raw HTTP tests repeat a request after that one refusal, as the API tells callers to |
| `test_paused_member_does_not_block_and_a_minority_refuses` got an answer once, on an overloaded machine | Inferred: SIGSTOP takes effect only when a thread of etcd is scheduled to handle it, and the read followed at once | It waits until every thread has stopped |

**Second reading,** by a reviewer who wrote neither change. The OpenAPI test retries 429 and 503, as the
API tells callers to. An operation that always answers so still fails it, and every check of the final
answer is unchanged; it now also validates each refusal against the document. The test of a paused SQLite
writer only gained an assertion.

**A later second reading.** The test of a paused etcd only gained a wait. The mocks of
`test_a_failed_export_keeps_the_previous_files` and `test_old_versions.py` follow the code, with the same
assertions. The raw HTTP tests accept one kind of 503 for up to 180 s, and check the final answer as before.

## An upload that never reached its failpoint

`test_recovery_without_a_store_publishes_exactly_what_was_acknowledged` repeated an upload with a timeout of 1 s until
a starting node crashed after its commit. Once, an attempt got a receipt, with the failpoint still armed and no
acknowledgement in any log. By the code, a timeout had cancelled the handler during a transaction that committed, and
the next attempt was a resend, which is correct. Fourteen repetitions did not show it. The test now sends one upload, and cancels it only after the crash.

## A backlog that was read before its estimate

`test_search_is_charged_to_its_caller_and_stops_without_it[gateway]` failed in one of three full runs, with a backlog of 8 ms.
Sampled under load, a new search first counts for 2,097,152 s, then for almost nothing for up to 0.15 s, and then for its real 5 s.
The test took the first value for the running search, and checked during the dip. It now waits for the measured estimate; its assertions are unchanged.
As a cluster's first case, it could also reach the gateway before that had heard of the replica, so it now waits for a forwarded part.
