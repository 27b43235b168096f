# A station advised discarding an intact state directory

**Found by** an independent tester of recorded histories. Under EIO, the error said that
`station.sqlite` was corrupt, and to start with an empty directory. After a remount, that directory
uploaded all 7,680 unsent patches.

**Cause.** SQLite reports some read errors as corruption, and the station repeated that as a fact.

**Change.** The error names both causes, and asks to check the disk and reopen first. Its type is still
`InvalidInputError`; telling the two apart was not tried, and the change has no test of its own.
