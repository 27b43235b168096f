# A restore whose S3 lease had lapsed dropped a backed-up retraction (D5)

**Found by** an independent tester. It exited with 0.

**Cause.** It read the index, a pass moved the decision into a new one, and it then listed no file.

**Fix.** It lists the files first, and starts again if one has gone. That needs no lease, so it also covers
read-only credentials.

**Cost.** None.

**Test.** `test_a_concurrent_pass_hides_no_decision_from_a_reader`.
