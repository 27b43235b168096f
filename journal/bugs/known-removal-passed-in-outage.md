# K3, K57: a known removal was ignored for 15 minutes, and then stopped the line

**Found.** Listed as known, and reproduced by an independent tester: the link failed between a head and its
list of rows.

**Cause.** Only the list named the rows. The station could either pass everything or nothing, and did one
after the other.

**Fix.** The signed head carries the ranges of the last removals, so the defect stops at once and good parts
go on. Without them, no part passes. The stand-in for clusters with nodes of 0.5.0, which let a pass stand
after one timeout, is deleted. The history checker now excuses in an outage only those removals that followed
the station's last connected pass and its version's confirmation.

**Cost.** A head grows by up to 6 KiB. An outage that withholds the list of a larger removal now stops the
line at once instead of after 15 minutes. See [the design](../removal-positions.md).

**Test.** `test_a_known_removal_without_its_list_stops_the_defect_in_an_outage_and_after_a_restart` in
tests/station/test_removal_guard.py. It replaces the test that required the 15 minutes of passes.
