# An override outlived its defect's failure, and an import

**Found by** an independent tester of the station.

**How it showed.** On an idle line, the covering contribution was retracted, and another station sent
the same defect. It passed under the old override. An import kept the override of a defect that the
station already had.

**Cause.** An override ended only if a report found the calibration on the newest version, and nothing
requested that recalibration. The import skipped a known digest.

**Fix.** Reports and verdicts both end an override, as soon as the defect's score exceeds the finished
threshold or the cap, and a report requests the recalibration. That alone misses versions that the
station never sees, as while it is off. So an override also stores the rows that cover the defect. If
other rows cover it later, the station asks whether the old ones left before the new ones came. An
import always rewrites its defects.

**Cost.** If the covering rows have changed and the cluster cannot say when, the override is
suspended until it can, or until the operator repeats it. A tester of the clients then showed that a more
distant row can bridge that gap, so the station now scores the defect on the version in question. If
it cannot, as with `scoring="local"` or after the retention, the override ends, which is safe.
Without a skipped version, the cluster is not asked.

**Tests.** In `tests/station/test_known_defects.py`,
`test_an_override_ends_if_the_defect_failed_on_a_version_that_was_skipped` and the two after it.

**Second reading,** by a reviewer who wrote neither the fix nor the test: the tests were weaker than the
script, whose second upload screening now holds. None had an open, idle line;
`test_an_override_ends_on_an_idle_line` now does. With `skip_review`, the script and its control pass.

**On a full disk,** a tester of these fixes showed that the end of an override was only logged. After
a restart the override was back, and the defect passed. An empty file, which needs no data block, now
marks the end, and a failed write is repeated at each report and on closing:
`test_the_end_of_an_override_survives_a_failed_write`.

**After a restore,** an independent tester of restores showed that a stopped station kept its override. The
restore had lost the covering row, which no version lists as removed, and a later contribution made the defect
pass. The station now also scores the version in question if the cover's own version no longer exists. That
costs one more request when the covering rows change across skipped versions:
`test_an_override_ends_if_a_restore_has_lost_the_covering_row`.

**After the threshold rose,** as a tester of these fixes read, an override could store no rows, because it
stored only those that the guard names for a retraction. The loss of a row that was merely nearer then went
unnoticed. It now stores the nearest row of each sampled patch, so it may ask the cluster more often:
`test_an_override_after_a_risen_threshold_ends_on_a_skipped_version`. A skipped version is judged by the
current threshold, since the station never had another one for it.

**Release audit.** The script ends at the intended hold of a removed defect's copy; the idle-line test skips that review, and is as strict.
