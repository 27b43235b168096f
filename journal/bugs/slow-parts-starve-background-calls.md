# One station's slow parts starved others' background calls

**Found by** an independent tester of the scoring path: beside black frames, a background call of
0.02 s took over 10 s or timed out.

**Cause.** A delayed search yielded only to ordinary jobs. Each socket read and search of a
background call waited for a whole slow search.

**Fix.** A search that is slower than allowed also yields to another account's delayed job of a
lower rank and less than half its length. Such searches nest at most 4 deep, so the worker's stack
keeps room for live parts. Reads do not nest, and have no such limit.

**Failed attempt.** The first limit counted all searches on the stack, and the tester's script still
failed. A sole station's slow parts start as ordinary ones, and had filled that many levels.

**Cost.** None for ordinary parts.

**Test.** `test_slow_searches_yield_to_background_jobs_of_another_credential`,
`test_background_job_overtakes_a_deep_stack_of_slow_parts`.
