# A proxy's clock made every S3 lease look expired (D9)

**Found by** an independent tester. A second follower was accepted, and ended the first.

**Cause.** A lease's age was `Date` minus `Last-Modified`, which come from two clocks behind a proxy.

**Fix.** A lease expires only after its observer has seen it unchanged for 20 s. From the same tester's leads: a writer
whose lease has lapsed looks for readers before it continues, and a reader keeps trying to write its lease.

**Cost.** The first command after a killed one always waits 20 s, however long ago that was.

**Tests.** `test_a_gateways_clock_expires_no_lease`, `test_a_paused_writer_yields_to_a_reader_that_has_begun`.
