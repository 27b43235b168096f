# Copies of one image do not calibrate

**Problem.** 99 copies of one image calibrated. If the bank lacked that product, the threshold was far too high, and the
checks for a young bank saw nothing, since they ignore copies. A frozen camera gives such copies, with its sensor noise.

**The difficulty** is that a fixed camera on a very repeatable line also gives parts that are nearly equal, position by
position. The parts alone cannot tell the two apart. The bank can: healthy parts are no closer to each other than to it.

Measured on ResNet-50 features of the magnetic tiles, against a bank of 240 images. The distance is the root mean square
over positions from one part to the others, in bank distances. Each noise level has 3 tiles with 19 images each.

| Parts | Distance | Its variation over the parts | Refused |
| --- | --- | --- | --- |
| Different tiles, two sets | 1.54, 1.55 | 9%, 14% | No |
| Five consecutive images of the data set | 0.78 to 1.02 | 12 to 33% | No |
| One image, noise of 0.5 gray levels | 0.18 to 0.27 | 1.1 to 1.7% | 3 of 3 |
| 1 gray level | 0.29 to 0.41 | 1.3 to 2.1% | 3 of 3 |
| 2 | 0.44 to 0.54 | 1.4 to 1.6% | 3 of 3 |
| 4 | 0.56 to 0.58 | 1.1 to 2.0% | 3 of 3 |
| 8 | 0.60 to 0.64 | 1.4 to 1.8% | 0 of 3 |
| One tile, shifted by a pixel, with 2% of gain and noise of 2 | 0.61 to 0.64 | 10 to 18% | 0 of 3 |

**Wrong guess.** I expected sensor noise to be negligible in the features. One gray level already moves a patch by a third
of its distance to the bank, so a single tight limit would have missed most frozen cameras.

| Option | Result |
| --- | --- |
| Equal bytes | Misses all noise |
| The parts' mean features | Not built: features that are normalized for each image have equal means |
| One limit of 0.6 | Would also refuse a repeatable camera whose view the bank holds only from other cameras |
| **0.2, or 0.6 if all those distances agree within 3%** | Chosen. Noise is equally large in every frame, and real parts vary more |

Copies must also be closer than 0.7 of a part's own spread, so that a bank that is merely far away makes none. Fewer than
three images among the accepted parts are refused, and five repeated ones still calibrate. The refusal counts as a young
bank: `allow_young_bank=True` overrides it, and the status then lists the station.

**What remains.** Noisy copies of an image that is itself in the bank look like a healthy line, as do copies whose patches
are reordered. A line that varies only by noise is refused if its camera's offset from the bank exceeds 1.3 times that
variation; approving some of its parts ends that.
