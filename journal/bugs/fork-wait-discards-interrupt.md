# Ctrl-C is lost while a fork waits (open)

**Found by** an independent tester of the fork guard.

**How it showed.** A program that forked in a loop beside a busy `Station` lost 12 of 60 interrupts: 1 in
`pause_calls`, and 11 in the at-fork hook of `logging`. Beside an idle one, it lost none. No data was lost.

**Cause.** Python prints and discards the exceptions of at-fork hooks. The wait for SQLite calls lengthens
that window by milliseconds, or by up to 10 s on a stalled disk.

**Rejected without a trial.** Raising it again after the fork fails, because those hooks discard it too. A timer
that repeats the signal could hit the next fork, and cannot tell which signal's handler has raised `SystemExit`.

**Related lead, seen once.** With the state disk frozen by `fsfreeze`, a fork did not return for 20 minutes, until
the thaw. Another thread was in a write fault on a mapped file, probably `audit.sqlite-shm`. The kernel's fork
presumably waited for that fault while Python held the GIL, which would stop all verdicts.

**Test.** `test_ctrl_c_during_the_wait_of_a_fork_reaches_the_program`, expected to fail.
