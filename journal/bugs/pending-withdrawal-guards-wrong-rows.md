# A pending withdrawal guarded too many rows, or none (I1, I4)

**Found by:** an independent tester.

**How it showed.** In an outage, withdrawing a batch that was never uploaded stopped every good part if the images had a
saturated background (I1). Withdrawing an evicted batch guarded nothing, so its defect passed until the outage ended (I4).

**Cause.** The station found the batch's rows only by their values. Without an upload's vectors, it searched for all of
the batch's patches, which found other batches' equal rows. Without patches, it searched for nothing.

**Fix.** Each outbox entry stores its first vector ID, so an expired upload is guarded by ID. If the batch's row indices
are gone too, the whole upload is guarded. The search for all patches remains for a disk whose later state may have
uploaded the batch. It omits the patches that three calibration parts have bit for bit. Dropping that search was rejected,
because such a disk would pass the defect.

**Cost.** One optional field in an entry; the first sync after an upgrade fills it. Guarding a whole upload can refuse
good parts that need its rows, until the cluster has the withdrawal.

**Tests.** `test_a_pending_withdrawal_guards_no_background_of_other_batches` and
`test_a_pending_withdrawal_guards_an_evicted_batch`.
