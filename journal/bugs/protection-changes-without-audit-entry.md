# Adding or unregistering a defect had no audit entry (R10, items 2 and 3)

**Found by** an independent tester. Neither a `DELETE` of a registered defect nor a new defective evaluation
part was in the log.

**Cause.** Both records lacked `audit`; only a station sent an entry for its own removal.

**Fix.** Each record is an entry. They use the actions `defect_removal` and `configuration`, since a client
of 0.6.0 cannot decode a new one.

**Cost.** A station's removal has two entries: the operator's, and the node's.

**Test.** `test_changes_to_a_protection_are_audited`.
