# A part that a recalibration set aside never returned

**Found by** an independent tester of the clients.

**How it showed.** The rows of a good variant with fewer patches were retracted, and approved again. The
variant stayed `not_inspected`.

**Cause.** [A recalibration sets aside parts that stand out](stained-calibration-part.md), which
narrows the limits. Only a young bank readmitted outliers, and only those within the narrowed limits.

**Fix.** The calibration stores them as `late_outlier_indices`. Each recalibration rescores them, and
readmits those within the threshold.

The first version compared them with the uncapped threshold. An independent tester of the calibration
showed that a retraction then readmits a stained part, which keeps the threshold capped for good. They
must now be within the cap too (`test_a_late_outlier_stays_aside_while_the_threshold_is_capped`).

**Cost.** One more field, and up to a tenth of the parts are rescored on each version.

**Test.** `test_a_variant_that_a_recalibration_set_aside_returns_with_its_rows` in
`tests/station/test_accepted_parts.py`.
