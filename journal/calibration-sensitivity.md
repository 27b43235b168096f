# A calibration measures its sensitivity

**Problem** (K72, listed as known). With few calibration parts, or a small full bank, a young bank calibrated
and passed nearly every defect. The existing checks need a missing kind of patch to recur.

**Idea.** Shuffle each channel among 256 calibration patches. The results have ordinary values in a new
combination, like a kind that the bank lacks. Let s be their median distance to the bank, q the 98% quantile of
the real patches' distances, and T the threshold with 19 parts.

| Bank | s / q | T / s | Detected, % |
| --- | --- | --- | --- |
| `clustered`, 60 parts, capacity 2,000 or more | 2.4 to 3.8 | 0.88 to 0.93 | 0 to 15 |
| The same, capacity 1,000 | 1.6 | 0.99 | 0 |
| `clustered`, 250 parts | 3.9 to 4.9 | 0.36 to 0.39 | 80 to 85 |
| `isotropic` | 3.1 | 0.38 | 75 to 80 |
| `overlapping`, `diffuse` | 1.0 to 1.3 | 1.1 to 1.55 | 65 to 70 |
| The tutorial's plates, 2 and 40 | 1.6, 2.0 | 0.77, 0.63 | 100 |
| A constant background of 50 to 95% | 0.7 to 1.7 | 0.68 to 1.85 | |

**Options.**

| Option | Result |
| --- | --- |
| Require 99 parts, or a known defect | It breaks every small calibration, or adds a manual step |
| Refuse if the shuffled patches pass | It refuses the tiles: T / s is 1.4 with ResNet-50, and 0.9 with DINOv2 |
| Also require s far above the median distance | With a background of 80%, that ratio is 30 on a healthy bank |
| **s > 2.2 q, and T from 0.82 s to 1.3 s** | Below |

**On three unseen seeds,** through `Station`, with 9, 19 and 99 parts. A miss is accepted, and detects 5% or less.

| Banks | Calibrations | Misses before | After | Newly refused, and no miss |
| --- | --- | --- | --- | --- |
| `clustered`, 60 parts, capacities 2,000 and 5,000 | 18 | 6 | 0 | 0 |
| The same, capacity 1,000 | 9 | 6 | 6 | 0 |
| `clustered`, 125 and 250 parts; `overlapping`; `isotropic` | 36 | 1 | 1 | 0 |
| Tiles with both extractors, split by physical tile | 18 | 0 | 0 | 0 |

No threshold changes, so detection and false rejects on the tiles are as before. With `exclude_outliers=False`
the check is off, since the caller has accepted the highest scores.

**Open.** A bank so coarse that its ordinary patches are nearly as far as new ones overlaps with the healthy
plates in s / q. So do overlapping kinds, and features of two dimensions. Two tests in
`tests/station/test_young_bank.py` are expected to fail; a third now passes.

**Cost.** One search of 256 patches in each explicit calibration, and in each recalibration on a young bank.

## A false refusal

The scripts for D1 and D7 calibrate on 99 images of a gray surface with sensor noise, against 40 approved ones. One such
healthy bank had a threshold of 0.086, and its shuffled patches scored 0.081, so both scripts were refused. The check now
applies only below 50 parts, or on a full bank. With more parts a missing kind recurs, which the other rules see. The
figures above were not measured again, and such a surface can still be refused with fewer parts.
