# `orphans restore` failed with more than about 125 withdrawals

**Found by** an independent tester of etcd and file systems. The withdrawn rows stayed in the bank,
and later orphans were not restored.

**Cause.** All withdrawals of a contribution went into one etcd transaction.

**Fix.** They are appended in batches of at most 64 withdrawals and 100,000 rows. A lost
contribution is appended together with one withdrawal of all their rows, so no version has those
rows. One orphan's refusal no longer ends the loop.

**Wrong at first.** Rows beyond 100,000 followed in later transactions, so a merge in between, or
after a crash, published them. They are now written first, under `staged/` keys that join the tail
together with the contribution. A commit in between deletes those keys and fails the append, which
starts again. A merger of release 0.4.0 ignores them.

**Cost.** Those additional withdrawals in the ledger.

**Test.** `test_orphans_of_a_reused_name_return_with_any_number_of_withdrawals`,
`test_the_first_merge_of_an_orphan_has_all_of_its_withdrawn_rows`.
