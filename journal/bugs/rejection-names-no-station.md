# A rejection's audit entry did not name its station (F12)

**Found by:** an independent tester.

**How it showed.** A search of the audit log for the station found its approvals, but not its rejections.

**Cause.** A rejection is a removal, which had only the contribution's ID.

**Fix.** It stores `rejected_station_id` once every node is upgraded. Earlier entries stay as they are.

**Cost.** One optional field in ledger chunks.

**Test.** `test_each_decision_has_its_author_time_and_reason_also_after_the_deletion` in
`tests/cli/test_audit_log.py`.
