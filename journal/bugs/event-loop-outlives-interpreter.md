# A program that exited without `close()` sometimes crashed

**Found by** a developer, through a test of forked workers that failed now and then.

**How it showed.** A segmentation fault after the program's last line, in 1 of 20 runs of release 0.4.0
on a loaded machine, and 2 of 20 of the code before this fix.

**Cause.** A native backtrace showed a uvloop callback in `PyGILState_Ensure`, after the interpreter's
finalization. The replica's loop was never stopped at the exit, and the client's was not awaited.

**Fix.** An exit handler stops both kinds of loop, and waits for their threads.

**Cost.** An exit waits up to 10 s for each loop that cannot end.

**Test.** `tests/station/test_program_exit.py`.
