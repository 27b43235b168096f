# A crash lost the records of the last verdicts

**Found.** The developers' list of known bugs. An independent tester of the clients lost the last
record in 12 of 12 kills.

**Cause.** A record waited in memory for the writer's thread, which spends most of its time in
fsync.

**Fix.** Before a verdict is returned, a second thread appends its record to an unsynced file. The
next start and `explain` add the lines that the database lacks. The verdict waits for that append
for at most 50 ms, and not at all once it has hung for 2 s.

**Rejected and left.** A write or a memory map on the verdict's own thread blocks on a frozen file
system. A power loss still loses the records that were not synced, and a crash those that a failing
disk had refused: keeping them would take a verdict that waits for that disk.

**Cost.** The median of 1,000 verdicts on a tiny bank rose from 1.1 to 1.5 ms, and the 99th
percentile from 1.5-2.5 to 4.2-4.8 ms, in two runs on a shared machine; that includes the other
changes since 0.4.0. Two small files are new in the state directory.

**Test.** `test_crash_loses_no_returned_verdict` in tests/station/test_audit_trail.py.
