# Faulty frames entered the bank or the calibration, and passed (K70, K73, K74)

**Found by:** listed as known.

**How it showed.** A station must approve before it can calibrate, so dark and blurred frames entered the bank (K70). A
calibration frame that lacked under 23% of its patches lowered the limit (K73). Blurred and overexposed frames passed
if the extractor ignored that (K74).

**Cause.** Only features were compared, and only with a calibration.

**Fix, in part.**

- A calibrated station compares [brightness, saturation and sharpness](../image-limits.md).
- An uncalibrated one compares them with its recent approvals, from the tenth on. That held 0.14% of good tiles of a fixed
  size. Comparing sizes too held 5.3% of the original crops, a routine manual step, so it does not.
- The first calibration checks the earlier approvals, also arrays, and lists the unlike ones as unconfirmed. Sent rows stay
  until a person withdraws them, since that cannot be undone.
- If over nine tenths of the calibration parts have one patch count, a lower one that occurs once is set aside. Setting
  aside recurring ones too stopped a good variant of 3% in `test_a_variant_that_a_recalibration_set_aside_returns_with_its_rows`.

**Rejected.** Holding each first contributor, or confirming each second group of calibration parts, is a routine manual
step. A fault in a tenth of the frames has the same measures as a good variant of that share.

**Cost.** A summary of about 2 kB for each approval until the first calibration, in format 7 of `station.sqlite`.

**Later.** [Parts of larger arrays and evicted batches](unlisted-earlier-faulty-parts.md) are checked too.

**Open.** Arrays have no pixels, so their dark or blurred frames still enter and pass. So do rotated frames, a first
contributor's faults, an approved defect, slow drift, and a fault in a tenth of the calibration frames.

**Tests.** `tests/station/test_image_limits.py` and `test_a_slightly_truncated_frame_sets_no_limit`; expected failures in
`test_whole_parts.py` and `test_accepted_parts.py`.
