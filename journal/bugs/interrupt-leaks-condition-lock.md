# A signal handler's exception could hang `close`, or end the audit trail

**Found by** a developer, with real signals, while reproducing [the deferred `close`](deferred-close-never-runs.md).

**How it showed.** A handler called `Station.close()` and raised `SystemExit` during `inspect_part`. The deferred `close`
waited forever for the audit thread. The test for that then showed that after one KeyboardInterrupt, no later verdict
might be stored.

**Cause.** `threading.Condition` takes and releases its lock in Python functions, so an exception between them leaves it
held. The wait for a Future uses such conditions too. In Python 3.11, an exception within `Thread.is_alive` marks the
thread as ended, and the trail took that for its own closing.

**Fix.** `InterruptibleCondition` enters and exits in C. `DiskWorker` waits on a plain lock. The trail checks its own
flag and process ID.

**Futures had the same fault.** An interrupt at one step of `Future.result` left its lock held, and the client's event loop
or a search thread then blocked for good when it finished that future. `make_interruptible` changes the class of the
future's condition in place, since the other thread may already use it. `tests/test_interrupts.py` failed for both before.

**Cost.** None.

**Test.** `test_an_interrupted_audit_record_affects_no_later_one`.
