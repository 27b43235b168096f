# A delayed search with rows on disk did not yield

**Found by** an independent tester of the scoring path: a healthy station's median latency rose from
12 ms to over 230 ms.

**Cause.** Workers yielded only between slices of a kernel call, and reading and verifying the
listed rows happens outside one.

**Fix.** A verification of over 1,024 rows ends a slice before each block. Yielding in every
parallel map, as suggested, would miss searches with one thread, which bypass it.

**Cost.** One acquisition of the workers' lock for each such block.

**Test.** `test_delayed_search_yields_between_its_reads_of_rows`.
