# Unchecked arguments of `Station`

**Found by** two independent testers of the clients; `timeout_seconds=None` by the developers.

**How it showed.** `exclude_outliers=1` was stored, and the state directory never opened again.
`allow_other_station="false"` allowed it. `timeout_seconds=None` and a 2-D `memoryview` gave raw
exceptions as reasons, and a NumPy timeout ended the search timer's thread. With a `numpy.str_` as
`defect_id`, no report could be encoded, so the status missed the stopped line.

**Cause.** The values went unconverted into files, timers and messages.

**Fix.** Flags, rates and timeouts are validated where they enter, and NumPy scalars become built-in
ones. A stored flag of another type is read by its truth value, as it was applied.

**Cost.** `exclude_outliers=1` now raises `InvalidInputError`.

**Tests.** The last four in `tests/station/test_calibration_durability.py`, and
`test_the_status_shows_a_stopped_line_whose_arguments_are_numpy_scalars`.
