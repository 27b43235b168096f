# After a restore, the counts lacked all earlier verdicts without a warning (V7)

**Found by:** an independent tester.

**How it showed.** `verdicts counts` had 0 of 40 passes, and exited with 0.

**Cause.** A backup has no counts, and only lists checked whether their range starts before a restore.

**Fix.** Counts use the same check. They have `restored_at`, and the command warns and exits with 1. The console
does not show it.

**Cost.** After a restore, such a query also reads the part type's contributors. That was not timed.

**Test.** `test_a_verdict_list_names_the_contributors_that_are_closed_since_a_restore` in
`tests/station/test_channels_in_disasters.py`.
