# A duplicate's sequence and residual radius were acknowledged, but not recorded

**Found by** an independent tester of clients. Known vectors under a new sequence get the original
receipt. That sequence stayed free, so other vectors could take it, and the resend then became a
conflict. A larger `residual_radius` in the duplicate was ignored.

**Cause.** A duplicate wrote nothing.

**Fix.** It reserves its sequence, as a held upload does. A larger stated radius goes into a key
of its own, since ledger entries are immutable, and starts a version whose manifest counts it. A refusal
would have blocked the outbox of an old station. `refbank contribute` does not send a published file
again, so it fails if it was given a larger radius than the recorded one.

A duplicate without a radius states nothing, and changes nothing. A version's list of contributions
keeps the original's radius. A restore keeps the manifests' radius, but not the key.

**Cost.** One small permanent key for each duplicate under a new sequence, and one key and one version
for a larger radius.

**Tests.** `tests/server/test_duplicate_uploads.py` and
`test_a_larger_residual_radius_for_a_known_file_is_refused`.
