# A forked child crashed at its exit

**Found by** an independent tester of the clients.

**How it showed.** After any request of the parent, a child that opened no connection got SIGSEGV in
`sys.exit`.

**Cause.** A connect of uvloop starts the thread pool of libuv, whose exit handler joins threads that
the child lacks. This is inferred from the fix; no native backtrace was taken.

**Fix.** At exit, a forked child sends one numeric `getnameinfo` request to the pool, which starts new
threads.

**Cost.** One short-lived event loop at the exit of each forked child.

**Test.** `test_forked_child_that_opens_no_connection_exits_normally`.
