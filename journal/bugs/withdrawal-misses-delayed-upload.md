# A delayed upload published a withdrawn batch

**Found by.** An independent tester of contributions.

**How it showed.** An upload timed out, `withdraw_batch` returned `[]`, and the upload then arrived
with all 800 rows. On an old disk, the call also returned `[]` for a batch that a later state of
that disk had sent.

**Cause.** The station took "not found" for "never arrives", and its outbox for the list of all
uploads.

**Fix.** Before it changes an entry without a receipt, the station cancels its sequence, and only
then asks for the upload. A cancellation is the reservation that a held upload also makes, so nodes
of earlier releases honor it. For a batch from before the station was opened, it also cancels the
next sequence, and reads the approvals of the uploads that its outbox lacks.

An administrator's withdrawal had the same gap, for the rest of a batch. The cluster now remembers
each withdrawn approval, and appends its withdrawal together with any later upload that names it.
`withdraw_approval` searches twice, for an upload that arrives during the call
(`test_administrators_withdrawal_covers_a_late_upload`).

**Attempts and alternatives.** A withdrawal for an unknown contribution ID would need row indices
that no node can validate. A flag for attempted entries is wrong on an old disk. Raising until the
next sync would still publish the rows meanwhile.

**Cost.** One new endpoint, and at most 1,024 small keys for each station. During an outage,
withdrawing a batch from before the last opening raises `UnavailableError` even if it is unsent. So
does withdrawing an unacknowledged entry through nodes of 0.4.0.

**Tests.** `test_withdrawal_covers_an_upload_that_timed_out` and
`test_withdrawal_fails_while_older_nodes_cannot_cancel_an_upload` in tests/station/test_removals.py.
