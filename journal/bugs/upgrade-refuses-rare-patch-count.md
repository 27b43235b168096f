# A rare variant with another patch count never passed

**Found by** an independent tester of the calibration fixes.

**How it showed.** In a calibration of 0.4.0, 8% of the parts had half of the usual patch count, and 8%
twice that. After the upgrade, such a variant was `not_inspected`, and the calibration did not list its
parts as set aside. A new calibration refused it too.

**Cause.** [The rule against truncated calibration parts](outliers-set-limits.md) discarded every
unusual patch count of under a tenth of the parts.

**Fix.** A count is accepted if 1.5% of the parts repeat it within a factor of 1.3: 2 such parts of 19, or
3 of 99. Their smaller count does not widen the other limits. An upgrade lists the parts that set no limit.

**Cost.** One or two such parts of 99 are still set aside, and need `exclude_outliers=False`. Three
equally truncated frames with typical patches count as a variant. The two cases are the same arrays, so a
new calibration [sets the smaller parts aside](unlike-minority-sets-limits.md) and lists them.

**Tests.** In `tests/station/test_accepted_parts.py`, `test_rare_variants_with_other_patch_counts_pass`
and `test_an_upgrade_lists_the_truncated_part_that_sets_no_limit`.
