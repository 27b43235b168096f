# `channel show` named only five defects and contributions (R11)

**Found by** an independent tester. Seven defects blocked, and the table and `--json` had five, with five
contributions each.

**Cause.** The command printed the excerpt that the catalog holds.

**Fix.** `is_truncated` marks each shortened list, and the command then calls the gate, which traces 2,048
defects through 64 rounds.

**Cost.** The command runs the gate when the excerpt is incomplete.

**Test.** `test_the_channel_names_every_blocking_defect_and_covering_contribution`.
