# A duplicate's sequence and residual radius were acknowledged, but not recorded

**Found by** an independent tester of clients. Known vectors under a new sequence get the original
receipt. That sequence stayed free, so other vectors could take it, and the resend then became a
conflict. A larger `residual_radius` in the duplicate was ignored.

**Cause.** A duplicate wrote nothing.

**Fix.** It reserves its sequence, as a held upload does. `refbank contribute` fails if it was given a
larger radius than the recorded one.

**Open.** `submit_contribution` and HTTP still ignore that radius. Ledger entries are immutable, so
recording it needs a new kind of entry, and a refusal would block the outbox of an old station. Neither
was tried. No score depends on the value.

**Cost.** One small permanent key for each duplicate under a new sequence.

**Tests.** `tests/server/test_duplicate_uploads.py` and
`test_a_larger_residual_radius_for_a_known_file_is_refused`.
