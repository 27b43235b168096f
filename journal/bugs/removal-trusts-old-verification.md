# A removal trusted an old verification of the remaining node's blobs

**Found by** an independent tester of the operator's tools, by reading. A test reproduced it in one process.

**Cause.** The verification outlasts an interrupted `remove-node`, so that a retry gets its result. That
result never expired, so a blob that became corrupt days later could lose its only intact copy.

**Fix.** A result expires 60 s after the verification ends.

**Cost.** A later retry reads all blobs again.

**Test.** `test_only_a_prompt_retry_reuses_an_interrupted_verification`.
