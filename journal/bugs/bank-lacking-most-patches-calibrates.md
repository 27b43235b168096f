# Young banks without a gap in their distances calibrated

**Found by** an independent tester of [the young-bank check](young-bank-calibration.md), with a
bank that lacked 8 of 12 kinds of patch. The threshold was 23.3 instead of 2.4. Banks of two rows, or of
one `overlapping` part, calibrated too, as did most borderline banks with 19 calibration parts.

**Cause.** The check needed a gap above the median distance, and 8 parts beyond it.

**Fix, in part.** No single statistic separated all cases, so there are three more checks.

- `sparse_bank.py` adds the other calibration parts to the bank. The bank is young if the median score
  then falls by 1.9 times, or if the smallest detectable offset falls by about 1.3 times, mostly in the
  farthest patches. Both allow for the features' dimension, and ignore repeated parts.
- In many dimensions, a gap is assumed at twice the lower quartile of the scores. Three parts of 19 suffice.
- In a full bank, a gap in the first distances counts too.

Calibrations with the station's code on exact distances, before and after: the four public workloads
and the tutorial's ResNet features, at the rates 1%, 5% and 10%, half with `exclude_outliers=False`. Of
the seven data sets, one `clustered` and one `overlapping` had not chosen the constants. A *miss* is
accepted, and detects under half of what the same parts do on the largest bank.

| Bank | Calibration parts | Runs | Refused | Misses |
| --- | --- | --- | --- | --- |
| 1, 2 or 50 rows | 99 | 42 | 2; 42 | 39; 0 |
|  | 19 | 84 | 4; 79 | 77; 4 |
|  | 9 | 42 | 2; 30 | 37; 11 |
| `clustered`, 1 to 125 parts | 99 | 32 | 31; 32 | 0; 0 |
|  | 19 | 64 | 58; 64 | 4; 0 |
|  | 9 | 32 | 25; 32 | 3; 0 |
| The others, 1 to 5 parts | 99 | 40 | 2; 21 | 9; 0 |
|  | 19 | 80 | 4; 26 | 8; 5 |
|  | 9 | 40 | 1; 4 | 5; 4 |
| All larger ones, to 1,000 parts | 99 | 76 | 0; 0 | 1; 1 |
|  | 19 | 152 | 0; 0 | 3; 3 |
|  | 9 | 76 | 0; 0 | 0; 0 |
| Coresets of 60 `clustered` parts | 99 | 8 | 4; 8 | 4; 0 |
|  | 19 | 16 | 8; 8 | 8; 8 |
|  | 9 | 8 | 3; 3 | 5; 5 |
| Those of the others | 99 | 20 | 0; 0 | 0; 0 |
|  | 19 | 40 | 0; 0 | 0; 0 |
|  | 9 | 20 | 0; 0 | 0; 0 |

The accepted ones at 1% reject 2.1% of good parts, against 2.5% on the largest bank.

Refusals of small synthetic programs, before and after, with 50 to 1,000 rows in 1 to 128 dimensions:
9 and 11 of 768; with a uniform background, 25 and 26 of 512. Nearly all are in one dimension, or
heavy-tailed in two. With repeated parts, 33 and 5 of 512.

**Two more cases,** from another independent tester, gave thresholds of 18 to 27 instead of 2.3.

- Where each position has its own kind of patch, all parts of a missing product counted as copies of each
  other. If most parts resemble a part and the bank lacks most of its patches, only near duplicates now do.
- 5 to 7 uncovered parts of 19 are too many to be set aside, and were too few for a refusal. Five now suffice
  if they set the threshold. In one or two dimensions that refused healthy programs, so it applies only in many.

The refusals of the small synthetic programs did not change.

**Failed attempts.**

- The fall of the threshold alone is up to 15 times in two dimensions, on banks that detect defects.
- The ratio of neighbor distances alone mistakes a densely sampled noisy plane for many dimensions. So the
  median score must also exceed 0.7 of the features' spread.
- A minimum of 4 parts beyond a measured gap refused only half of two borderline banks' calibrations.

**Cost.** A calibration takes up to a few seconds longer. Some banks of 1 to 5 parts are refused although
they detect most defects, such as one of a single tutorial plate.

**Open.** The misses above: few calibration parts show less, and a small capacity blurs the gap. With
`exclude_outliers=False`, one unusual good part can halve the detection on 250 `clustered` parts. That
is the documented meaning of the option. With features of up to about three dimensions, a bank that covers
nothing is refused only if it is over 8 spreads away. A limit of 4 also refused the explicit calibration
that ends the threshold cap on a drifted line (`tests/station/test_threshold_cap.py`).

**Tests.** `tests/station/test_young_bank.py`, with three expected failures.
