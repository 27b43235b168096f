# A signal handler's deferred `close` might never run

**Found by** an independent tester, who saw it once.

**How it showed.** A handler called `Station.close()` and raised `SystemExit`. The program caught that, and opening
the directory again raised `ConflictError`.

**Cause.** `inspect_part` and the calls for known defects were tracked by a generator's context manager. An exception
within its `__enter__`, `__exit__` or cleanup left the call registered, so the deferred `close` did not run.

**Fix.** These calls hold a lock instead, whose release no handler can skip, within the block that runs a deferred `close`.

**Cost.** None.

**Test.** `test_a_close_within_the_tracking_of_a_call_releases_the_directory` raises at each point of the tracking.
