# A station with a full disk kept no signed removal

**Found by** an independent tester, from reading.

**How it showed.** A station whose writes failed downloaded a signed retraction at each poll, and dropped
it. After a recovery from an earlier snapshot, it had nothing to present, so the rows stayed in the bank.

**Cause.** The log advanced only after it had written a page.

**Fix.** A page stays in memory until it is written, and each update tries again. The cursor is written
after its pages, so a restart downloads the unwritten ones again. Scoring-only nodes share the code.

**Cost.** Memory for up to 1,024 pages of about 16 KiB while the disk is full. A restart loses them.

**Test.** `test_a_station_with_a_full_disk_repeats_a_lost_retraction` in tests/station/test_restores.py.
