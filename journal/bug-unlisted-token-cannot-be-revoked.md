# A valid but unlisted token could not be revoked

**Found by** an independent tester of the operator's commands, after a recovery without the old
metadata. The developers knew that the first administrator was unlisted.

**Cause.** A revocation required the credential's record.

**Fix.** After any restore or recovery, every well-formed ID is accepted. A recovery lists each
revoked ID, so that the next backup has it. An unlisted administrator is listed when it issues
another administrator's credential.

**Rejected or wrong.** Accepting any ID always: a typing error would then look like a revocation on
a cluster whose list is complete.

**Cost.** After a recovery, a mistyped ID is accepted, with a note.

**Test.** `test_an_unlisted_credential_is_revoked_after_a_recovery`,
`test_another_administrator_lists_and_revokes_the_first`.
