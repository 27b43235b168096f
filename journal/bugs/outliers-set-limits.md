# Calibration parts that were set aside still set limits

**Found by** an independent tester of the station, and for the patch count one of the clients.

**How it showed.** With 14 blank frames among 120 calibration parts, all listed as outliers, a wrong
product passed 59 of 60 times. One listed part of 16 patches let parts pass whose defective half
was missing.

**Cause.** The part model was fitted once, on all parts. Its scale is a 90% quantile, and its
smallest patch count a plain minimum.

**Fix.** The model is fitted on the accepted parts, and again until it rejects none of them. It is
not stored, so a restart, an import and an upgrade get the same one. A part whose patch count differs
from the median by over 1.3 times, and by over the cube of the ratio at the 10% or 90% quantile, is an
outlier too, unless [other parts repeat it](upgrade-refuses-rare-patch-count.md): half of a part with typical patches is not unlike the others in any other way.

That left [larger groups of unlike parts](unlike-minority-sets-limits.md) in.

**Cost.** A good part that is alone with a much smaller mask now needs
`min_patch_count` or `exclude_outliers=False`. [False refusals](young-bank-calibration.md) on the
public workloads were measured with all fixes together.

**Tests.** In `tests/station/test_accepted_parts.py`:
`test_blank_calibration_frames_do_not_let_a_wrong_product_pass` and
`test_a_truncated_or_doubled_calibration_part_sets_no_patch_count`.
