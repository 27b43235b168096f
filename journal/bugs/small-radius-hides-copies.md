# After two images of a defect were retracted, a third was uploaded

**Found by.** An independent tester of the fixes for contributions.

**How it showed.** A station synced before the retractions were published, and sent 5 of the third
image's 8 defect patches.

**Cause.** A patch was tested only against the radius of its nearest removed row. The second image's
radius was half its distance to the first, and hid the first one's large radius.

**Fix.** The rows are grouped by the power of two of their radius, and each group is searched. Within
a group, a row can hide at most the outer half of another's radius.

**Attempts and alternatives.** An extra coordinate for the radius would be exact, but loses equal
patches to rounding.

**Cost.** One search for each group, over fewer rows each.

**Tests.** `test_a_removed_rows_small_radius_does_not_hide_another_rows_large_one` in
tests/station/test_removals.py.
