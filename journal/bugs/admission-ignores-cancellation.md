# A node's admission could ignore its cancellation

**Found by** a full test run under load, in which a test of an outdated SQLite file never ended. Its
stopped node still read the file's epoch twice a second.

**Cause.** On Python 3.11, `asyncio.wait_for` drops a cancellation that arrives just as its awaitable
finishes. The admission then retried for ever, and whoever had cancelled it waited. The test's timeout
did not end the run either: its signal does not stop uvloop.

**Fix.** That call, a replica's registration and etcd's stop use `asyncio.timeout`. Asynchronous tests
have a timeout inside their loop too. No cost.

**Test.** `tests/metadata/test_sqlite_check.py`.
