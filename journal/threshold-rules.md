# Other rules for the threshold did not help

**Problems,** both listed as known. K76: a target of 1% rejects about 2% of good tiles. K71: one faintly stained
part among 99 can set the threshold.

**Method.** Scores of the magnetic tiles on three banks of 10,000 rows from 40 tiles. Means of 1,500 calibrations
of 99 images at 1%, split by physical tile. Each cell is the false rejects, the detection, and the detection if
one image is of the stained tile, in %.

| Rule | ResNet-50 | DINOv2 |
| --- | --- | --- |
| **The highest score that is no outlier** | 1.9; 27.3; 26.3 | 2.7; 39.4; 37.1 |
| Count the outliers in the rank | The same | The same |
| Keep the outliers | 1.3; 22.7; 2.3 | 1.7; 30.7; 25.6 |
| The second highest score | 3.0; 33.8; 33.2 | 3.9; 46.3; 44.1 |
| An exponential tail through the quantiles 0.75 and 0.9 | 1.6; 26.2; 26.1 | 2.5; 36.2; 34.8 |
| The lower of that and the first rule | 2.3; 30.6; 30.2 | 3.4; 43.0; 40.9 |

- With 99 parts the rank is already 1, so counting outliers changes nothing. With 299, it lowers DINOv2's false
  rejects from 1.8 to 1.6%, and its detection from 34.8 to 33.0%.
- The excess has two causes. With one image of each tile and no outlier rule, the rates are 1.1 and 1.0%, as the
  theory says. Outliers add 0.3 and 1.0 points, and six exposures of each tile add 0.5 and 0.7.
- The two problems pull in opposite directions. Each rule with fewer false rejects passes more defects, and each
  rule that no single part can raise either rejects more good parts or detects less than the present one does
  with the stain.

**Decision.** The rule stays, since a passed defect is the worse error. The manual now states the true rate. Both
bugs stay open, with expected failures in `tests/station/test_reject_rate.py` and `test_whole_parts.py`.
