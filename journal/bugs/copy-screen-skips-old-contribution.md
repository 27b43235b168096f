# The screen for copies could skip the newest withdrawal

**Found by** a tester of the fixes, by reading.

**Cause.** It compares uploads with the withdrawn rows of 1,024 contributions, and took the newest
contributions instead of those with the newest withdrawals.

**Fix.** The history orders withdrawn rows by their contribution's last withdrawal.

**Cost.** None.

**Test.** `test_withdrawn_ids_end_with_the_newest_withdrawal`. No run had over 1,024 such contributions.
