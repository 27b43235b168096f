# A restore turned a split withdrawal into a retraction

**Found by** independent testers of merging and of restores, before any release had it.

**How it showed.** 100,000 of a contribution's 150,000 rows were withdrawn after a backup. A pause of the
node for 245 s made the merge slow, so it was split. After the restore, a station presented its signed
removals, and the cluster retracted all 150,000 rows. Without the pause, 50,000 stayed.

**Cause.** The parts of split withdrawals reused the author `(retraction)`, and a part with that author is
signed as the retraction of its whole contribution.

**Fix.** Their author is `(withdrawal) ` and the request's author. They are signed as that author's
withdrawal of their own rows.

**Rejected.** Signing no part of a withdrawal: a restore before its last part would return rows that
stations had seen removed.

**Cost.** None measurable. A station that has seen only some parts repeats only those.

**Test.** `test_a_part_of_a_withdrawal_is_signed_as_a_withdrawal_of_its_rows`.
