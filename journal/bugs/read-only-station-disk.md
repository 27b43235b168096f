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

**Second reading,** by a reviewer who wrote neither the fix nor the test: the script now passes
vacuously, since a repeated approval writes nothing. The test always has an interrupted transaction, but
simulates the mount. With distinct parts, the script exported 5 of 5 times from a real read-only mount.
