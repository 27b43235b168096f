# The service never deleted a partial export

**Found by** an independent tester.

**How it showed.** A crash during `GET /v1/calibration` left `export-*/*.partial` in the state directory for good.

**Cause.** A start deleted only the directories whose export was complete.

**Fix.** It also deletes those with a partial file.

**Cost.** None.

**Test.** `test_a_start_deletes_the_exports_that_a_crash_has_left`.
