# Outlying calibration parts

**Problem.** At a rate of 1%, the threshold is the largest of 99 scores. One stained tile that is
labelled as normal, at its six exposures, cut the defects caught from 38% to 1%.

**Targets.** A contaminated set catches at most 5 points fewer defects than a clean one did, and a
clean set rejects at most 1 point more.

**Options.** Each rule sets aside the scores above median + c (quantile - median). The figures are
changes in points against the earlier rule on a clean set: means of 150 calibrations of 99 parts on
each of the seeds 0 to 4 of `benchmarks/station_verdicts.py` (ResNet: 0 to 3), split by physical tile.

| Quantile, c | ResNet: clean rejects | stained detection | DINOv2: clean rejects | stained detection |
| --- | --- | --- | --- | --- |
| 0.9, 2.25; or 0.75, 8 | +1.11 | +0.1 | +1.46 | -6.8 |
| 0.9, 2.5; or 0.75, 8 | +0.68 | -1.5 | +0.94 | -9.9 |
| 0.85, 2.7 | +1.59 | +1.9 | +1.95 | +1.0 |
| 0.8, 4.25 | +0.52 | -1.9 | +0.88 | -5.3 |
| 0.75, 5 | +0.82 | +1.0 | +1.32 | -0.3 |
| **0.75, 5.5** | +0.52 | -1.2 | +0.92 | -4.2 |
| 0.75, 6 | +0.34 | -3.0 | +0.59 | -7.5 |
| From below, at the first gap; 0.9, 2.5 | +1.08 | +5.1 | +1.53 | +2.3 |

The first row was built first. It was a wrong guess that the 90% quantile resists 6% of outliers: they
move it to the clean parts' 96% quantile. The upper quartile hardly moves, and one rule is enough.

**On unseen seeds** (5 to 9), ResNet gives +0.5 and -0.2, which meets both targets. DINOv2 gives +0.7
and -9.9, against -20.9 without the rule. So its -4.2 was partly luck of the tuning seeds. To DINOv2
the stained exposures score 36 to 44 and clean tiles up to 43, so no rule on scores separates them.

**Few parts.** On 9 and 19 Gumbel scores, the plain rule sets aside 3.3% and 1.5% of clean parts,
against 0.8% on 99. The limit is therefore widened by 8 (1/n - 1/99).

**What it costs.** On a young `clustered` bank, good parts have a patch from a component that the
bank lacks. Ranges over the seeds 71 to 74, with every approved patch in the bank, 99 calibration
parts, 300 good parts and 100 with five defective patches:

| Approved parts | Set aside | Rejected, detected, % | The same with `exclude_outliers=False` |
| --- | --- | --- | --- |
| 60 | 0 | 0.3 to 4.3; **0 to 1** | The same |
| 125 | 3 to 10 | 3.7 to 13; 37 to 55 | 0.3 to 1.3; **0 to 3** |
| 250 | 0 to 5 | 2 to 6; 61 to 68 | 0 to 2.7; 35 to 61 |
| 500 | 0 to 1 | 0.7 to 3.7; 63 to 69 | 0.3 to 1.3; 36 to 64 |

Such parts score 4.2, above nearly every defect, so a threshold that passes them passes the defects
too. The rule stays, and `expected_reject_rate` states its cost. What was wrong was the advice: the
log and the manual offered `exclude_outliers=False` as the remedy. They now advise approving more
parts, and the log names both thresholds. In the first row, too many parts score high for any to stand
out; only known defects reveal that.

**The indices are fixed** at the explicit calibration. Finding them on each version would need every
score, where a recalibration rescores under a tenth of the patches, and would break the lower bound
that verdicts use meanwhile. A part that stands out only once the bank has matured therefore stays
in, until the next explicit calibration; the cluster's comparison of thresholds can reveal it.

**Stored calibrations** have no scores, so they are rescored once, and a pass waits for that. Passing
meanwhile would use the inflated threshold. The first version also lowered the threshold of the 0.1.0
and 0.2.0 fixtures by 1.4%, for a natural outlier that did not determine it. Now an upgrade changes a
threshold only if outliers raise it by more than 2%.

**Later changes:** [young banks](bugs/young-bank-calibration.md) are refused, and a recalibration
[can add outliers](bugs/stained-calibration-part.md).
