# A mistyped credential ID was reported as revoked (K41)

**Found by.** Listed as known.

**How it showed.** After a disaster, `credential revoke` succeeded for any 16 digits. A first administrator from
before 0.5.0 stayed unlisted until it issued a credential.

**Cause.** Those IDs have no checksum, and nothing listed a valid token whose record was absent.

**Fix.** A storage node lists such a token at its first use, so it can be revoked, and a similar ID is refused.
For an ID that is still unknown, the command records the revocation and exits with 1.

**Still open.** A token that nobody has used cannot be told from a mistyped ID, so that xfail stays. Revoking all
unlisted tokens at once would be a new command.

**Cost.** One conditional write for each such token and node process, in the background.

**Tests.** `test_a_first_administrator_from_release_0_4_is_listed_once_it_is_used` in
tests/security/test_revoked_access.py, which replaces an xfail that expected the listing without any use, and
`test_an_unlisted_credential_is_revoked_after_a_recovery` in tests/cli/test_recovery_commands.py.
