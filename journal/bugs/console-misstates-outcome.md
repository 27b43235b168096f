# The console's outcome omitted or misstated what was done (F13)

**Found by** an independent tester. "Rejected 3 uploads." omitted the retractions, and also appeared if a colleague
had rejected them first, so that the audit log had neither the reviewer's name nor the reason.

**Cause.** The text was fixed before the requests were sent, and a node confirms a repeated decision.

**Fix.** The outcome is built from the stored author and reason of each decided object, for all five kinds of
decision. Rejections, retractions and promotions have them in the reply. For approvals and policies, the console
reads the audit log.

**Cost.** One read of the audit log for each part type of an approval or a policy change.

**Tests.** `test_an_outcome_names_the_uploads_that_a_colleague_has_decided`,
`test_an_outcome_says_that_a_colleague_has_made_the_same_decision`, `test_a_plants_uploads_are_rejected_on_a_phone`.
