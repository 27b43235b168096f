# A signal handler's `Client.close` could deadlock

**Found by** an independent tester of the fixes for signal handlers.

**How it showed.** A SIGTERM handler closed its Station and then its Client. In 1 of 60 runs of an inspecting
program, the process never exited.

**Cause.** The submission of a call held a lock that `close` needs, and a handler runs on the interrupted thread.

**Fix.** The submission takes no lock. It checks afterwards whether the Client has been closed, and then cancels
its call.

**Rejected.** A reentrant lock: a Station's threads would still wait for it, while its `close` waits for them.

**A first fix** still hung in 1 of 150 runs: the interrupted thread held the lock of its call's future, which
the event loop needs before it ends. A `close` within a call no longer waits for that loop.

**Cost.** None.

**Tests.** `tests/client/test_signal_handlers.py`.
