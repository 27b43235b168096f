# Evicted patches reached no bank after their cover's retraction (K23)

**Found by:** listed as known, and reproduced by an independent tester.

**How it showed.** Approved parts scored 0.5 before and 6 after another station's retraction, and nothing listed
them.

**Cause.** An eviction deleted the withheld patches with the record of their covers.

**Fix.** An eviction keeps one patch for each cover, and otherwise the cover's ID. See [evicted
covers](../evicted-covers.md). A retraction still quarantines every batch that supplied one of its rows.

**Cost.** Up to a quarter of the disk budget, and up to 36 ms more for an approval that evicts. Three tables in
format 7.

**Test.** `tests/station/test_evicted_covers.py`.
