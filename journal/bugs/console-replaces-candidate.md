# The console replaced the candidate without notice (F8)

**Found by** an independent tester. Once a colleague had promoted the compared version, the same button
promoted the newest one.

**Cause.** A version at or below `stable` in the URL fell back to the head.

**Fix.** The page says that the version is stable now, and links to the newest one.

**Cost.** None.

**Test.** `test_a_colleagues_promotion_does_not_replace_the_candidate`.
