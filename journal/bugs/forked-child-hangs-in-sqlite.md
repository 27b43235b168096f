# A forked child hung in SQLite

**Found by** an independent tester of the clients.

**How it showed.** Beside a busy `Station`, 5 of 248 forked children hung for good when they opened their own.

**Cause.** SQLite takes process-wide mutexes without the GIL, and a child inherits them locked. The native
stacks of all five children ended in `sqlite3Malloc`, at the allocator's mutex.

**Fix.** A station calls SQLite through `forks.run_sqlite_call`. A fork pauses new calls and waits for
running ones until they are 10 s old. A child that was forked during an older call refuses SQLite with
`UnavailableError`. Afterwards 0 of 569 children hung.

**Rejected.** A lock that the fork holds: a signal handler that calls `close()` during the fork's wait would
wait for the audit thread, which waits for that lock. The pause expires after 2 s instead.

**Cost.** A fork waits for a running commit, and for up to 10 s once on a stalled disk. The other database
calls of the process wait meanwhile; a verdict makes none. The host program's own SQLite calls are not covered.

**Tests.** `test_fork_waits_for_the_sqlite_calls_of_a_station` and
`test_stalled_sqlite_call_blocks_no_fork_verdict_or_signal_handler`.
