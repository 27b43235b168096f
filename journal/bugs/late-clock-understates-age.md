# A late clock after a restart understated a version's age

**Found.** An independent tester of the clients: after 90 s of downtime, a part passed with an age
of 13 s and a limit of 60 s.

**Cause.** Stored times were those of the wall clock, which a PC without a battery resumes from its
shutdown. The 15 minutes for a known retraction had the same fault.

**Fix.** The record also holds the boot ID and the time of the boot. Within one boot, the larger of
the ages by uptime and by wall clock applies. Otherwise the age is unknown, and a retraction that
the replica lacks is overdue.

**Cost.** After a reboot without a network, a station with both `trust_stored_version` and
`max_seconds_since_confirmation` passes nothing until a node answers. Outside Linux, and for a
record of 0.4.0, that holds after any restart. The record has two new optional fields.

**Test.** `test_stored_ages_do_not_rely_on_the_wall_clock` in tests/station/test_stuck_replicas.py.
