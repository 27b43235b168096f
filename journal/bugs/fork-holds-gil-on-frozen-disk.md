# A fork on a frozen disk could stop all verdicts

**Seen once** by a tester: with the state disk frozen, `os.fork()` returned only at the thaw. The rest is from reading; no
file system was frozen to confirm the cause or the fix.

**Cause.** SQLite writes its `-shm` file through a mapping, and on a frozen file system that page fault waits while it
locks the mapping. A fork must lock every mapping, and Python forks with the GIL. A fork waited 10 s for the stalled
SQLite call, and then blocked in the kernel, so no thread returned a verdict.

**Fix.** The fork keeps waiting, without the GIL, while `/proc` shows that thread blocked outside a system call. The forking
thread waits as long as before, and the others run. A call that stalls in a system call delays a fork by 10 s, as before.

**Rejected.** SQLite needs no mapping with `locking_mode=EXCLUSIVE`, but `refbank station explain` could then not read the trail.

**Test.** `test_a_fork_waits_without_the_gil_for_a_call_that_would_block_it`, with a mocked page fault.
