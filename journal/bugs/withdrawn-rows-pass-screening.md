# Withdrawn rows let the same fault pass screening

**Found by** an independent tester of the core. A faulty part was held, approved by mistake and
withdrawn. Eight more such uploads were then acknowledged unreviewed, and took 4,999 of 5,000 rows.

**Cause.** Screening compares an upload with samples of all accepted rows and of the station's own.
Both left out retracted contributions, but not withdrawn rows.

**Fix.** The one function that draws these samples drops withdrawn vector IDs, published or pending.

**Cost.** A new reference reads the ledger chunks that have withdrawals.

**Test.** `test_withdrawn_rows_are_no_reference`.
