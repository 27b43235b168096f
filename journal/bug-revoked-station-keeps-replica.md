# A station that was opened with a revoked token kept its replica

**Found.** The developers' list of known bugs: it could then judge offline.

**Cause.** Opening raised before the replica had polled. Deleting on every refusal would punish a
mistyped token.

**Fix.** Opening deletes the replica if a node says that the credential is revoked. All releases use
the same message for that.

**Cost.** A plant's node that lies to an opening station costs it a download.

**Test.** `test_opening_deletes_the_replica_only_for_a_revoked_token` in
tests/station/test_replicas.py.
