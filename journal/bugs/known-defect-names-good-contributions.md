# The known-defect guard said to retract good contributions

**Found by** an independent tester of the station.

**How it showed.** A new calibration raised the threshold above a known defect. The reason named
contributions of good parts, and after each retraction the next one.

**Cause.** Any row that was nearer than at the registration was blamed. In a growing bank, some normal
row nearly always is.

**Fix.** A row is named only if its patch would fail now at the registered distance, is within the
threshold of the registration, and has come at least 10% nearer. The suggested test against the
current threshold alone still blames good rows when that threshold lies between the two distances.
A defect of an earlier release lacks its threshold, and uses the current one. Traced rows are cached
one by one, so a verdict during the background trace no longer sees an empty result.

**Cost.** A defect that failed by under 10% can block the line without a named contribution. Defect
files have optional new fields.

**Test.** `test_a_row_that_is_only_nearer_is_not_named_after_the_threshold_rose` in
`tests/station/test_known_defects.py`.
