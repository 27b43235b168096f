# Near-zero rows delayed publishing beyond 15 minutes

**Found by** an independent tester of the core: 110,000 approved rows with values near 1e-5, for a bank
of 450,000 normalized rows and one merge thread, were unpublished after 957 s.

**Cause.** All normalized rows are near ties for such a row, so a pair costs 33 ns instead of 1.4 ns.
Admission considered near ties only among the new rows, so it took no sample.

**Fix.** Admission also considers near ties with the bank. An upload that screening has not passed
(approved, `skip_review`, a signed resend or an orphan) is sampled if the unsampled rows could then
take 100 s. Screening holds an upload with mostly near-zero rows, so for one that has passed, half of
the unsampled rows count, against 400 s. The sample then decides as before.

Not chosen: counting every unsampled row against the bank. An hour's 24 x 4,000 rows for 2,000,000
on 8 cores would be estimated at 757 s, and always sampled. They are still never sampled.

**A first fix missed several stations.** Another independent tester sent four stations' uploads at once,
each with 28,000 rows of which 45% were near zero, to a bank of 900,000. All passed screening, and none was
sampled. An upload now counts as unscreened if over 2% of its rows have under a tenth of the upper
quartile's norm. Before, they were unpublished after 927 s. Now one is published after 596 s, and the
others get `OverloadedError` meanwhile. One run each.

**Near ties need not be near zero.** A tester read that only the uploading station's unsampled rows counted.
With normalized rows plus a constant offset, and 45% of an upload near that offset, a pair took 21 ns
instead of 0.17 ns. Admission's rules passed four such uploads of 28,000 rows for a bank of 900,000 without a
sample; at that cost, the estimate for one thread is 2,811 s. All stations' unsampled rows now count.

**Cost.** With such a bank on 8 cores, an unscreened upload waits for a sample from about 13,000
unsampled rows on, and screened uploads from about 106,000 of all stations.

**Tests.** `test_near_ties_with_the_bank_are_sampled_and_refused`, `test_near_ties_of_several_stations_are_sampled_and_refused` and
`test_a_screened_upload_is_sampled_if_some_of_its_rows_are_near_zero` in
`tests/server/test_merge_admission.py`.
