# Which threshold is outlying

Six stations on one bank caught between 1.5% and 72% of the defects, and the status listed no
problem. The stations differed only in their calibration parts, so their thresholds showed it.

Measured on the magnetic tiles (ResNet-50, split by physical tile, a bank of every third bank image).
Each of 2,000 trials calibrates six stations on 99 of the 476 held-out normal images.

| Calibration parts | Ratio to the median of six: median, 99th percentile, maximum | Named at 1.1, 1.15, 1.2, 1.3 |
| --- | --- | --- |
| Without the 12 highest-scoring images | 1.01, 1.05, 1.09 | 0, 0, 0, 0% |
| All, with a stained tile | 1.03, 1.40, 1.50 | 24, 23, 20, 8% |

| Threshold / the clean one | 1 | 1.05 | 1.1 | 1.15 | 1.2 | 1.3 | 1.42 (the stained tile) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Defects caught, % | 45 | 38 | 30 | 21 | 17 | 5 | 1 |

The first guess was 1.2, at which a station has lost almost two thirds of its detections. 1.1 leaves
no room beside the 5% by which a recalibration may raise one station's threshold. The limit is 1.15.

The reference is the lower median of all stations, the judged one included. The median of the others
names both healthy stations of three. Of two stations, the higher one is named.

Limits: if most stations share a stained tile, the clean ones are named, as too low. Stations with
different views or values of `false_reject_rate` can differ for good reasons.
