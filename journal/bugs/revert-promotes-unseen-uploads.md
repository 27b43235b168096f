# A revert promoted what it had not shown (R2, R5)

**Found by** an independent tester. An upload that arrived while the command asked was promoted under
`manual`. With nothing left to retract, the command promoted other stations' uploads without asking.

**Cause.** The retraction's scope was fixed at the preview, but the promoted version's was not. The command
took an empty preview for an interrupted revert.

**Fix.** The preview lists what stays and is promoted, and the command always asks. Under `manual` or a
suspension, the node retracts, but refuses to promote a version with a contribution that came after the
preview.

**Cost.** On a busy part type, a revert under `manual` usually takes two runs.

**Test.** `test_a_revert_retracts_what_was_previewed_and_promotes_the_result` and
`test_a_revert_without_anything_to_retract_asks_before_it_promotes`.
