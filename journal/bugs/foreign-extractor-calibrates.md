# Another extractor's patches calibrated on the bank (K24)

**Found by:** listed as known.

**How it showed.** On a part type without `--extractor-id` and a bank of ResNet-50 tiles, a calibrated station passed
nothing of three other extractors. But it could calibrate again on 256 channels of DINOv2, and then passed 96% of the
defects, against 67% with the right features.

**Cause.** Only the optional ID tells extractors apart, and a uniformly distant bank counted as a coarse one.

**Fix, in part.** Requiring the ID would add a required argument. Instead, a calibration is refused if a typical patch
is over 1.15 spreads from the bank, and over 2.5 times as far as from the other parts.

| Features, on banks of up to 10 tiles | In spreads | In distances to the other parts |
| --- | --- | --- |
| The bank's own, also with 500 rows or one image | 0.72 to 0.95 | 1.6 to 2.1 |
| DINOv2 on ResNet-50 | 1.4 | 3.0 to 3.4 |
| The reverse, other channels, or permuted ones, which were refused before too | 1.8 to 8.2 | 3.8 to 21 |

**Cost.** None on the tiles. A bank that covers nothing is refused sooner.

**Open.** A near variant, such as a gain of 0.8, calibrates, and its upload is accepted; it passed 61% of the defects.
Scores without a `Station` are not checked.

**Test.** `test_a_bank_of_another_extractor_is_refused`, with one expected failure.
