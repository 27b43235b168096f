# A repeated approval undid a withdrawal (U7)

**Found by** an independent tester.

**How it showed.** After a reviewer's withdrawal, the line program repeated `POST /v1/approve`, and the defect passed again.

**Cause.** A withdrawn batch was no duplicate, and a station's later approval counted as intended.

**Fix.** The station keeps the digest of each stored segment, also after its eviction. A batch that repeats one of
a withdrawn batch is unconfirmed, whatever its `part_id`, data type or `deduplicate`. After a retraction it is not,
since approving the good parts again is the documented remedy there.

**Cost.** Format 7 of `station.sqlite`, with one more row for each approval. An intended repetition needs
`confirm_batch`. Batches that were evicted before the upgrade, or approved on another disk, have no digest.

**Test.** `test_a_repeated_approval_does_not_undo_a_withdrawal`.
