# A station on an old disk goes back while every reachable node is stale (K17): open

**Found by.** Listed as known.

**How it shows.** A plant's node is down during a retraction. The station's disk then returns to an earlier image, the
center fails, and that node starts. The station passes the defect.

**Attempt.** The case was reproduced on processes, and both suggested fixes were worked through against it; neither was
built. The image and the stale node are exactly what a run without the retraction leaves, in which the plant restarts
during an outage and must inspect. So a required quorum stops that line. An expiring deposit changes nothing here,
since this node names no newer head and no deposit is consulted; elsewhere it stops a station that restarts after the
expiry. A fix needs state that an image does not include, such as a hardware counter.

**Test.** `test_a_station_on_an_old_disk_passes_no_retracted_defect_beside_a_stale_node` in
tests/station/test_lost_state.py is expected to fail.
