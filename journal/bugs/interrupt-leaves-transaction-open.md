# After a caught Ctrl-C, approvals were never stored

**Found by.** An independent tester of the clients.

**How it showed.** Each later approval returned a batch ID, and all were gone after `close()`.

**Cause.** `BEGIN` ran outside the block that rolls back, and any open transaction was taken for an
enclosing one.

**Fix.** `BEGIN` runs inside it. Each call of the `Station` also closes the transactions that it has
left open.

**Attempts and alternatives.** A nesting counter, or moving `BEGIN` alone, is not enough: an
interrupt inside `__enter__` or `__exit__` leaves the generator suspended, with the lock, for as
long as the traceback exists.

**Cost.** None.

**Tests.** `test_approvals_after_a_caught_interrupt_are_committed` in
tests/station/test_approvals.py.
