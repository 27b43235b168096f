# An unreviewed earlier copy let a later copy into the bank

**Found by.** An independent tester (C7).

**How it showed.** While a station's earlier copy of a removed defect was listed, its later copy was not held. After the
listed one was withdrawn, the list was empty and the defect passed.

**Cause.** The screen took the earlier copy for an accepted row, so the later one was no outlier.

**Fix.** A listed copy is no live row for the screen. If an upload has a row near a removed one, the node first brings the
list up to date, for at most 15 s.

**Cost.** Such an upload waits for that search, once for each removal and node.

**Tests.** `test_a_later_copy_is_held_before_the_earlier_one_is_listed` and
`test_over_a_thousand_later_retractions_hide_no_copy`.
