# `--decisions-only` skipped a later `manual`, or restored an older `auto` (O4, O5)

**Found by** an independent tester. The command exited with 0, and the next upload reached `stable`.

**Cause.** It inferred the order from audit entries. Those of a deleted namesake and of its own earlier run
looked later, and a lost entry made a surviving policy look older.

**Fix.** `ChannelState.policy_sequence` orders the original changes, and a repetition keeps it. See [the
union](../one-union.md).

**Cost.** One field, from feature level 4. If 0.6.0 made both changes, `manual` wins. The first
`set_promotion_policy` of an epoch is recorded even if it changes nothing.

**Test.** `test_the_latest_policy_wins_in_each_order_of_backups`,
`test_changes_after_a_recovery_outrank_the_lost_ones` and tests/banks/test_union_properties.py.
