# A retraction of a mistyped station exited with 0 after a restore (X4)

**Found by.** An independent tester, on real processes.

**How it showed.** On a cluster that was ever restored, `contributions retract --station-id` with a typo exited with
0, and the defect stayed.

**Cause.** Any selection may match lost uploads there, so the command no longer required a match.

**Fix.** It fails if no contribution, orphan, holder or credential has a matching station. The selection is still
stored, and the message says so, since the cluster may have lost every trace of a real station.

A pattern with a wildcard only gets that message as a warning. The first version failed for it too, which broke
`test_a_retraction_by_station_covers_later_resends_but_no_new_upload`: a pattern is how an operator selects stations
that the cluster has lost.

**Cost.** Without a match, the command reads the part types' stations and records.

**Tests.** `test_a_retraction_of_an_unknown_station_fails_after_a_restore` in tests/station/test_added_holders.py.
