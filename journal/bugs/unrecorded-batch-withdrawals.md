# The checker reported four withdrawn rows "without a request"

**Seen** once, in the short campaign of station replicas. The rows were as many as one approval batch
of that load has, and the history was not kept.

**Cause, by reading.** Since removals became one set, `record_withdrawn_approval` also removes the
batch from uploads that were in flight. The recording client did not record that call. A test with a
real node gives the same report in that order of calls.

**Fix.** The call is recorded, and the checker resolves it to the exact rows of that batch and station.
The guard's check uses the same rows, where it had excused a whole contribution.
