# A promotion overtook a removal (T1)

**Found by** an independent tester. A defect passed on `stable` through a row that was retracted while the
gate judged a version with another image of it. The lines refused the defect, and then passed it again.

**Cause.** The promotion was conditional on `gate_revision`, which no removal raises.

**Fix.** It is conditional on the removal marker too, and is judged again after a removal.

**Cost.** Removals that follow each other faster than the gate's run delay the promotion. A repetition
scores only the unprotected defects again.

**Test.** `test_a_removal_during_the_judgment_fails_the_promotion`.
