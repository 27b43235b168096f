# A recovery drops what no reachable disk has, and orphans wait for an operator (K19)

**Listed as known.**

**Cause.** Data on no disk cannot be recovered. An orphan is kept and reported, but stays out of the bank.

**Fix.** Partly. A returning or plant node's revocations and deletions now apply, a recovery unites all
catalogs' policies and promotions, and `restore --decisions-only --old-data-directory` takes a removed node's
decisions.

**Still open.** I designed the automatic restore of orphans, and did not build it. The disaster that lost an
upload can also have lost its later retraction, and a node that was down for that retraction has only the
upload. Restoring it would put a retracted defect into the bank, with no person to ask, and would remove
`orphans discard`. A listed orphan loses no data. I did not test etcd below 3.4.16.

**Cost.** None.

**Test.** The expected failure `test_an_orphan_returns_to_the_ledger_without_an_operator`.
