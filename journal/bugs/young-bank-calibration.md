# A calibration on a young bank detected nothing

**Found by** the developers, who had added a caveat. An independent tester of the clients reproduced it.

**How it showed.** With 60 approved `clustered` parts, the default calibration succeeded and detected 0
to 1% of defects. With 125, it rejected 4 to 15% of good parts at a requested 1%.

**Cause.** Good parts with a kind of patch that the bank lacks score like defects. If they are many,
they set the threshold. If they are fewer, they are set aside, and parts like them fail.

**Fix.** Part scores cannot tell 10 such parts from 10 stained ones, which must still calibrate. The bank
can: where it lacks many kinds, it has many others only once or twice. So the farthest 2% of each
part's patches are scored again without their two nearest rows. The bank is young if, for 19% of the
parts and at least 8, such a distance lies beyond a gap in the distribution, and most of those patches
recur, in the bank or in another accepted part. A new calibration is then refused, unless
`allow_young_bank=True`. A stored or imported one is flagged, and rescored whole on each version until
the flag ends. It [sets aside](stained-calibration-part.md) the last uncovered parts, and readmits
the covered ones.

Refused calibrations of 99 parts, on the data that chose the constants:

| Bank | Refused |
| --- | --- |
| `clustered`, 1 to 90 approved parts | 40 of 40 |
| 125 | 47 of 48; the other rejects 2.4% and detects 40% |
| 250; 500 | 1 of 48; 0 of 4. Those at 250 detect 40% or more, and reject 2.7% in the median |
| `isotropic`, 1 part, which detects 2%; 30 parts | 4 of 4; 0 of 4 |
| `overlapping` and `diffuse`, 1 and 30 parts | 0 of 16 |
| The tutorial's ResNet features, 1 to 40 parts, also as coresets | 0 of 32 |
| Uniform, normal and Student's t in 2 to 8 dimensions, 10 to 2,000 rows | 0 of 256 |
| Uniform on a line, 10 to 2,000 rows | 5 of 64 |

Real stations on new seeds (91; for `clustered` also 92), with 99 calibration parts: good parts that
fail, of 300, and defects that fail, of 100. No part was `not_inspected`.

| Workload, approved parts | Release 0.4.0 | With all fixes of the calibration |
| --- | --- | --- |
| `clustered`, 60 | 0, 1; 2, 0 | Refused |
| 125 | 7, 40; 32, 37 | Refused |
| 1,000 | 4, 69; 2, 81 | The same |
| `overlapping`, 60; 125; 1,000 | 5, 70; 6, 73; 17, 90 | The same |
| `isotropic`, 250 | 22, 80 | The same |
| `diffuse`, 250 | 1, 77 | The same |
| The tutorial's ResNet features, 40 | 5, and 60 of 60 scratches | The same |

**Wrong guesses.**

- *The ratio of a part's score to its median patch shows it.* It is as high for any bank in two dimensions.
- *One excluded row is enough.* The counts at 125 and 250 parts then overlap: 8 to 39, and 0 to 10. With two
  they are 19 to 59 and 0 to 18, with one exception each.
- *A young bank leaves some calibration part uncovered.* At 125 parts, over a quarter of the calibrations
  had too few of those by chance, and rejected up to 8%. Only a full bank now needs them, since its
  capacity also causes single rows.
- Third distances of the farthest patches beside first distances of the others made a false gap in few
  dimensions. The others are now scaled by the usual ratio.

**Cost.** Programs that calibrate on such a bank must approve more parts or override. A calibration
scores 4% more patches. A calibration of an earlier release is rescored once, in the background.

Banks without a gap, and few calibration parts, need [further checks](bank-lacking-most-patches-calibrates.md).

**Tests.** `tests/station/test_young_bank.py`.
