# An approval deleted a held upload after a failed transfer

**Found by** an independent tester of the core, by reading. Reproduced on three nodes: the approving
node lacked the blob, and its peers' reads failed for a while. The approval answered "no node has the
vectors", and ended the review.

**Cause.** A fetch raises `MissingBlobError` for any failure. With all nodes admitted,
`approve_contribution` took that as proof that no copy exists.

**Fix.** Every node of the group must report the blob absent (`Archive.confirm_missing_blobs`).

**Cost.** A node before 0.5.0 cannot answer that request. During an upgrade, an upload whose copies
are all lost therefore stays held, and its approval gets `UnavailableError`.

**Test.** `test_a_failed_transfer_keeps_the_upload_held` in `tests/server/test_reviews.py`.
