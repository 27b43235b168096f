# Faulty calibration frames widened the limits

**Found by** an independent tester of the clients, and for truncated frames one of the calibration.

**How it showed.** With 12 half-obstructed frames of 99, none was set aside, and such frames passed. With
three truncated frames, 19 of 20 defective parts passed without their defective quarter.

**Cause.** The model's scale is a 90% quantile, and a patch count that recurred was a variant's. One frame
of low contrast with the usual mean also set the smallest spread.

**Fix.** A new calibration first runs a forward search. It omits the fifth of the parts with the farthest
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

With 12, 16 or 20 faulty frames of 99, or 3 of 19, the check accepted all half-covered or blurred plates
before, and accepts none now. It also accepts no synthetic obstructed, truncated or low-contrast frame.

**Cost.** A good variant of up to a fifth looks like a fault, and is not inspected. It needs a larger share of
the calibration parts, or `exclude_outliers=False`. Stored and imported calibrations are not searched: their
variants would stop passing while nobody looks at the result.

**Open.** More than a fifth counts as a variant. So does a frame that lacks under 23% of its patches and is
otherwise typical, as with a varying mask (expected failure `test_a_slightly_truncated_frame_sets_no_limit`).

**Tests.** In `tests/station/test_accepted_parts.py`, `test_faulty_frames_of_up_to_a_fifth_set_no_limit`
and `test_variants_of_over_a_fifth_are_no_minority`.
