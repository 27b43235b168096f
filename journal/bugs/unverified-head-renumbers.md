# A station's unsigned head renumbered a restored cluster and suspended `stable` (K38)

**Found by.** Listed as known; an independent tester reproduced it, and found the suspension.

**How it showed.** Versions continued at 3,800,003,600,999, and after a second restore another station inspected
nothing. With `protection_revision=1000`, no approval reached any line.

**Cause.** A head of a related cluster was never verified, because a sibling restore's cannot be.

**Fix.** An ancestor's head is verified with the backup's keys. Any other station's head is logged, suspends
nothing, and moves the version numbers and the restore's time to at most 90 days after the clock. That limit rises
faster than the versions after it, so a second restore accepts their true heads. An administrator needs no signature.

**Wrong guess.** Bounding only the claim is not enough: the margin above it put the next true heads beyond the limit.
A limit of one day would stop the stations of the existing test with a clock 30 days ahead.

**Cost.** A protection that only a sibling restore with other keys had no longer suspends `stable`.

**Tests.** `test_an_unverified_claim_is_bounded_and_suspends_nothing` and
`test_a_head_that_the_backups_key_has_signed_suspends_stable` in tests/station/test_version_continuity.py.
