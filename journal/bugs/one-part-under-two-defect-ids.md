# One part under two defect IDs broke the guard

**Found by** an independent tester of the clients.

**How it showed.** Every good part got a `ValueError` as its reason, no defect was named, and
overrides changed nothing.

**Cause.** Scores were cached by the part's digest, but the sample depends on the threshold and the
bank at each registration.

**Fix.** The sample is part of the key.

**Cost.** None.

**Test.** `test_one_part_can_be_registered_twice_with_different_samples`.
