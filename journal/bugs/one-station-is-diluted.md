# One station's rejects were diluted by its plant (K78)

**Found by:** listed as known.

**How it showed.** By reading, and in the test: one of 40 stations goes from 1% to 30%, and the plant's rate
stays below the limit.

**Cause.** The test for a jump ran only on each plant's sum.

**Fix.** It also runs on each station that has at least 2% rejects in a cell of the last two hours, unless its
plant has jumped. The problem still ends once the new rate has lasted for 24 hours, since keeping it would need a
stored dismissal, which is a feature. Its limits are still tried only on binomial counts, and the cap of an
imported calibration was not examined.

**Cost.** The search for a jump also reads those stations. That was not timed.

**Test.** `test_one_station_among_many_of_a_plant_is_named` in `tests/server/test_verdict_counts.py`.
