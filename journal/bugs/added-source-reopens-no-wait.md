# A source that a repeated restore added reopened no wait (X1)

**Found by.** An independent tester, on real processes.

**How it showed.** A second `refbank restore` added a newer backup or an old disk that listed an absent station. It
exited with 0, and the line passed a defect whose retraction only that station had.

**Cause.** Only a station's signed list reopened a wait, and the first list of scoring-only nodes was final. A part
type that a later run created, as after `--skip`, could also end its wait before its versions had listed its
stations.

**Fix.** Adding records reopens the wait if they list a further station, also with `--decisions-only`. The station
first gets a record without a presentation, so that the repetition of an interrupted run reopens it too. The catalog
keeps the nodes that have ever been listed, and a further one reopens every wait. No wait ends before the restore
has set the head. Reopening for every station that has not presented in this epoch was rejected: after a complete
recovery, `--decisions-only` would stop lines for closed stations. A waiver stays final, as it is for a station's
list.

**Cost.** One catalog key. Lines stop again until the added holder has connected.

**Tests.** `test_a_newer_backup_reopens_the_wait_for_its_station`,
`test_a_newer_backup_reopens_the_wait_for_its_plant_node` and
`test_a_part_type_that_an_earlier_run_has_skipped_awaits_its_stations` in tests/station/test_added_holders.py.
