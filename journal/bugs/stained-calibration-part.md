# A stained calibration part stayed in the threshold

**Found by** the developers, in their measurements of [outliers](../station-outliers.md).

**How it showed.** A stain that scored like good parts on the bank of its calibration kept the
threshold up while the bank grew and all other scores fell.

**Cause.** Outliers were found only once.

**Fix, in part.** Each recalibration makes the highest quarter of the scores exact, and sets aside up
to a tenth of the parts if they exceed twice the upper quartile. It does not if they would exceed the
cap: those parts have lost their rows, which must be reported. The bound that verdicts use meanwhile
applies the same rule to its sample.

Means of 300 calibrations of 99 parts, after the bank has grown: false rejects with clean parts, and
detection if one part has a random defect, in %.

| Workload, approved parts | Before | **Twice the quartile** | The first search's rule again |
| --- | --- | --- | --- |
| `clustered`, 60 to 1,000 | 1.0; 44.5 | 1.0; 53.6 | 2.9; 74.2 |
| `clustered`, 250 to 1,000 | 1.8; 65.3 | 1.8; 65.3 | 3.6; 77.3 |
| `overlapping`, 1 to 1,000 | 2.0; 60.8 | 2.0; 61.9 | 2.4; 75.4 |
| `isotropic`, 3 to 125 | 1.2; 76.3 | 1.2; 76.3 | 1.9; 79.6 |
| `diffuse`, 3 to 125 | 1.9; 72.8 | 1.9; 72.8 | 2.4; 76.6 |

**Failed attempt, and what is open.** The last column detects more, but rejects more good parts on
every workload, because fainter stains overlap with them. Those stay in until a new calibration.

**Cost.** A recalibration rescores the farthest patches of a quarter of the parts.

**Tests.** `test_a_stained_part_is_set_aside_once_the_bank_has_grown`, and the expected failure
`test_a_faintly_stained_calibration_part_is_set_aside`, in `tests/station/`.
