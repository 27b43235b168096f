# A backup from a fast clock gave two restores the same version numbers

**Found by** an independent tester of the operator's tools. With the `backup` command's clock two hours
ahead, two restores issued one number with two digests, and a station of the first inspected nothing on
the second.

**Cause.** The fix for slow clocks took the maximum with the backup's time, which is a constant until
that time has passed. A head from a fast clock had the same effect, in a recovery too.

**Fix.** A backup's time counts only up to the command's clock. So does a head's time, unless a clock
has numbered that head, or the command's clock is before November 2023.

**Still open.** A number that a fast clock has already issued: the first restore's, or that of a restored
cluster whose head is dated in the future. The second restore cannot tell which clock is wrong, and has
no record of the first. An offset that grows with the clock was considered and rejected: a bounded one
wraps, and an unbounded one uses up years of vector IDs at each restore.

**Cost.** If every clock of a restore is slow, its number exceeds the heads' versions, but not
necessarily the backup's time.

**Test.** `test_a_second_restore_numbers_above_the_first_after_a_fast_clock` and
`test_numbers_increase_after_a_head_from_a_fast_clock`. Each has an expected failure for the open case.
