# A constant background was guarded as a near copy, and stopped every good part

**Found by.** An independent tester (I3), in [the guard of listed copies](removed-copies-limited-by-caps.md).

**How it showed.** The images had a saturated backlight. After the retraction of one station's upload, the other station's
background row was listed, and no good part passed until a reviewer kept it.

**Cause.** A summary has such a patch only once, so it looks like a rare defect with an exact copy.

**Fix.** Before it refuses a part, the station sets aside the patches that three of its calibration parts have bit for bit,
if their nearest row is a listed copy. Removed rows get no such exception.

**Rejected.** Not listing exact copies: one image that is approved at two stations gives those too.

**What remains.** The row is still listed and marked, so a program that judges by the marks refuses such parts until the review.

**Cost.** Up to two more searches of a few patches, only for a part that would be refused.

**Test.** `test_a_background_that_is_listed_as_a_copy_stops_no_good_part`.
