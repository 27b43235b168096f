# A station that inspects small parts without a gap never updates its replica

**Found by:** a test that inspects in a loop until a new version appears. It ran for over a minute, with the loader
thread in `yield_to_live_parts`.

**Cause.** Background work pauses during a search and for 3 ms after it, until searches have spent a credit. Those 3 ms
refilled the credit. So if searches took under 80% of the time, and followed each other within 3 ms, the credit never ran
out and the pause never ended. Release 0.6.0 has the same rule.

**Fix.** The 3 ms spend credit too, so a continuous pause lasts at most 1 s.

**Cost.** 0.5 µs for each search (2.8 to 3.3 µs for entering and leaving the gate, best of 15 × 5,000). A line counts as
saturated slightly earlier: with searches of 50 ms, at gaps below 16 ms instead of 12.5.

**Test.** `tests/test_priority.py::test_short_searches_without_a_gap_do_not_starve_background_work`.
