# A verdict list missed a replaced disk and a power loss (K21)

**Found by:** listed as known, and reproduced by an independent tester.

**How it showed.** Lists by time or part ID had 0 of 19 counted passes, and named no station.

**Cause.** Gaps were inferred from whole hours.

**Fix.** The cluster compares each session's issued and stored numbers. A session that was open at a reboot has
an unknown end. After a restore, the list also names the stations that the backup knows as holders of copies. See
[numbered verdicts](../numbered-verdicts.md).

**Cost.** A list names a station for each power loss that its filter can reach. Backups still have no counts.

**Test.** `test_the_reported_numbers_show_a_replaced_disk` and `test_a_power_loss_is_a_gap_but_a_crash_is_not` in
`tests/station/test_verdict_gaps.py`.
