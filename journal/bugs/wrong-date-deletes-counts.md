# A wrong date deleted the verdict counts (T6)

**Found by:** an independent tester.

**How it showed.** One start of the nodes with a date a year ahead deleted all counts and stations. One running
node with that date answered with empty counts.

**Cause.** Expiry, ingestion and queries all used the node's clock alone.

**Fix.** An hour expires only if it is also before the last 90 days on which stations have reported. Queries and
ingestion use that horizon, and no upper one.

**Cost.** Counts can stay for longer than 90 days, within the disk budget.

**Test.** `test_a_wrong_date_deletes_and_refuses_no_counts` in `tests/server/test_verdict_counts.py`.
