# A long call repeated until its timeout, and blamed the node

**Found by** an independent tester of the scoring path: live parts of the same client kept raising
its floor during a batch.

**Cause.** The call compared its version with the floor after its last request, and then started
again without a limit.

**Fix.** It compares after each request. A background call raises after three attempts, and names
the cause and `version=`. A live part repeats until its timeout, whose error names the cause. Using
the floor at the call's start would let a client go back. The tester's script expects the batch to
succeed, and counts this error as a failure; the tests below replace it.

**Cost.** A long call that a fourth attempt would have completed now fails.

**Test.** `test_long_call_that_newer_versions_keep_overtaking_fails_promptly`,
`test_timeout_of_a_repeated_call_names_the_newer_versions`.

**Second reading,** by a reviewer who wrote neither the fix nor the test: stricter than the script on
what remains: exactly three requests, each at the new floor, and an error with the cause and the remedy.
The nodes are simulated, but the faulty loop is the client's.

**Release audit.** The script's call now fails after 5.8 s, not at its timeout of 37 s, and names the cause; the tests require both.
