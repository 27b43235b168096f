# A valid but unlisted token could not be revoked

**Found by** an independent tester of the operator's commands, after a recovery without the old
metadata. The developers knew that the first administrator was unlisted.

**Cause.** A revocation required the credential's record.

**Fix.** After any restore or recovery, every well-formed ID is accepted. A recovery lists each
revoked ID, so that the next backup has it. The nodes' secret files name the first administrator's
credential, so it is listed and revocable before its first use. Any other unlisted administrator, such
as the first of a cluster that an earlier release created, is listed when it issues a credential.

**Rejected or wrong.** Accepting any ID always: a typing error would then look like a revocation on
a cluster whose list is complete. Recording each administrator at its first request: that misses an
unused token, and makes reads, and so backups, depend on a write.

**A bug of that fix.** A reviewer saw that a mistyped ID was then reported as revoked, while the token
stayed valid; `restore --revoke` had always done so. New IDs end in a checksum, and an unlisted ID is
refused if that is wrong, or if it resembles a listed one. No fix exists for a mistyped ID from an
earlier release whose record is lost: it is 16 random digits, as the correct one is. It gets a note.
Demanding the whole token instead would refuse the revocation of a stolen PC's.

**Cost.** New IDs have 22 digits. A new cluster's list of credentials is not empty.

**Test.** `test_an_unlisted_credential_is_revoked_after_a_recovery`,
`test_another_administrator_lists_and_revokes_the_first`,
`test_restore_keeps_revocations_if_the_certificate_has_crlf`, tests/security/test_revoked_access.py.
