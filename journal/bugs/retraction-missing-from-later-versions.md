# Versions after a bulk retraction kept its rows

**Found by** the developers, and reproduced by an independent tester of storage: after the retraction
of 23 contributions of 100,000 rows, three more versions had their rows. All four merges together took
about 20 s, so no deadline was at risk.

**Cause.** A version's budget starts at 500,000 vectors, whatever they really cost.

**Fix.** A version first tries to apply all retractions. Only if that fails, or delays another entry by
150 s, is the attempt cancelled and the budget used. The first fix cancelled it after 150 s even if nothing
waited.

A backup also lacked every unpublished removal. It now reads them before the head, and a restore applies
them before stations resume. Waiting for their version instead would stop backups just when publishing
is stuck (`test_a_backup_holds_unpublished_removals`).

**What remains.** A retraction that delays other entries for longer still spans versions, because the three
demands conflict. Both alternatives were run, at 256 dimensions.

*Remove the rows at once, and repair later.* This breaks P4. A prototype took an import of 19,900 rows out
of a bank of 20,000, with 60,000 other `clustered` vectors. The table has the true coverage radius over a
greedy coreset's, so no better certificate could help. P4 allows 2.05.

| Import | Rows only removed | Each replaced by the farthest vector of its cell |
| --- | --- | --- |
| Healthy rows | 4.85 | 1.59, but uncertified without rescoring |
| Gain 1,000, which had evicted all but 100 other rows | 5.94 | 5.94, since its cells are empty |

*Publish nothing until the repair ends.* This breaks P5 for an upload that was acknowledged just before
the retraction. [One retraction](publication-deadline-not-enforced.md) was still merging after
2,400 s on one core, when it was stopped. Its history was 3.5M vectors.

**Cost.** Uploads and other removals wait up to 150 s for the attempt. An attempt that delays nothing has no
limit, so a crash of its node, or a later upload, can discard much work.

**Tests.** `test_a_slow_retraction_that_delays_no_entry_takes_one_version`,
`test_the_next_version_applies_all_retractions_if_it_finishes_in_time`,
`test_uploads_are_published_if_applying_all_retractions_fails`, and the expected failure
`test_the_next_version_applies_a_slow_bulk_retraction`. The earlier tests of deferral, and the testers'
scripts for overtaking, need a retraction that spans versions. They now run with
`REFBANK_UNBOUNDED_MERGE_SECONDS=0`, and unchanged assertions.
