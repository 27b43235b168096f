# `orphans restore` failed with more than about 125 withdrawals

**Found by** an independent tester of etcd and file systems. The withdrawn rows stayed in the bank,
and later orphans were not restored.

**Cause.** All withdrawals of a contribution went into one etcd transaction.

**Fix.** They are appended in batches of at most 64 withdrawals and 100,000 rows. A lost
contribution is appended together with one withdrawal of all their rows, so no version has those
rows. Beyond 100,000, the rest follows in the next transactions. One orphan's refusal no longer ends
the loop.

**Cost.** That additional withdrawal in the ledger.

**Test.** `test_orphans_of_a_reused_name_return_with_any_number_of_withdrawals`.
