# NumPy scalars failed as a timeout or a limit

**Found by** an independent tester of the clients.

**How it showed.** `score_patches(timeout_seconds=...)` raised TypeError, and
`list_verdicts(limit=...)` reported a disk error.

**Cause.** The values reached msgspec and SQLite unconverted.

**Fix.** Both are converted.

**Cost.** None.

**Test.** `test_numpy_scalars_are_accepted_as_timeouts_and_limits`.

A second tester found the same fault in `upload_vectors_per_hour`, with which syncs raised, in
`raise_floor`, after which scores raised, and in the indices of `withdraw_rows`. These and all options of a
Station are now converted: `test_numpy_scalars_are_accepted_as_station_options` and
`test_numpy_values_are_accepted_as_row_indices_and_floors`.
