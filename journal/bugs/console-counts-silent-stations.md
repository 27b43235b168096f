# "Reporting stations" counted silent stations (F11)

**Found by** an independent tester. The tile said 115 while 6 were reporting.

**Cause.** It added up every open session of every part type, while the list required a report within 3 minutes.

**Fix.** The tile, the list of stations and the list of part types use one rule, and a station counts once. The tile
says "at least" while a storage node's reports are missing.

**Cost.** None.

**Test.** `test_silent_stations_do_not_count_as_reporting_and_others_count_once`.
