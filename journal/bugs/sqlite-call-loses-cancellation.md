# A call to the SQLite process could lose its cancellation

**Found by** the developers. A test of nodes on an outdated file hung once, with an idle event loop.

**Cause.** On Python 3.11, `asyncio.wait_for` returns the result if the cancellation coincides with it. A
retry loop then continues, and whoever cancelled it waits forever. The test below shows the lost cancellation;
that it caused this hang is inferred, since the hung tasks were not inspected.

**Fix.** `asyncio.timeout`. It costs nothing.

**Test.** `test_a_cancellation_that_coincides_with_the_reply_is_not_lost`.
