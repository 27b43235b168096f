# A scoring-only node read shared calibrations (R9)

**Found by.** An independent tester.

**How it showed.** With its own `node.secret`, a plant's node downloaded every patch of another plant's 120
calibration parts.

**Cause.** `may_hold_uploads` was a deny list of contributions and packs. Each later kind of blob was readable:
calibrations, held uploads, extractors and checkpoints.

**Fix.** `is_replica_blob` permits manifests, ledger chunks, routers, bases, deltas and row changes, by their
content. A list of the digests that manifests name was not used: a node that catches up reads every old
manifest and ledger chunk, and stages drafts that no index has yet.

**Cost.** The same one short read for each request, and the decoding of a router. Not timed.

**Tests.** `test_only_the_kinds_of_blob_that_a_replica_needs_are_permitted` and
`test_every_blob_of_a_replica_is_permitted` in tests/security/test_scoring_node_exposure.py.
