# Later removals ended the screen for a removed defect, and listed copies still passed

**Found by.** Listed as known (K11); an independent tester showed that it was worse.

**How it showed.** After 1,030 unrelated retractions, a copy of a retracted defect was no longer held, and a listed
one left the list. A defect in row 30,000 of a retracted import was never compared. A listed copy let the defect pass.

**Cause.** The screen and the list were recomputed from the newest 1,024 removals, 32 MiB and 4,096 rows, and the
removal guard ignored the list.

**Fix.** Each node scans every removed row once for outliers, and compares uploads with all of them. Listed copies are
ledger records, which the guard treats as removed until a reviewer keeps them. See [the design](../earlier-copies.md).

**Cost.** 79 s of CPU time for each million removed rows of 256 dimensions, once on each storage node; that node's
screening of the part type waits meanwhile. Two new record values, and two fields in the signed list.

**What remains.** The search follows the removal by 1 to 5 s, in which the defect passes through its copy.

**Tests.** In tests/server/test_removed_copies.py: `test_over_a_thousand_later_retractions_hide_no_copy`,
`test_a_defect_is_found_anywhere_among_more_removed_rows_than_fit_in_memory`,
`test_no_part_passes_on_a_listed_copy_until_it_is_kept` and `test_the_patches_around_a_copied_defect_are_listed_with_it`.
