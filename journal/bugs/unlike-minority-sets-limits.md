# Faulty calibration frames widened the limits

**Found by** an independent tester of the clients, and for truncated frames one of the calibration.

**How it showed.** With 12 half-obstructed frames of 99, none was set aside, and such frames passed. With
three truncated frames, 19 of 20 defective parts passed without their defective quarter.

**Cause.** The model's scale is a 90% quantile, and a patch count that recurred was a variant's. One frame
of low contrast with the usual mean also set the smallest spread.

**First attempt.** A new calibration first runs a forward search. It omits the fifth of the parts with the farthest
means, fits a model, adds the parts that this accepts, and repeats. The rest is set aside and listed, unless
the model rejects more than a fifth. The same follows for the lowest spreads. Low patch counts are
compared with the quantile at a fifth. Adding parts back keeps a continuous distribution nearly whole.

| Refused by the whole-part check, %, before; after. Means of 40 calibrations | 19 parts | 99 parts |
| --- | --- | --- |
| Each of the four public workloads, and the tutorial's plates with ResNet-50 | 0; 0 | 0; 0 |
| Normally distributed brightness | 0.1; 0.1 | 0.2; 0.2 |
| Exponentially distributed brightness | 2.7; 4.3 | 4.1; 6.7 |
| Uniform patch counts of 200 to 784 | 5.5; 5.5 | 0.9; 0.9 |
| Patch counts with an exponential lower tail | 6.0; 6.7 | 1.7; 2.5 |
| 2, 3, 4, 5 or 7 equally frequent `clustered` variants | 0; 0 | 0; 0 |
| A `clustered` variant with a probability of 30% | 0; 0.4 | 0; 3.1 |
| Plates without a bore, with a probability of 30% | 0; 7.4 | 0; 0.9 |
| A `clustered` variant with a probability of 15% | 2.0; 5.1 | 0.5; 12.7 |

That refused all half-covered or blurred plates with up to 20 faulty frames of 99, but the last row shows
that it stops a healthy line: a good variant looks exactly like a fault. The manual had promised both, to
set aside a fifth and to accept a variant from a tenth on, and no rule on features can do that.

**Fix.** The same search, for under a tenth. Three low-contrast frames of 99 now set no limit, and neither
do up to nine truncated ones.

**Cost.** With 99 parts, refusals stay at 0 on the public workloads and the plates. They rise from 0.6% to
1.1% with the variant of 15%, from 3.2% to 3.9% with exponential brightness, and from 1.4% to 2.0% with
skewed patch counts. A variant under a tenth with far fewer patches needs `exclude_outliers=False`. Stored
and imported calibrations are not searched: their variants would stop passing while nobody looks.

**Open.** A fault in a tenth of the frames or more counts as a variant. So does a frame that lacks under 23%
of its patches and is otherwise typical, as with a varying mask. Both have an expected failure.

**Tests.** In `tests/station/test_accepted_parts.py`, `test_faulty_frames_set_no_limit`
and `test_variants_of_over_a_tenth_are_no_minority`.

**Several parts in one array.** The tester of the calibration read that three doubled arrays of 99 still
raised the largest patch count, so such arrays passed. A new calibration now sets aside under a tenth of
arrays whose count is a multiple of the usual ones (`test_recurring_arrays_of_several_parts_set_no_limit`).
Other large variants stay accepted. In 40 simulated calibrations each, refusals for too many patches rose by
at most 0.01 points with constant, uniform, exponential and log-normal counts, and with a good variant of
twice the patches at 15% or 30%. With that variant at 5% of 99 parts, they rose from 0.65% to 4.65%; it is
listed, and needs a larger share or `exclude_outliers=False`.
