# A filling disk stopped publishing above the upload reserve (L2)

**Found by:** an independent tester.

**How it showed.** With 13% free, an upload of 64 kB was acknowledged. Every merge then failed for space, and no
retraction was applied.

**Cause.** The 33rd delta of a shard rewrote all earlier ones, which held much of the bank while its compaction
waited. Admission counted only the new rows, and the failed merges' blobs stayed until a later version.

**Fix.** Only as many deltas are combined as fit. A failed merge deletes its recomputable blobs. Each storing node
counts all pending versions and one removal's ([the account](../disk-account.md)).

**Cost.** Large banks refuse uploads earlier: by calculation below 4 GB instead of 2 GiB for 2M rows and a year of
history. Near the limit, uploads also wait for a running compaction. A nearly full disk has more deltas.

**Test.** `test_without_space_only_the_small_newest_deltas_are_combined` in `tests/banks/test_merging.py`, and
`tests/server/test_disk_account.py`.
