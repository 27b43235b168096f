# A read error at one start deleted the calibration parts

**Found by** an independent tester of the station's fixes.

**How it showed.** After one start with EIO on the file `calibration`, the station had no calibration
for good, and nothing to export.

**Cause.** An unreadable file counted as absent, so both copies of the parts counted as unused.

**Fix.** While that file exists and is unreadable, no parts are deleted.

**Cost.** A corrupt calibration keeps its parts on disk until the next calibration.

**Test.** `test_a_read_error_at_one_start_loses_no_calibration`.
