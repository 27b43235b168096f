# NumPy scalars failed as a timeout or a limit

**Found by** an independent tester of the clients.

**How it showed.** `score_patches(timeout_seconds=...)` raised TypeError, and
`list_verdicts(limit=...)` reported a disk error.

**Cause.** The values reached msgspec and SQLite unconverted.

**Fix.** Both are converted.

**Cost.** None.

**Test.** `test_numpy_scalars_are_accepted_as_timeouts_and_limits`.
