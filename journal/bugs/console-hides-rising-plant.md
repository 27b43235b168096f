# The plant table did not show which plant was rising (F9)

**Found by** an independent tester. A plant that went from 1% to 15% and 30% was sixth of seven.

**Cause.** The table had only the period's average, of at least 24 hours.

**Fix.** The tables by plant, station and part type have the rate of the current and the previous hour. A row is
marked and comes first if that is over 1.5 times its earlier rate, and four standard errors above it. Sorting by
the recent rate alone would put one reject in two parts first. The related gap beyond 100 part types is closed by
[the lists of all part types](../console-lists.md).

**Cost.** For all part types, one request each instead of two over 24 hours, and up to three over longer periods.
One part type's page takes up to six instead of four.

**Test.** `test_a_rising_plant_and_station_lead_their_tables`.
