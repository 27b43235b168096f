# A withdrawal hid the loss of other batches' evicted patches (V3)

**Found by:** an independent tester.

**How it showed.** The batch whose thinned patches represented a cover was withdrawn, and the cover was then
retracted. Later evicted batches with that cover reached no bank, and nothing listed them.

**Cause.** A cover counted as represented while its thinned segment existed, although no sync sends a withdrawn
batch. It also named only that batch, which the list omits.

**Fix.** In part. A withdrawn batch represents no cover, and each eviction records its batch with all its covers. So
the last batch of a cover is listed, the status has `station_incomplete_batches`, and later evictions keep a new patch.

**Open.** The patches still reach no bank, and a cover's earlier batches are not listed. None is listed if the last one
is withdrawn too, if the budget deletes the thinned segment before the withdrawal, or if the withdrawal follows the
cover's removal. A fix needs a row for each cover and batch, within
the budget, and must move those rows to the sent patch that replaces a cover.

**Cost.** One further update for each eviction, which was not timed.

**Test.** `test_later_batches_are_listed_if_their_covers_thinned_patch_is_withdrawn` in
`tests/station/test_evicted_covers.py`. Its case with two later batches is expected to fail.
