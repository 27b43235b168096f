# A truncated calibration file ended the process

**Found by** an independent tester of the clients, from a lead of the station's tester.

**How it showed.** At the next version, the line program ended with SIGBUS. Other corruption after
the opening changed the threshold silently.

**Cause.** The parts were memory-mapped, and verified only at the opening.

**Fix.** Rows are read with ordinary reads, and each is compared with a checksum from the opening.
The file has a copy, from which it is repaired, also at an opening and for an export. With both
damaged, a running station keeps all its guards and the lower bound on its threshold, and reports
`needs_recalibration`.

**Cost.** Twice the disk space for calibration parts: 81 MB more for 99 parts of 800 x 256. If the
disk is full, the copy is left out. An opening reads both files.

**Tests.** In `tests/station/test_calibration_durability.py`: `test_a_damaged_parts_file_is_repaired`
and the one after it.
