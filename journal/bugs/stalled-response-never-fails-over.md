# A stalled response did not fail over

**Found by** an independent tester, who saw it twice.

**How it showed.** One connection stalled within a response, and `export_vector_ids` timed out after 30 s although
other nodes were healthy. Every HTTP call of the client had the fault.

**Cause.** The next node was asked only once the first failed a probe, and probes use another connection.

**Fix.** The next node is also asked once a response that has begun makes no progress for 5 to 10 s.

**Rejected.** An idle timeout would abort a download on a lossy link. The first attempt keeps running instead.

**Limit.** A stall before the response's headers looks like a busy node, and a client with one endpoint has no
other node to ask. Both end at `timeout_seconds`.

**Cost.** After such a pause, a response may be downloaded twice.

**Test.** `tests/client/test_stalled_responses.py`.
