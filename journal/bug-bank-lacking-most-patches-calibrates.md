# Open: a bank that lacks most kinds of patch still calibrates

**Found by** an independent tester of [the young-bank check](bug-young-bank-calibration.md), with a
bank that lacked 8 of 12 kinds of patch. The threshold was 23.3 instead of 2.4.

**Cause.** A gap in the distances counts only above their median, which is then itself beyond the gap.

**Attempt.** In `_find_gap_ends`, also count a gap that ends at or below the median; and in
`_compute_peer_distances`, ignore exact copies, so that repeated parts with a uniform background are not
refused. The young-bank, demo and tutorial tests pass with it. It is not applied, because its false
refusals on mature `overlapping` and `diffuse` banks have not been measured.

**Test.** The expected failure `test_a_bank_that_lacks_most_patches_of_every_part_is_refused`.
