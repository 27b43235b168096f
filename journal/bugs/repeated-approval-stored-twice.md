# A repeated POST /v1/approve stored the part twice

**Found by.** The developers had listed it as known.

**How it showed.** A retry after a lost reply made a second batch. Withdrawing the returned ID left
the first one's rows.

**Cause.** The service had no identity for a request.

**Fix.** It stores a digest of the array and the part ID, and returns the earlier batch unless that
is evicted, withdrawn or has quarantined patches. Python callers get the same with
`deduplicate=True`.

**Attempts and alternatives.** Making it the default in Python would change programs that count on a
new ID, where no reply can be lost.

The first fix knew only removals that a sync had adopted. A tester of the clients approved a part
again between an administrator's withdrawal and that sync, and got the withdrawn ID. The check now
also reads the retraction log, so that part is a new batch, listed as a copy like one from Python:
`test_an_approval_after_an_administrators_withdrawal_is_a_new_batch`. Its repetitions were stored
again until the check took the newest equal batch, not the withdrawn one.

**Cost.** One hash of each body.

**Tests.** `test_a_repeated_approval_is_deduplicated_until_its_batch_is_withdrawn` in
tests/station/test_approvals.py, and tests/station/test_service.py.
