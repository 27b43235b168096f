# A long round under a hold refused retractions

**Found by** an independent tester of the core. After a resize during a short merge, retractions,
withdrawals and uploads failed until the resize had ended.

**Cause.** After a short round, the next one holds acknowledgements, on the guess that it is short too.
The guess considered only uploads, and was never revised.

**Fix.** Such a hold ends after 10 s, whatever makes the round long. A hold that a version needs, after
three rounds or 150 s, stays, but a resize within it is [interrupted](resize-delays-uploads.md).

**Cost.** That version may take another round.

**Test.** `test_a_retraction_is_acknowledged_in_a_round_that_was_expected_to_be_short`.
