# An administrator's call replaced audit entries (R7)

**Found by:** an independent tester.

**How it showed.** `POST /v1/records` and `POST .../records` with an existing entry's ID changed its author
and reason, and left no trace.

**Cause.** The cluster's records were overwritten unconditionally. In the log's view, a ledger record hid a
removal or a cluster record with the same ID.

**Fix.** A known ID stands among the cluster's records, under any subject, since copies and backups go by the
ID alone. A removal hides a record with its ID. If the ledger and the cluster's records differ under one ID,
the log has both.

**Cost.** Each import reads the cluster's records first.

**Open.** An administrator can still add new entries under any author, which a restore needs. Signed entries
would end that, and would be a feature.

**Test.** `test_an_imported_record_replaces_no_entry` in `tests/cli/test_audit_log.py`.
