# `close()` skipped a guard, or deleted the calibration

**Found by** an independent tester of the clients.

**How it showed.** A blank frame passed, mostly without an audit record, if another thread closed
the Station during its search. A close at the start of `calibrate_threshold` deleted the previous
calibration in half of the rounds.

**Cause.** Closing set the calibration parts to None. The whole-part check read that as "no check
needed", and the late calibration's cleanup as "no file in use".

**Fix.** Closing changes no guard, and waits for the inspections and edits of known defects on other
threads. A calibration checks under its lock that the station is open. Its cleanup also keeps the file
that the stored calibration names, which covers an interrupt just after that is written. It reads the
caller's iterator outside the lock, so `close()` does not wait for a camera.

**Cost.** `close()` can take as long as a running inspection's timeout.

**Tests.** The first five in `tests/station/test_calibration_durability.py`.

**A second case,** found by an independent tester of these fixes: `close()` from a signal handler
within `inspect_part` lost that verdict's record, or deadlocked on a lock that the interrupted call
held. The Station now closes when that call ends. Test:
`test_close_from_a_signal_handler_keeps_the_verdicts_record`.

**The other calls** still deadlocked, as an independent tester of the clients showed for an approval, a
sync and a calibration. Every method now defers a `close()` of its own thread, so the interrupted call
completes unless the handler raises. Another thread's `close()` still does not wait for a camera. Test:
`test_close_from_a_signal_handler_follows_the_interrupted_call`.
