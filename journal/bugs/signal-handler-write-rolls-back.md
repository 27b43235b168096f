# A signal handler's approval or withdrawal was rolled back

**Found by** an independent tester of the station's fixes.

**How it showed.** A SIGTERM handler approved or withdrew a last part, closed the Station and exited.
If the signal had interrupted an approval or `get_state`, the call returned, but nothing was stored. A
handler's sync or withdrawal deadlocked within a sync, and its sync also within an approval.

**Cause.** The database's lock is reentrant and transactions nest, so the write joined the interrupted
transaction, which `SystemExit` then rolled back. A sync waited for a lock of its own thread.

**Fix.** These calls and `confirm_batch` raise `InvalidInputError` if their thread holds a lock that they
need. Python has no public test of a lock's owner, so this uses `RLock._is_owned`, like `threading.Condition`.

**Rejected.** Committing would store half of the interrupted approval. Refusing within every call would
also refuse the approvals of a calibration's iterator, and those during a sync's requests, which are safe.

**Failed attempt.** Within a local search, a handler's sync waits for its own searches' timeouts, since live
searches pause them. Refusing it was worse: `inspect_part` turned the error into a verdict, so the
handler never reached its exit, and the program kept running.

**A later case.** A handler's calibration or import deadlocked within another one, on the calibrator's
lock. It is now refused in the same way, before an import stores any known defect.

**Tests.** `tests/station/test_signal_handlers.py`.
