# K2, P1: the status omitted a cut-off station that passed a removed defect

**Found.** K2 was listed as known. An independent tester showed that `station_lags_retraction` never appeared
under `manual` or a blocked gate (P1).

**Cause.** The problem compared versions, and assumed that a station on `stable` has the guard's list. It also
omitted removals without a version, and stations that score on their plant's node.

**Fix.** A station reports its guard's removal position within about a second of a change, and the status names
each open station below the part type's. The reports of stations with a plant's node last 30 days, like those
with a replica. A station of 0.6.0 reports no position, so its next report counts as its confirmation.

**Not changed.** A cut-off station that has heard of no removal keeps judging, since the current version must keep
serving. `max_seconds_since_confirmation` bounds that.

**Cost.** One report from each station for a removal, at most every 5 s. Connected stations are listed for
about a second after each removal; the alert waits 2 minutes.

**Test.** `test_the_status_names_a_station_until_it_has_confirmed_a_removal` in tests/station/test_removal_guard.py.
