# An interrupted addition left a listed defect without the gate (R3, H1)

**Found by** an independent tester. After a timeout or a crash during the first defect's addition, the set
listed it, but each commit still moved `stable`.

**Cause.** `rerun_gate` separated `stable` from the head in a second write, which a disconnect or a crash
cancelled.

**Fix.** The record's own transaction separates `stable` and raises `gate_revision`. A node also checks each
part type once after its start, for data that 0.6.0 has left in that state.

**Cost.** Concurrent registrations on several nodes conflict on the channel's key. Repeating their whole batch
halved the rate, from 108 to 56 defects a second in one run. Now only the write is repeated: 130 to 154 a second
for 0.6.0, and 117 to 162 now, in five alternating runs with 64 clients on three nodes and four busy cores. A batch has 32
changes instead of 36, since the transaction has more operations. Later runs, on a machine with a load
average above 400, gave 53 for 0.6.0 and timed out for the new code.

**Test.** `test_the_transaction_that_adds_a_defect_separates_stable_from_the_head` and
`test_a_defect_that_release_0_6_has_left_without_the_gate_is_protected`.
