# A recovery dropped unused enrollment codes (P10)

**Found by** an independent tester. With readable metadata, a code was refused as mistyped, used or expired.

**Cause.** The recovery did not read those keys.

**Fix.** It unites the codes and their uses from all readable stores. After a disaster, the audit entry of a use
also ends a code, so a returning voter or a backup brings that back.

**Cost.** If only snapshots survive and no backup has the use, a used code works again for the rest of its 7 days.
Dropping all codes avoids that, but one disk cannot tell a snapshot from a current state, and a lost revocation
has the same limit.

**Test.** `test_a_recovery_keeps_an_unused_enrollment_and_a_known_use`.
