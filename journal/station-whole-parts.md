# The whole-part check, shifts and unconfirmed batches

**Problem.** Every patch of a black frame is near some dark patch of a normal part, so a covered lens
passed. Twenty blurred approvals passed screening and made blurred defects pass elsewhere. The
cluster sees only selected patches, so only a station can judge a whole part.

**The model** is each channel's mean over the patches, and the patches' spread around it, compared
with the calibration parts. It needs no bank, so it is refitted from the stored parts at each start,
and a calibration of an earlier release has it without a migration.

| Flagged, % of 119 simulated frames; 5 calibrations of 99 parts | ResNet-50 | DINOv2 |
| --- | --- | --- |
| Healthy tiles, about 650 for each calibration | 0 | 0 |
| Black, gray or white frames | 100 | 100 |
| Blur of 1, 2 and 4 pixels | 0, 68, 100 | 0, 0, 8 |
| Three times the exposure | 81 | 4 |
| Half covered | 20 | 0 |
| Rotated by 90 degrees | 85 | 0 |

DINOv2 is trained to ignore such changes, so its mean hardly moves. Its patch scores still fail every
half-covered frame.

**Small samples.** With 19 parts the limit on the mean is 1.34 times wider, and black frames are still
all flagged. The limit on the spread falls below 256 patches and vanishes below 6. Each channel's
scale is at least the standard error of a mean, or identical calibration parts would refuse everything.

**Cost for 784 x 256.** Subtracting one patch first, against cancellation, took 0.14 to 0.15 ms, and
0.19 to 0.30 ms with the window on a loaded machine. Subtracting only if the variance is below 1% of
the mean square takes 0.09 ms with the window. A Numba kernel was not tried; it would add a
compilation to a station that scores on the cluster.

**Shifts.** At a blur of 2 pixels only 40 to 94% of parts are flagged singly, and the rest would enter
the bank. A window of 50 parts finds the shift, but not within 20 approvals. So windows of 10 and 20
parts with higher limits run beside it: the shift is found after 9 or 10 parts, and no window of
healthy tiles raised one. With 19 calibration parts, at worst 0.4% of healthy windows did. Slow drift
is untested.

Approved parts need not have been inspected, so they have a window of their own. It holds back only
the parts that are nearer to the shifted mean than to the normal one, the earlier ones included, so
healthy parts after a repair go through. That window is in memory. The shift of the inspected parts is
stored, since restarting the program is the first thing that an operator tries.

**Concatenated parts.** A flat batch whose length is a multiple of a fixed patch count is checked as
parts. It may be loose patches instead, but a wrong hold is visible and a wrong upload is not.
