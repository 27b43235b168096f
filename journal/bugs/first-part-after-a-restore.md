# The first part after a restore was not inspected on a slow machine

**Found by:** `tests/faults/test_disasters.py::TestRestore`, on a loaded machine.

**How it showed.** A lone station's first part, with a timeout of 180 s, was `not_inspected` after 3 s: "after a restore
or a recovery, version=… may hold retracted rows". Nothing had been retracted.

**Cause.** After a restore, every station now presents its copies before a part passes. A part waited for that for only
2 s from the first sight of the new epoch, whatever its timeout, and the removal guard's own wait used up those 2 s.

**Fix.** A part waits for its station's presentation before the guard, until half of its timeout, at most 30 s, has
passed since the new epoch was seen.

**Cost.** While a check keeps failing, parts are refused after up to that wait instead of 2 s, once for each epoch.
A passing part tests the epoch twice: 0.9 µs more (best of 15 × 5,000).

**Test.** `tests/station/test_slow_presentation.py`. The fault test is unchanged.
