# T4: a full disk made a station forget a removal

**Found.** By an independent tester. The station refused the defect, restarted in an outage with
`trust_stored_version`, and passed it.

**Cause.** The failed write of the list was only logged, and the restart trusted the older file. A corrupt
file counted as an empty list in the same way.

**Fix.** The list also goes into a preallocated file, and its position into the name of an empty one. Neither needs
free space. See [the design](../removal-positions.md), with a first attempt that stopped the line.

**Cost.** 128 KiB or twice the list, and two more syncs for each removal, on the tracker's thread. On a full
copy-on-write file system, such a restart passes no part until a node sends the list.

**Test.** `test_a_restart_in_an_outage_trusts_no_outdated_list` in tests/station/test_removal_guard.py.
