# A dead PC's disk could not be read when mounted read-only

**Found.** Independent testers of the clients and of the dependencies: `export-calibration` failed
after a crash, and `explain` after a clean stop.

**Cause.** SQLite must write to roll back a journal, and to create the index of a write-ahead log.

**Fix.** If SQLite cannot write, a file without a journal or log is opened as immutable, and any
other is read from a temporary copy.

**Rejected and left.** Storing the IDs in the calibration file would not help the disks of earlier
releases.

**Cost.** After a crash during a commit, the temporary directory needs room for `station.sqlite`.

**Test.** tests/station/test_read_only_disks.py.
