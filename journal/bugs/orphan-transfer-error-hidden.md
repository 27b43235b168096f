# `orphans restore` reported a failed transfer as lost vectors

**Found by** reading the code. A transient error gave "has no intact vectors on any reachable node",
which invites the operator to discard intact data.

**Cause.** The copy from the orphan's holders suppressed every error, and a holder answered a missing
blob with the same status as an outage.

**Fix.** A holder answers 404 for a missing blob. Any other error is raised unless another holder
supplies the blob, so the client retries it.

**Cost.** Additional requests to the holders after a failed fetch.

**Test.** `test_a_failed_transfer_is_not_reported_as_missing_vectors`.
