# A valid array could be refused under concurrency

**Found by** an independent tester of the scoring path: `ast.literal_eval` raised `SystemError` once
in NumPy, and refbank makes the same call.

**Cause.** Python 3.11's parsers share a recursion counter between threads.

**Fix.** The call is repeated once. A lock would not cover the host program. The test injects the
error.

**Cost.** None.

**Test.** `test_a_header_survives_a_collision_of_parsers`.
