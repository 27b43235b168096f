# An array of many parts got one pass

**Found by** an independent tester of the station. The developers' fault tests had found the case of
one grid as `normal_parts`, and left it.

**How it showed.** With `min_patch_count=240`, 15 good parts and a blank frame in one array passed,
and so did the concatenated array with default options. One `(28, 28, C)` part calibrated as 28
parts, after which a quarter of a defective part passed.

**Cause.** Nothing bounded the patch count from above. The test for `(B, N, C)` compared N with the
option instead of the calibration parts.

**Fix.** An array with over 1.5 times the patches of the largest accepted calibration part never
passes; two parts exceed that even with small masks. N is compared with the accepted parts' range.
With `min_patch_count`, a calibration refuses wide arrays whose N is up to twice that option. An
approval is read as one part if it can be one, so a low `min_patch_count` no longer splits a grid
into rows.

**Cost.** A line whose parts vary more must include a large one in its calibration. Three tests
inspected arrays of 4 to 10 times their calibration parts. They now calibrate on that size, or
inspect the same patches in pieces.

**Tests.** In `tests/station/test_accepted_parts.py`, `test_several_parts_in_one_array_never_pass` and
the three that follow it.
