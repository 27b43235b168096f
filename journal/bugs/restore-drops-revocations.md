# A restore dropped every revocation if ca.crt had other line endings

**Found by** two independent testers. Revoked administrator tokens worked again after a restore that
exited with 0.

**Cause.** Different digests of the certificate's bytes were taken for different keys, and then no
credential was recorded.

**Fix.** Revocations are always recorded. Equal signing keys or any equal digest, also of an
ancestor, require `--keep-credentials`. A restore that would revoke its own token, and so stop
halfway, is refused beforehand.

**Rejected or wrong.** Normalizing the digest, since stored lineages compare it.

**Cost.** A cluster with new keys lists the old cluster's revoked credentials.

**Test.** `test_restore_keeps_revocations_if_the_certificate_has_crlf`.
