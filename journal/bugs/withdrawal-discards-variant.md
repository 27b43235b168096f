# A withdrawal silently discarded good parts of a new variant

**Found by.** An independent tester of contributions.

**How it showed.** 3,638 of 4,800 patches of six good parts were quarantined, and `get_state()`
showed nothing.

**Cause.** The copy radius came from each patch's distance to the bank when it was sent. For a
variant's first part, that spans all its later parts. No state listed a batch of which only some
patches were quarantined.

**Fix.** `incomplete_batch_ids` lists every such batch, also those from earlier releases and those
with corrupt patches. If the withdrawn part was novel as a whole, a patch's stored distance counts
only up to the radius that holds acknowledged rows of three other batches: a quarantine beyond it
protects nothing. A scratch on that part keeps its wide radius. The tester's case now holds back 196
patches.

**Attempts and alternatives.** Counting batches alone would also shrink the radius of a local defect
that was approved several times. Scaling all distances by the part's median would shrink that of a
scratch on the variant. Sent batches are still reported with the wide radius, so the 11 false
suspects remain: a fault of the whole part that was approved four times looks the same.

**Cost.** Up to 64 small searches for such a withdrawal. The first opening after the upgrade reads
all patch states once.

**Tests.** `test_withdrawal_of_a_variants_first_part_spares_its_later_parts` and
`test_batch_with_corrupt_patches_is_listed` in tests/station/test_removals.py.

**The false suspects have no safe fix.** The narrow radius was later tried for sent batches too. The
tester's case still listed all 11, and four sent parts of a wrong product were no longer listed. A good
variant and a wrong product give the station the same arrays and calls, and in both the sent batches
keep the withdrawn part passing. A false suspect costs a look at an image, and a missed one passes
defects. `test_sent_parts_of_a_novel_product_are_suspect_only_if_it_is_wrong` runs both readings, the
good variant as an expected failure.
