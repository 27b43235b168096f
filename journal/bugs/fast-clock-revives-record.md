# A record that a fast clock had dated outranked a later one (T11)

**Found by** an independent tester. A repeated removal deleted a newer evaluation part, and the gate promoted
its defect.

**Cause.** The time ordered the records of one key across a recovery.

**Fix.** An epoch's records start at a sequence that is derived from its first version number.

**Cost.** No new field. Two recoveries of the same snapshot are still ordered by their version numbers, and
thus by clocks.

**Test.** `test_a_record_of_a_later_epoch_wins_whatever_the_clocks` and
`test_changes_after_a_recovery_outrank_the_lost_ones`.
