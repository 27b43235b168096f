# `orphans discard` undid retractions and withdrawals

**Found by** an independent tester of recoveries. A discard right after the holder's start, or for a part type
that the recovery had lost, deleted the only copies. The removed rows stayed in the bank, or returned with a resend.

**Cause.** The discard relied on [the background pass](orphaned-removals-stay-unapplied.md), which runs
only on an admitted node, and only for existing part types.

**Fix.** The holder records the selected removals before it deletes their copies. Without a part type of that
name, it records them for the next one.

**Rejected.** Refusing the discard until the part type is created, which an operator may never want.

**Cost.** The records stay until a part type of that name is deleted. Withdrawn rows beyond the limits of
deferred withdrawals fail the discard until their contribution is retracted.

**Tests.** `test_discarding_the_orphans_of_a_lost_part_type_keeps_its_removals`, and
`tests/server/test_orphaned_removals.py`.
