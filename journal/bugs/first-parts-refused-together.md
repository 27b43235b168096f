# Stations that sent their first part together were refused (K65)

**Found by** the fleet's runs; listed as known.

**How it showed.** 384 unconnected stations each sent one part at the same instant to two nodes of one core, and 116
were refused. With small parts, `station_start` showed no refusal on either release.

**Cause.** The workers queue 0.25 s. A node that refused a fifth of the parts told clients not to retry.

**Fix.** While the workers have no room, a new connection gets no credit. Its part waits at the station, for up to a
second, and 0 and 2 of the 384 were refused in two runs, the second on the final design. 0.6.0 ran once.

**Cost.** Such a part takes up to 2.5 s instead of being refused.

**Test.** `test_parts_wait_for_the_workers_and_are_refused_before_their_timeout`.

**Not rerun.** The restart of all scoring nodes at full size, a faulty station's onset, and near ties.
