# Versions after a bulk retraction kept its rows

**Found by** the developers, and reproduced by an independent tester of storage: after the retraction
of 23 contributions of 100,000 rows, three more versions had their rows. All four merges together took
about 20 s, so no deadline was at risk.

**Cause.** A version's budget starts at 500,000 vectors, whatever they really cost.

**Fix.** A version first tries to apply all retractions. Only if that takes over 150 s, or fails, is
the attempt cancelled and the budget used. 150 s, a budgeted merge of 90 s and the longest admitted
upload of 600 s stay below P5's 900 s.

A backup also lacked every unpublished removal. It now reads them before the head, and a restore applies
them before stations resume. Waiting for their version instead would stop backups just when publishing
is stuck (`test_a_backup_holds_unpublished_removals`).

**What remains.** A retraction that takes longer still spans versions.

- A version without the rows needs a new certificate for every vector that they covered. Replacing
  each removed row by a vector of its cell, unscored, bounds the radius only by twice the old one,
  which breaks P4.
- That work grows with the history, without a bound. [Applying 10 stations' retractions at
  once](bounded-retractions.md) delayed uploads by 463 s with 50M vectors of 16 dimensions in memory.
  By extrapolation, twice that history breaks P5. That was not run.

**Cost.** Such a retraction, and the uploads behind it, start 150 s later.

**Tests.** `test_the_next_version_applies_all_retractions_if_it_finishes_in_time`,
`test_uploads_are_published_if_applying_all_retractions_fails`, and the expected failure
`test_the_next_version_applies_a_slow_bulk_retraction`. The earlier tests of deferral, and the testers'
scripts for overtaking, need a retraction that spans versions. They now run with
`REFBANK_UNBOUNDED_MERGE_SECONDS=0`, and unchanged assertions.
