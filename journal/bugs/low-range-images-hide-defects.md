# 10-bit values in 16-bit files hid defects (U5)

**Found by** an independent tester.

**How it showed.** The calibration succeeded, and 23 of 40 defects passed. The manual had advised saving such
values "alike".

**Cause.** 65,535 is white, so the extractor saw a nearly black image.

**Fix.** A calibration is refused, with the remedy, if half of its 16-bit images stay below 4,096. Scaling them
instead would change the patches of stored banks. 8-bit images are not checked, since a good dark-field image
can be that dark.

**Cost.** A 16-bit dark-field line must scale its values too.

**Test.** `test_a_calibration_on_unscaled_12_bit_values_is_refused`.
