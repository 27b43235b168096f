# A frame with half of its rows passed (U4)

**Found by** an independent tester.

**How it showed.** 10 of 10 defective parts passed when the frame ended before the defect.

**Cause.** Every image is stretched to the full grid, and nothing recorded its size.

**Fix.** [A calibration stores its images' sizes and bit depths](../image-limits.md). Another frame is
`not_inspected`, and its approval waits. A calibration of 0.6.0 keeps judging, and is a problem in the status.

**Cost.** 0.15 ms a part. With crops of varying size, 0.3% of good tiles are refused, and most frames of 3/4 are not.

**Tests.** `tests/station/test_image_limits.py`.
