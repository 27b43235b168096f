# Parts that were approved again never reached the bank

**Found by.** An independent tester of contributions.

**How it showed.** After a retraction or withdrawal, the same parts were approved again. The sync
returned the old receipt, and none of their patches was published.

**Cause.** A contribution is identified by its vectors, and the new summary equalled the removed
one.

**Fix.** A new entry never gets the digest of an upload that has lost rows: its rows are rotated,
and once every rotation is used, as for a single row, one row is repeated. Only later approvals can
form such an entry, since earlier ones are quarantined as copies. A withdrawal records the newest
batch ID, so that its copy search spares later batches. An equal row whose removal is not yet
published covers nothing. After a rejection, the new upload is screened like any other.

**Attempts and alternatives.** The first version read the pending removals before the sync had sent
its own withdrawals, so a part still waited for the next sync.

A tester of the fix showed that a replacement PC cannot quarantine copies of a rejected upload, whose
rows are deleted, and rotated an earlier approval past the refusal. Such a digest is now avoided only
for later batches (`test_replacement_disk_sends_a_rejected_part_only_if_it_is_approved_afterwards`).

**Cost.** A receipt can count a repeated row.

**Tests.** `test_part_that_is_approved_again_after_its_removal_is_sent` and
`test_only_approvals_before_an_interrupted_withdrawal_are_its_copies` in
tests/station/test_removals.py.
