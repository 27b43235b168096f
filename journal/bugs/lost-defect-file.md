# A lost known-defect file was forgotten

**Found by** an independent tester of the station, as a lead from the code.

**How it showed.** After a restart, the defect was gone from the state, and guarded nothing. Adding it
again before the restart wrote no file.

**Cause.** The directory listing was the only record of the defects.

**Fix.** An index outside that directory names them too. A missing file blocks passes like a corrupt
one, until the defect is added again or removed. Adding always writes the file.

**Cost.** One more small file, which an upgraded station writes when it opens.

**Tests.** In `tests/station/test_known_defects.py`,
`test_a_lost_file_blocks_until_its_defect_is_added_or_removed` and the one after it.

**A regression,** found by an independent tester of this fix: a removal wrote the index first, so on
a full disk it failed, and the line stayed stopped. It now deletes the file first, and logs a failed
write of the index. After such a failure and a restart, the defect counts as missing until it is
removed again. Test: `test_a_defect_is_removed_on_a_full_disk`.
