# A station advised discarding an intact state directory

**Found by** an independent tester of recorded histories. Under EIO, the error said that
`station.sqlite` was corrupt, and to start with an empty directory. After a remount, that directory
uploaded all 7,680 unsent patches.

**Cause.** SQLite reports some read errors as corruption, and the station repeated that as a fact.

The audit trail had the same mistake, and would rename an intact file.

**Fix.** A file counts as corrupt only if, twice, an integrity check on a new connection fails and a
plain read of the whole file succeeds. Otherwise the error is `UnavailableError`. An earlier change had
only named both causes in the message.

**Cost.** The failing call reads the file up to four times.

**Test.** tests/station/test_read_errors.py.
